//go:build scenarios

package scenario

import (
	"errors"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/trial/local"
)

func forEachRelease(t *testing.T, test func(*rig, *release)) {
	t.Parallel()
	for _, e := range earlier {
		t.Run(e.name, func(t *testing.T) { test(newEarlierRig(t, e), e) })
	}
}

// Every member is stopped, and started on this release with its disk.
func TestUpgradeOpensEarlierDisks(t *testing.T) {
	forEachRelease(t, func(r *rig, e *release) {
		r.sweep()
		r.ok("freeze")
		r.count(1, 2)
		before := r.status()
		r.restartOn(today(), r.Members()...)
		for _, m := range slices.Concat(r.Managers, r.Shards[0]) {
			r.ok("await", m.Address)
		}
		after := r.status()
		if after.Serving != before.Serving || len(after.Rollouts) != len(before.Rollouts) || !after.Controls.Frozen {
			r.t.Fatalf("the status was %+v, and is %+v", before, after)
		}
		r.ok("freeze", "--undo")
		if !e.buildsRun() {
			refusesBuildsOf(r, e)
		}
		r.awaitService()
		r.count(1, 3)
		must.Pass(r.t, r.deploy(e.rebuilt("new")))
		r.count(1, 4)
		isClosedTo(r, e)
	})
}

// refusesBuildsOf starts with e's build of "both" as the one that served last, and ends with this release's.
func refusesBuildsOf(r *rig, e *release) {
	r.awaitProblem(e.refusal())
	for _, path := range []string{"/add/0/1", "/.placewell/health"} {
		if got := r.send(path); got.outcome != "refused" || !strings.Contains(got.body, "no version to serve") {
			r.t.Errorf("%s got %+v", path, got)
		}
	}
	r.says(r.deploy(r.binary("both")), e.refusal(), "build it again")
	must.Pass(r.t, r.deploy(e.rebuilt("both")))
	r.says(r.try("rollback"), e.refusal())
}

// isClosedTo checks that an earlier release refuses the disks and backups of an upgraded cluster.
func isClosedTo(r *rig, e *release) {
	r.backUp("managers", "managers")
	r.backUp("store", "store")
	for _, m := range r.Machines {
		m.Kill()
	}
	servers := slices.Concat(r.Managers, r.Shards[0])
	r.restartOn(e.binaries(r.t), servers...)
	r.awaitLog("unknown format of the managers' state", r.Managers...)
	r.awaitLog("has format 6", r.Shards[0]...)
	for _, m := range r.Managers {
		must.Pass(r.t, os.Rename(m.Dir, m.Dir+".upgraded"))
	}
	r.empty(r.Managers...)
	r.says(r.try("restore", "managers", r.file("managers")), "its format is 6")
	for _, m := range r.Managers {
		m.Kill()
		must.Pass(r.t, errors.Join(os.RemoveAll(m.Dir), os.Rename(m.Dir+".upgraded", m.Dir)))
	}

	// They have harmed nothing.
	r.restartOn(today(), r.Members()...)
	r.awaitService()
	r.count(1, 5)
	r.install(e.binaries(r.t), "placewell")
	if e != previous { // Its command is refused before it reads the file.
		r.says(r.try("restore", "store", r.file("store")), "release "+max(e.name, v05.name))
	}
}

// The stores' disks and the backups are of an earlier release. The shards of v0.4.0
// have no seal, and were not told of every map.
func TestUpgradeRestoresEarlierBackups(t *testing.T) {
	forEachRelease(t, func(r *rig, e *release) {
		r.backUp("managers", "managers")
		r.backUp("store", "store")
		second := r.newShard("second")
		r.ok("shard", "add", addressesOf(second))
		heir := r.newStores([]string{"heir"}, second[1:]...)[0]
		r.ok("replace", second[0].Address, heir.Address)
		second[0].Kill()
		r.sweep()

		stores := slices.Concat(r.Shards[0], second[1:], []*local.Member{heir})
		for _, m := range slices.Concat(r.Members(), stores) {
			m.Kill()
		}
		r.install(today(), "placewell")
		build := e.rebuilt
		if e.buildsRun() {
			build = r.binary
		}
		r.start(slices.Concat(stores, r.Machines)...)
		r.empty(r.Managers...)
		_ = r.try("restore", "managers", r.file("managers"), "--keep-config") // It gives the verdict only if the shards have their leaders by then.
		r.vouch()
		if e.buildsRun() {
			r.awaitProblem("counters")
		} else {
			r.awaitProblem(e.refusal())
		}
		must.Eventually(r.t, "the old shape is refused", func() bool {
			err := r.deploy(build("old"), "--dry-run")
			return err != nil && strings.Contains(err.Error(), `table "counters"`)
		})
		must.Pass(r.t, r.deploy(build("new")))
		r.awaitService()
		r.count(1, 2)

		for _, m := range r.Machines {
			m.Kill()
		}
		r.ok("shard", "forget", "--accept-data-loss")
		r.ok("shard", "add", addressesOf(r.newShard("other")))
		r.says(r.restore("store", "store"), "counters", map[bool]string{false: "state.From", true: "state.Merge"}[e.hashed])
		r.start(r.Machines...)
		must.Pass(r.t, r.deploy(build("both")))
		r.count(1, 2)
		r.finishConversion(e)
		r.count(1, 3)
	})
}

