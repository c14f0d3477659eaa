//go:build scenarios

package scenario

import (
	"slices"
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
		if e != e.runnable() {
			refusesRetiredBuilds(r)
		}
		r.awaitService()
		r.count(1, 3)
		r.deployRebuilt(e)
		r.count(1, 4)
		isClosedTo(r, e)
	})
}

// refusesRetiredBuilds starts with a build of a retired release as the one that serves, and ends with one of v0.6.0.
func refusesRetiredBuilds(r *rig) {
	r.awaitProblem("24081e0")
	r.awaitProblem("the build is refused")
	r.says(r.deploy(r.binary("both")), "24081e0", "build it again")
	must.Pass(r.t, r.deploy(merging.binaries(r.t)+"/both"))
	r.says(r.try("rollback"), "24081e0")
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
	r.awaitLog("has format 4", r.Shards[0]...)
	r.says(r.restore("managers", "managers"), "its format is 4")

	// They have harmed nothing.
	r.restartOn(today(), r.Members()...)
	r.awaitService()
	r.count(1, 5)
	r.install(e.binaries(r.t), "placewell")
	if e != previous { // Its command is refused before it reads the file.
		r.says(r.try("restore", "store", r.file("store")), "release "+max(e.name, retired.name))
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
		r.install(e.runnable().binaries(r.t), shapes...)
		r.start(slices.Concat(stores, r.Machines)...)
		r.empty(r.Managers...)
		_ = r.restore("managers", "managers") // It gives the verdict only if the shards have their leaders by then.
		r.awaitProblem("counters")
		must.Pass(r.t, r.deploy(r.binary("new")))
		r.awaitService()
		r.count(1, 2)

		for _, m := range r.Machines {
			m.Kill()
		}
		r.ok("shard", "forget", "--accept-data-loss")
		r.ok("shard", "add", addressesOf(r.newShard("other")))
		r.says(r.restore("store", "store"), "counters", "state.From")
		r.start(r.Machines...)
		r.sweep()
		r.deployRebuilt(e, "--allow-breaking") // The shape "new" had a field again, in a form that "both" keeps.
		r.count(1, 2)
	})
}

// deployRebuilt follows an earlier release's "both" with this release's build of it, once that has swept.
func (r *rig) deployRebuilt(e *release, flags ...string) {
	rebuilt := today() + "/rebuilt"
	if e == previous { // Its schemas have numbers.
		rebuilt = today() + "/both"
	}
	must.Eventually(r.t, "the rebuilt program is accepted", func() bool { return r.deploy(rebuilt, append(flags, "--dry-run")...) == nil })
	must.Pass(r.t, r.deploy(rebuilt, flags...))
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
		must.Pass(r.t, r.deploy(r.binary("both")))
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
		if e != e.runnable() {
			must.Pass(r.t, r.deploy(merging.binaries(r.t)+"/both"))
		}
		r.awaitService()
		if e != previous { // Its records have one form.
			r.says(r.deploy(today()+"/rebuilt", "--allow-breaking"), "counters", "has swept the table")
		}

		setWindow("1s")
		r.restartOn(today(), r.Managers...)
		r.deployRebuilt(e, "--allow-breaking") // Restored managers keep the old form, in case a version that they do not know wrote it.
		r.count(1, 4)
		r.expectBody("/add/late/1", "8")
	})
}
