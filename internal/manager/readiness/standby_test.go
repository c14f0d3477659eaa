package readiness

import (
	"testing"

	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/manager/fleet"
)

func TestAMachineThatHasYetToWakeHidesNoModuleThatIsDown(t *testing.T) {
	release := &control.Release{Version: 1, Program: control.Program{Modules: make([]control.Module, 2), Resumable: []int{0}, Routes: []control.Route{{}}}}
	placement := &Placement{Ready: true, Plan: control.Plan{Slots: map[string][]control.Slot{}}}
	var snapshot fleet.Snapshot
	for _, name := range []string{"a", "b", "late"} {
		process := control.ProcessStatus{Slot: "main", Connected: true, Running: []control.ModuleStatus{{Module: 0}, {Module: 1}}}
		if name != "late" {
			process.Awake, process.Running[1].Down = 3, "no database"
		}
		placement.Plan.Slots[name] = []control.Slot{{Name: "main", Modules: []int{0, 1}}}
		version := control.VersionStatus{Version: 1, HasBinary: true, Connected: true, Processes: []control.ProcessStatus{process}}
		status := &control.Status{Machine: control.Machine{Name: name}, Versions: []control.VersionStatus{version}}
		snapshot.Nodes = append(snapshot.Nodes, fleet.Node{Up: true, Status: status})
	}
	if facts := OfBlue(release, placement, snapshot, 3); facts.Waiting != "" || facts.Warning != "no database" {
		t.Errorf("the facts are %+v", facts)
	}
}
