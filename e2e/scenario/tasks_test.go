//go:build scenarios

package scenario

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/store/queue"
	"github.com/placewell/placewell/internal/trial/local"
)

const plainTask = "worker.Plain"

func newErrands(t *testing.T, o local.Options) *rig {
	o.Lease = shortLease
	r := newEmptyRig(t, o)
	must.Pass(t, os.WriteFile(r.file("runs"), nil, 0o600))
	must.Pass(t, r.deploy(r.binary("errands")))
	return r
}

// order sends a plain task.
func (r *rig) order(number int, delay time.Duration) {
	r.t.Helper()
	var got reply
	must.Eventually(r.t, "the request is admitted", func() bool {
		got = r.send(fmt.Sprintf("/plain/%d/%v", number, delay))
		return got.outcome != "refused"
	})
	if got.status != 200 {
		r.t.Fatalf("sending a task: %+v", got)
	}
}

func (r *rig) awaitBacklog(want queue.Backlog) {
	r.t.Helper()
	must.Eventually(r.t, fmt.Sprintf("the backlog is %+v", want), func() bool { return slices.Contains(r.status().Tasks, want) })
}

func (r *rig) awaitRuns(want string) {
	r.t.Helper()
	must.Eventually(r.t, "the runs are "+want, func() bool { return fmt.Sprint(r.runs()) == want })
}

func (r *rig) prints(phrase string, command ...string) {
	r.t.Helper()
	if out := r.ok(command...); !strings.Contains(out, phrase) {
		r.t.Errorf("%v does not print %q:\n%s", command, phrase, out)
	}
}

// giveUp leaves a task that has given up for each of the numbers.
func (r *rig) giveUp(numbers ...int) {
	must.Pass(r.t, os.WriteFile(r.file("broken"), nil, 0o600))
	for _, number := range numbers {
		r.order(number, 0)
	}
	r.awaitBacklog(queue.Backlog{Kind: plainTask, Failed: queue.Count(len(numbers))})
	must.Pass(r.t, os.Remove(r.file("broken")))
}

func TestAtomicTasksTakeEffectOnceThroughKillsMovesAndRollouts(t *testing.T) {
	t.Parallel()
	r := newErrands(t, local.Options{Machines: 2})
	ctx, stop := context.WithCancel(t.Context())
	var load sync.WaitGroup
	defer load.Wait()
	defer stop()
	load.Go(func() {
		for sleep.For(ctx, 10*time.Millisecond) {
			r.send("/borrow")
		}
	})
	r.ok("shard", "add", addressesOf(r.newShard("other")))
	must.Pass(t, r.deploy(r.binary("taskless")))
	for _, m := range slices.Concat(r.Machines, r.Shards[0]) {
		m.Kill()
		r.start(m)
	}
	must.Eventually(t, "the rollback is done", func() bool { return r.try("rollback") == nil })
	stop()
	load.Wait()
	var owed, paid int
	balanced := func() bool {
		_, err := fmt.Sscanf(r.send("/books").body, "%d %d <nil>", &owed, &paid)
		return err == nil && paid >= owed
	}
	must.Eventually(t, "the debts are repaid", balanced)
	r.awaitBacklog(queue.Backlog{Kind: "worker.Repay"})
	must.Eventually(t, "the books are read", balanced)
	if t.Log(owed, "debts"); owed == 0 || paid != owed {
		t.Errorf("%d debts were repaid %d times", owed, paid)
	}
}

