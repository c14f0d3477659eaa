package manager

import (
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/manager/fleet"
	"github.com/placewell/placewell/internal/manager/planner"
	"github.com/placewell/placewell/internal/manager/readiness"
)

func TestAMachineThatCannotRunTheVersionStillCountsForItsOnlyCopy(t *testing.T) {
	for name, spoil := range map[string]func(*control.VersionStatus){
		"it has lost the binary":   func(v *control.VersionStatus) { v.Problem = "not a directory" },
		"a process talks nonsense": func(v *control.VersionStatus) { v.Processes[0].Busy = []int{7} },
	} {
		release := &control.Release{Version: 1, Program: control.Program{Modules: []control.Module{{Name: "a", MaxReplicas: 1}}}}
		var snapshot fleet.Snapshot
		for i, name := range []string{"m", "n"} {
			machine := control.Machine{Name: name, Incarnation: uint64(i + 1), Cores: 1, ModuleMemory: 1 << 30}
			snapshot.Nodes = append(snapshot.Nodes, fleet.Node{Up: true, Status: &control.Status{Machine: machine, Versions: []control.VersionStatus{{Version: 1}}}})
		}
		p, now := planner.New(release, nil), clock.Time(time.Hour)
		pass := func() (plan control.Plan) {
			for range 120 {
				now = now.Add(time.Second)
				plan, _ = p.Step(now, placeable(release, true, snapshot, new(admin.Controls), nil), planner.Controls{Silent: silences(release, snapshot)})
			}
			return plan
		}
		holder, other := snapshot.Nodes[0], snapshot.Nodes[1]
		if pass().Slots[holder.Machine.Name] == nil {
			holder, other = other, holder
		}
		status := &holder.Versions[0]
		status.Processes = []control.ProcessStatus{{Slot: "main", Running: []control.ModuleStatus{{Memory: 1}}}}
		pass()
		if spoil(status); pass().Slots[other.Machine.Name] != nil {
			t.Errorf("%s: a second copy starts beside the first", name)
		}
		if status.Processes, status.Problem = nil, "not a directory"; pass().Slots[other.Machine.Name] == nil {
			t.Errorf("%s: no copy starts once the first has closed", name)
		}
	}
}

func TestAMachineThatReturnsHasNoOrdersForALimitedModuleUntilThePlannerHasSeenIt(t *testing.T) {
	release := &control.Release{Program: control.Program{Modules: []control.Module{{}, {MaxReplicas: 1}}}}
	machines := fleet.New(time.Hour, nil, func() {})
	before := machines.Snapshot().At.Add(-1)
	if err := machines.Connect().Tell(&control.Status{Machine: control.Machine{Name: "m", Incarnation: 1}}); err != nil {
		t.Fatal(err)
	}
	after := machines.Snapshot()
	held := func(asOf time.Time, module int) bool {
		plan := control.Plan{Slots: map[string][]control.Slot{"m": {{Modules: []int{module}}}}}
		return mayBeTakingFrom(after.Nodes[0], release, &readiness.Placement{Plan: plan, AsOf: asOf})
	}
	if !held(before, 1) || held(before, 0) || held(after.At, 1) {
		t.Error("its orders are not held just while an earlier plan gives it the limited module")
	}
}
