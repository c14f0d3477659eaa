package route

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/placewell/placewell/internal/cluster/control"
)

// testProgram has two plain modules and a keyed one, each a shape of its own.
var (
	testProgram = &control.Program{
		Modules: []control.Module{{Name: "front"}, {Name: "back"}, {Name: "stock", Keyed: true}},
		Methods: []control.Method{{Name: "back.Do", Module: 1}, {Name: "stock.Take", Module: 2}},
		Routes:  []control.Route{{Pattern: "/", Module: 0}},
	}
	testRoutes = &control.Routes{Shapes: []control.Shape{{Modules: []int{0}}, {Modules: []int{1}}, {Modules: []int{2}}}}
)

// fleetOf returns a plan with that many ready machines of each shape.
func fleetOf(counts ...int) (control.Plan, []Machine) {
	plan := control.Plan{Routes: testRoutes, Slots: map[string][]control.Slot{}}
	var machines []Machine
	for shape, count := range counts {
		for i := range count {
			name := fmt.Sprintf("m%d-%d", shape, i)
			plan.Slots[name] = []control.Slot{{Name: "main", Modules: []int{shape}, Shape: shape}}
			machines = append(machines, Machine{Name: name, Processes: []control.ProcessStatus{{
				Slot: "main", Incarnation: uint64(len(machines) + 1), Running: []control.ModuleStatus{{Module: shape}},
			}}})
		}
	}
	return plan, machines
}

func TestWindowsAreSmallAndEven(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		fronts, backs := rapid.IntRange(20, 400).Draw(t, "fronts"), rapid.IntRange(1, 300).Draw(t, "backs")
		plan, machines := fleetOf(fronts, backs, 9)
		d := NewDirectory(testProgram, new(Balancer))
		d.Update(plan, control.Alone, machines)
		callers := map[string]int{}
		for _, m := range machines[:fronts] {
			peers := d.Peers(m.Name)
			if len(peers.ByShape[1]) > widestWindow || len(peers.ByShape[2]) != 9 || peers.Home != 0 {
				t.Fatalf("%s was given %+v", m.Name, peers)
			}
			if !slices.ContainsFunc(peers.ByShape[0], func(p control.Peer) bool { return p.Machine == m.Name }) {
				t.Fatalf("%s was not given its own process", m.Name)
			}
			for _, p := range peers.ByShape[1] {
				callers[p.Machine]++
			}
		}
		counts := slices.Collect(maps.Values(callers))
		if len(counts) != backs || slices.Max(counts)-slices.Min(counts) > 1 {
			t.Fatalf("%d of %d replicas have callers, from %d to %d", len(counts), backs, slices.Min(counts), slices.Max(counts))
		}
	})
}

func TestAFailureChangesOnlyTheWindowsThatHeldIt(t *testing.T) {
	plan, machines := fleetOf(200, 100, 4)
	d := NewDirectory(testProgram, new(Balancer))
	d.Update(plan, control.Alone, machines)
	before := map[string]*control.Peers{}
	for _, m := range machines {
		before[m.Name] = d.Peers(m.Name)
	}
	failed := machines[250].Name
	machines[250].Processes = []control.ProcessStatus{{Slot: "main", Incarnation: 999}} // restarted, with nothing running
	d.Update(plan, control.Alone, machines)
	holds := func(p *control.Peers) bool {
		return slices.ContainsFunc(p.ByShape[1], func(p control.Peer) bool { return p.Machine == failed })
	}
	for _, m := range machines {
		after := d.Peers(m.Name)
		if holds(after) || (after != before[m.Name]) != holds(before[m.Name]) {
			t.Errorf("%s went from %v to %v", m.Name, before[m.Name].ByShape[1], after.ByShape[1])
		}
	}
}

func TestTheFirstReplicasOfANewVersionGetOnlyTheirOwnCallers(t *testing.T) {
	plan, machines := fleetOf(400, 100, 4)
	callers := func(stage control.Stage) (count int) {
		d := NewDirectory(testProgram, new(Balancer))
		d.Update(plan, stage, machines[:401])
		for _, m := range machines[:400] {
			count += len(d.Peers(m.Name).ByShape[1])
		}
		return count
	}
	if starting, serving := callers(control.Starting), callers(control.Alone); starting != 400*window/100 || serving != 400 {
		t.Errorf("the one ready replica of 100 has %d callers before the cut, and %d after", starting, serving)
	}
}
