//go:build scenarios

package scenario

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/queue"
	"github.com/placewell/placewell/internal/trial/local"
)

// commit repeats a request to an Atomic route, with one idempotency key, until that is done.
func (r *rig) commit(path string) {
	r.t.Helper()
	key := 0
	must.Eventually(r.t, path+" is done", func() bool {
		got := r.send(path, "Idempotency-Key", fmt.Sprint(path, key))
		if got.outcome == "aborted" {
			key++
		}
		return got.outcome == "done" && got.status == 200
	})
}

// holdUp sends plain tasks with a key, of which the first gives up. The backlog must then be as given.
func (r *rig) holdUp(key string, want queue.Backlog, numbers ...int) {
	r.t.Helper()
	must.Pass(r.t, os.WriteFile(r.file("broken"), nil, 0o600))
	for _, number := range numbers {
		r.commit(fmt.Sprintf("/keyed/%s/%d/0s", key, number))
	}
	want.Kind = plainTask
	r.awaitBacklog(want)
	must.Pass(r.t, os.Remove(r.file("broken")))
}

func (r *rig) awaitOrder(want string) {
	r.t.Helper()
	var runs string
	must.Eventually(r.t, "the runs are "+want, func() bool {
		runs = strings.Join(strings.Fields(string(must.Have(os.ReadFile(r.file("runs")))(r.t))), " ")
		return len(runs) >= len(want)
	})
	if runs != want {
		r.t.Fatalf("the runs are %s, want %s", runs, want)
	}
}

func (r *rig) expectLine(key, want string) {
	r.t.Helper()
	var listed []struct{ State, Argument any }
	must.Pass(r.t, json.Unmarshal([]byte(r.ok("task", "list", plainTask, "--key", key, "--json")), &listed))
	if got := fmt.Sprint(listed); got != want {
		r.t.Errorf("the tasks with the key %s are %s, want %s", key, got, want)
	}
}

func TestKeyedTasksKeepTheirOrderThroughMovesSweepsAndRestores(t *testing.T) {
	t.Parallel()
	for _, engine := range []string{"embedded", "postgres"} {
		t.Run(engine, func(t *testing.T) {
			t.Parallel()
			o := local.Options{Machines: 1}
			if engine == "postgres" {
				server := postgres(t)
				o.Postgres, o.PostgresNoFailover = []string{server.URL(server.Address)}, true
			}
			r := newErrands(t, o)
			r.holdUp("mover", queue.Backlog{Failed: 1, Waiting: 2}, 1, 2, 3)
			r.holdUp("unwanted", queue.Backlog{Failed: 2, Waiting: 3}, 91, 92)
			r.commit("/keyed/late/93/1h")
			r.expectLine("mover", "[{failed 1} {waiting 2} {waiting 3}]")
			r.prints("unwanted  failed", "task", "list", plainTask)
			viewer := strings.Replace(r.Credential(), "admin.json", "viewer.json", 1)
			_, err := local.Operate(t.Context(), r.binary("placewell"), viewer, "task", "cancel", plainTask, "mover")
			r.says(err, "read-only")
			r.says(r.deploy(r.binary("taskless")), "lacks the task "+plainTask)

			if kv.LineOf("", "mover").Slot() < kv.Slots/2 {
				t.Fatal("the second shard will not take the line")
			}
			added := r.newShard("added")
			r.ok("shard", "add", addressesOf(added))
			r.commit("/cancel/late")
			r.ok("task", "cancel", plainTask, "unwanted")
			r.says(r.try("task", "cancel", plainTask, "late"), `has the key "late"`)
			must.Pass(t, r.deploy(r.binary("converted"), "--allow-breaking"))
			must.Eventually(t, "the tasks are swept", func() bool { return r.deploy(r.binary("swept")) == nil })
			r.commit("/keyed/mover/4/0s")
			var then string
			if engine == "embedded" {
				r.backUp("store", "store")
				then = r.startBackup()
			}
			r.ok("task", "retry", plainTask, "--all")
			r.awaitOrder("1 2 3 4")
			r.awaitBacklog(queue.Backlog{Kind: plainTask})
			if engine != "embedded" {
				return
			}

			r.ok("restore", "store", r.file("target"), "--at", then, "--replace")
			r.commit("/keyed/mover/5/0s")
			r.expectLine("mover", "[{failed 1} {waiting 2} {waiting 3} {waiting 4} {waiting 5}]")
			r.ok("task", "drop", plainTask, "--all")
			r.prints("dropped: 3", "task", "drop", plainTask, "--state", "held", "--all")
			r.awaitOrder("1 2 3 4 5")

			r.empty(slices.Concat(r.Shards[0], added)...)
			must.Pass(t, r.restore("store", "store"))
			r.commit("/keyed/mover/6/0s")
			r.ok("task", "retry", plainTask, "--all")
			r.awaitBacklog(queue.Backlog{Kind: plainTask, Held: 3, Waiting: 1})
			r.ok("task", "resume")
			r.awaitOrder("1 2 3 4 5 1 2 3 4 6")
		})
	}
}

// startBackup starts a continuous backup, and returns an instant that it has.
func (r *rig) startBackup() (instant string) {
	r.t.Helper()
	must.Pass(r.t, os.Mkdir(r.file("target"), 0o700))
	r.ok("backup", "start", r.file("target"))
	must.Eventually(r.t, "the backup is whole", func() bool { b := r.status().Store.Backup; return b != nil && !b.Copying })
	instant = time.Now().Format(time.RFC3339Nano)
	must.Eventually(r.t, "the backup has the present", func() bool {
		return exec.Command(r.binary("placewell"), "backup", "verify", r.file("target"), "--at", instant).Run() == nil
	})
	return instant
}

// Neither the build nor the command of the previous release knows of keys.
func TestUpgradeKeepsTheOrderOfKeyedTasksInAnEarlierBuild(t *testing.T) {
	earlierBuild, earlierCommand := filepath.Join(t.TempDir(), "errands"), filepath.Join(previous.binaries(t), "placewell")
	build := exec.Command("go", "build", "-trimpath", "-ldflags=-w -X main.shape=errands", "-o", earlierBuild)
	build.Dir, build.Stderr = filepath.Join(previous.source(t), "e2e/scenario/testdata/errands"), t.Output()
	must.Pass(t, build.Run())
	r := newEmptyEarlierRig(t, previous)
	must.Pass(t, os.WriteFile(r.file("runs"), nil, 0o600))
	must.Pass(t, r.deploy(earlierBuild))
	upgrade := func(members ...*local.Member) {
		for _, m := range members {
			r.restartOn(today(), m)
			r.ok("await", m.Address)
		}
	}
	upgrade(r.Managers...)
	r.restartOn(today(), r.Machines...)
	upgrade(r.Shards[0][1:]...)
	must.Eventually(t, "this release's build serves", func() bool { return r.deploy(today()+"/errands") == nil })
	if got := r.send("/keyed/k/99/0s"); got.status == 200 {
		t.Errorf("a shard with a server of %s took a key: %+v", previous.name, got)
	}
	upgrade(r.Shards[0][0])
	r.holdUp("k", queue.Backlog{Failed: 1, Waiting: 5}, 1, 2, 3, 4, 5, 6)
	r.ok("rollback")
	r.awaitRollout()
	must.Have(local.Operate(t.Context(), earlierCommand, r.Credential(), "task", "retry", plainTask, "--all"))(t)
	r.awaitOrder("1 2 3 4 5 6")
	r.awaitBacklog(queue.Backlog{Kind: plainTask})
}
