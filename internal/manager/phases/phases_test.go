package phases

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/manager/fleet"
)

func node(name string, spent control.Background, status control.VersionStatus) fleet.Node {
	status.Version = 2
	return fleet.Node{Up: true, Status: &control.Status{Machine: control.Machine{Name: name}, Background: spent, Versions: []control.VersionStatus{status}}}
}

func TestTheLastMachineIsToldApartFromTheTypicalOne(t *testing.T) {
	began := time.Now()
	r, plan := NewRecorder(2, began), control.Plan{Slots: map[string][]control.Slot{}}
	for second := range 31 {
		snapshot := fleet.Snapshot{At: began.Add(time.Duration(second) * time.Second)}
		for i, takes := range []int{1, 2, 3, 4, 5, 6, 7, 8, 9, 30} {
			elapsed := time.Duration(second) * time.Second
			spent := control.Background{CPU: time.Hour + elapsed/10, Paused: time.Hour + elapsed/2}
			snapshot.Nodes = append(snapshot.Nodes, node(fmt.Sprint("m", i), spent, control.VersionStatus{HasBinary: second >= takes}))
			plan.Slots[fmt.Sprint("m", i)] = []control.Slot{{Modules: []int{0}}}
		}
		r.Observe(snapshot, plan)
	}
	want := []Phase{{Name: "fetch", Machines: 10, Half: 5, Most: 9, All: 30, Typical: Time{0.5, 2.5, 2}, Last: Time{3, 15, 12}, LastMachine: "m9"}}
	if got := r.Phases(); !slices.Equal(got, want) {
		t.Errorf("got %+v, want %+v", got, want)
	}
}

func TestAMachineThatIsGivenMoreModulesOpensUntilItRunsThose(t *testing.T) {
	began := time.Now()
	r := NewRecorder(2, began)
	for second, step := range []struct{ wanted, running int }{{1, 0}, {1, 1}, {2, 1}, {2, 2}, {2, 2}} {
		process := control.ProcessStatus{Running: make([]control.ModuleStatus, step.running), Connected: second == 4}
		status := control.VersionStatus{HasBinary: true, Connected: true, Processes: []control.ProcessStatus{process}}
		r.Observe(fleet.Snapshot{At: began.Add(time.Duration(second) * time.Second), Nodes: []fleet.Node{node("m", control.Background{}, status)}},
			control.Plan{Slots: map[string][]control.Slot{"m": {{Modules: make([]int, step.wanted)}}}})
	}
	if got := r.Phases(); len(got) != 3 || got[1].All != 3 || got[2].All != 4 {
		t.Errorf("got %+v, want the modules open after 3 s and connected after 4", got)
	}
}