func TestAnOperatorRetriesAndDropsTasksThatGaveUp(t *testing.T) {
	t.Parallel()
	database := postgres(t)
	r := newErrands(t, local.Options{Machines: 1, Postgres: []string{database.URL(database.Address)}, PostgresNoFailover: true})
	r.giveUp(11, 12, 13)
	response, err := client.Get("http://" + r.Managers[0].Metrics + "/metrics")
	must.Pass(t, err)
	defer response.Body.Close()
	page := must.Have(io.ReadAll(response.Body))(t)
	if !regexp.MustCompile(`placewell_tasks\{.*state="failed".*\} 3\n`).Match(page) || !bytes.Contains(page, []byte("placewell_task_late_seconds{")) {
		t.Errorf("the metrics are:\n%s", page)
	}
	r.prints("placewell task list "+plainTask, "status")
	r.prints("the printer is on fire", "task", "list", plainTask)
	var listed []struct {
		ID       string
		Argument int
	}
	must.Pass(t, json.Unmarshal([]byte(r.ok("task", "list", plainTask, "--json")), &listed))
	ids := map[int]string{}
	for _, task := range listed {
		ids[task.Argument] = task.ID
	}
	_, err = local.Operate(t.Context(), r.binary("placewell"), strings.Replace(r.Credential(), "admin.json", "viewer.json", 1), "task", "drop", plainTask, "--all")
	r.says(err, "read-only")
	r.says(r.try("task", "drop", plainTask), "--all")
	r.says(r.try("task", "drop", "worker.Plane", "--all"), "no version has had")
	r.says(r.try("task", "retry", plainTask, "NOSUCHID"), "named no failed task")
	r.says(r.try("task", "retry", plainTask, "--all", "--state", "running"), "one of [failed held]")
	r.prints("dropped: 1", "task", "drop", plainTask, ids[11])
	r.prints("retried: 1", "task", "retry", plainTask, ids[12])
	r.awaitRuns("map[12:1]")
	r.prints("retried: 1", "task", "retry", plainTask, "--all")
	r.awaitRuns("map[12:1 13:1]")
	r.awaitBacklog(queue.Backlog{Kind: plainTask})
	r.prints("task drop "+plainTask+" "+ids[11], "audit")
}

func TestAListOfTasksIsWholeUnlessItIsLimited(t *testing.T) {
	t.Parallel()
	r := newErrands(t, local.Options{Machines: 1})
	numbers := make([]int, 101)
	for i := range numbers {
		numbers[i] = i
	}
	r.giveUp(numbers...)
	for want, flags := range map[int][]string{101: nil, 7: {"--limit", "7"}} {
		if listed := strings.Count(r.ok(append([]string{"task", "list", plainTask}, flags...)...), "the printer is on fire"); listed != want {
			t.Errorf("with %q, %d tasks are listed", flags, listed)
		}
	}
}

func TestABuildMustBeAbleToReadTheStoredTasks(t *testing.T) {
	t.Parallel()
	r := newErrands(t, local.Options{Machines: 1})
	must.Pass(t, r.deploy(r.binary("taskless")))
	must.Pass(t, r.deploy(r.binary("errands")))
	r.giveUp(21)
	r.says(r.deploy(r.binary("taskless")), "lacks the task "+plainTask)
	r.says(r.try("rollback"), "lacks the task "+plainTask)
	r.says(r.deploy(r.binary("swept"), "--allow-breaking"), plainTask, "cannot read")
	must.Pass(t, r.deploy(r.binary("converted"), "--allow-breaking"))
	must.Eventually(t, "the tasks are swept", func() bool { return r.deploy(r.binary("swept")) == nil })
	r.ok("task", "retry", plainTask, "--all")
	r.awaitRuns("map[21:1]")
}

func TestRestoredTasksWaitForTheOperator(t *testing.T) {
	t.Parallel()
	r := newErrands(t, local.Options{Machines: 1})
	r.giveUp(31)
	r.Machines[0].Kill()
	r.ok("task", "retry", plainTask, "--all")
	r.backUp("store", "store")
	r.ok("shard", "forget", "--accept-data-loss")
	r.ok("shard", "add", addressesOf(r.newShard("other")))
	must.Pass(t, r.restore("store", "store"))
	r.start(r.Machines...)
	must.Eventually(t, "it serves", func() bool { return r.send("/books").outcome == "done" })
	r.order(32, 0)
	r.awaitBacklog(queue.Backlog{Kind: plainTask, Held: 1})
	r.awaitRuns("map[32:1]")
	r.prints("placewell task resume", "status")
	r.ok("task", "resume")
	r.awaitRuns("map[31:1 32:1]")
}