// finishConversion follows a build of "both" with this release's "new", once the table has been swept.
func (r *rig) finishConversion(e *release) {
	must.Eventually(r.t, "the sweep ends", func() bool {
		if tables, _ := r.run("tables"); strings.Contains(string(tables), "due to be swept") {
			must.Pass(r.t, r.deploy(e.rebuilt("both")))
		}
		return r.deploy(e.rebuilt("new"), "--dry-run") == nil
	})
	must.Pass(r.t, r.deploy(e.rebuilt("new")))
}

// The managers' backup is from before a change, and the store holds records that the change wrote in two forms.
func TestUpgradeErasesNoFormThatRestoredManagersDoNotKnow(t *testing.T) {
	r := newEarlierRig(t, v06)
	for _, m := range r.Managers {
		m.AddFlags("--rollback-window=1h")
	}
	r.restartOn(v06.binaries(t), r.Managers...)
	r.awaitService()
	r.backUp("managers", "managers")
	must.Pass(t, r.deploy(r.binary("both")))
	r.count(1, 2)

	r.empty(r.Managers...)
	r.restartOn(today(), r.Members()...)
	r.empty(r.Managers...)
	_ = r.try("restore", "managers", r.file("managers"), "--keep-config") // It gives the verdict only if the shard has its leader by then.
	r.vouch()
	r.says(r.deploy(v06.rebuilt("old")), `table "counters"`, "would erase")
	must.Pass(t, r.deploy(v06.rebuilt("both")))
	r.count(1, 3)
}

// Some records have both forms, and in some the old version wrote after the new. Nothing but the backups survives.
func TestUpgradeOpensABackupFromInsideAWindow(t *testing.T) {
	forEachRelease(t, func(r *rig, e *release) {
		setWindow := func(length string) {
			for _, m := range r.Managers {
				m.AddFlags("--rollback-window", length)
			}
		}
		setWindow("1h")
		r.restartOn(e.binaries(r.t), r.Managers...)
		r.awaitService()
		must.Pass(r.t, r.deploy(r.binary("both")))
		r.count(1, 2)
		r.ok("rollback")
		r.count(1, 3)
		r.expectBody("/contact/ann?name=Ann&phone=555", "{Ann 555}")
		must.Pass(r.t, r.deploy(r.binary("both")))
		r.send("/contact/ann?name=Anne")
		r.expectBody("/add/late/7", "7")
		r.backUp("managers", "managers")
		r.backUp("store", "store")

		for _, m := range r.Machines {
			m.Kill()
		}
		r.install(today(), "placewell")
		r.empty(slices.Concat(r.Managers, r.Shards[0])...)
		r.ok("restore", "managers", r.file("managers"), "--keep-config", "--forget-shards")
		r.ok("shard", "add", addressesOf(r.Shards[0]))
		must.Pass(r.t, r.restore("store", "store"))
		r.start(r.Machines...)
		r.says(r.deploy(e.rebuilt("new"), "--allow-breaking"), "counters")
		if !e.buildsRun() {
			refusesBuildsOf(r, e)
		}
		r.awaitService()
		r.count(1, 4)

		setWindow("1s")
		r.restartOn(today(), r.Managers...)
		r.finishConversion(e)
		r.count(1, 5)
		r.expectBody("/add/late/1", "8")
		r.expectBody("/contact/ann", "{Anne 555}")
	})
}
