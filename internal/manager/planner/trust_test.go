package planner_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/release"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/manager/planner/simulate"
	"github.com/placewell/placewell/internal/testing/knownbug"
	"github.com/placewell/placewell/internal/trial/workload"
)

func startsTogether(c *simulate.Cluster) bool {
	for _, slots := range c.Plan.Slots {
		if slices.ContainsFunc(slots, func(s control.Slot) bool { return s.Together }) {
			return true
		}
	}
	return false
}

func TestAVersionOfTheSameSizeStartsEachReplicaOnceAndAllAtOnce(t *testing.T) {
	t.Parallel()
	for _, machines := range []int{5, 30} {
		c := settled(t, machines)
		needed, began := uint64(len(slices.Concat(placement(c)...))), c.Now
		c.Deploy(larkspur(t), throughLog(t, c.Planner.State()))
		if c.Run(simulate.Tick); c.Planner.Summary().Starts.Initial != needed {
			t.Errorf("%d machines: the first plan starts %d of %d replicas", machines, c.Planner.Summary().Starts.Initial, needed)
		}
		// The slowest module takes 4 s to open, after its machine's memory has been touched for 1 s.
		if serve(t, c, 0); c.ReadyAt.Sub(began) > 6*time.Second || c.Planner.Summary().Starts.Initial != needed {
			t.Errorf("%d machines: ready after %v and %d starts, for %d replicas", machines, c.ReadyAt.Sub(began), c.Planner.Summary().Starts.Initial, needed)
		}
	}
}

func TestAModuleThatHasChangedItsSizeIsMeasuredBeforeTheVersionIsReady(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]struct {
		mib, known float64
		newLeader  bool
	}{
		"grown":                    {mib: 840, known: 840},
		"shrunk":                   {mib: 300, known: 300},
		"grown under a new leader": {mib: 840, known: 840, newLeader: true},
		"barely grown":             {mib: 630, known: 620},
	} {
		c := settled(t, 12)
		network := moduleIndex(c, "network")
		c.Deploy(edited(t, func(w *workload.Workload) { w.Modules[network].MemoryMiB = change.mib }), throughLog(t, c.Planner.State()))
		c.Planner.ScaleEffort(quick)
		if state := throughLog(t, c.Planner.State()); change.newLeader {
			c.Run(2 * time.Second)
			replan(c, state)
		}
		if serve(t, c, 0); c.Planner.State().Modules[network].Memory != int64(change.known)<<20 {
			t.Errorf("%s: it is taken to hold %d MiB, want %v", name, c.Planner.State().Modules[network].Memory>>20, change.known)
		}
	}
}

func TestAProcessThatRunsOutOfMemoryEndsTheTrust(t *testing.T) {
	t.Parallel()
	c := settled(t, 12)
	c.Deploy(larkspur(t), throughLog(t, c.Planner.State()))
	if c.Run(time.Second); !startsTogether(c) {
		t.Fatal("the sizes were not trusted")
	}
	c.Machines[3].Processes[0].Outgrown = true
	if c.Run(simulate.Tick); startsTogether(c) {
		t.Error("modules still start together")
	}
	serve(t, c, 0).Deploy(larkspur(t), throughLog(t, c.Planner.State()))
	if c.Run(time.Second); startsTogether(c) {
		t.Error("no module had grown, and yet the next version tries again")
	}
}

// onOneMachine returns a cluster that has served Larkspur, and then a version with an edit.
func onOneMachine(t *testing.T, edit func(network, booking *workload.Module)) *simulate.Cluster {
	roomy := func(w *workload.Workload) { w.Machine.ModuleMemoryMiB = 8000 }
	c := newCluster(edited(t, roomy), 1, 1)
	c.Rate = 0
	serve(t, c, 0).Deploy(edited(t, func(w *workload.Workload) {
		roomy(w)
		edit(w.Modules[moduleIndex(c, "network")], w.Modules[moduleIndex(c, "booking")])
	}), throughLog(t, c.Planner.State()))
	return serve(t, c, 0)
}

func TestARollbackTrustsTheSizesOfTheVersionBefore(t *testing.T) {
	t.Parallel()
	c := onOneMachine(t, func(network, _ *workload.Module) { network.MemoryMiB = 20 })
	c.Deploy(larkspur(t), throughLog(t, c.Planner.State().ForRollback()))
	if starts := serve(t, c, 0).Planner.Summary().Starts.Initial; starts != uint64(len(c.Workload.Modules)) {
		t.Errorf("there were %d starts, after %q", starts, c.Planner.TakeNotes())
	}
}

func TestModulesThatSwapTheirSizesAreMeasured(t *testing.T) {
	t.Parallel()
	c := onOneMachine(t, func(a, b *workload.Module) { a.MemoryMiB, b.MemoryMiB = b.MemoryMiB, a.MemoryMiB })
	var wrong error
	if known := c.Planner.State().Modules[moduleIndex(c, "booking")].Memory >> 20; known != 620 {
		wrong = fmt.Errorf("a module of 620 MiB is taken to hold %d", known)
	}
	knownbug.Expect(t, "swapped-sizes-are-trusted", wrong)
}

func TestABuildThatCannotReportAHeapIsMeasured(t *testing.T) {
	t.Parallel()
	c := settled(t, 12)
	state := throughLog(t, c.Planner.State())
	c.Deploy(larkspur(t), nil)
	c.Release.Program.Release = release.OldestBuild
	replan(c, state)
	if c.Run(time.Second); startsTogether(c) {
		t.Error("it is asked for a heap that it cannot report")
	}
	serve(t, c, 0)
}
