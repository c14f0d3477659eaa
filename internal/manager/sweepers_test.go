package manager

import (
	"fmt"
	"slices"
	"testing"

	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/cluster/schema"
	"github.com/placewell/placewell/internal/manager/fleet"
	"github.com/placewell/placewell/internal/testing/knownbug"
)

func TestASweepGoesToAProcessThatUsesItsTable(t *testing.T) {
	machine := func(name string, processes ...control.ProcessStatus) fleet.Node {
		for i := range processes {
			processes[i].Running = []control.ModuleStatus{{}}
		}
		status := &control.Status{Machine: control.Machine{Name: name}, Versions: []control.VersionStatus{{Version: 7, Processes: processes}}}
		return fleet.Node{Status: status, Up: true}
	}
	sweeps := []string{"plain", "the indexes of sealed"}
	nodes := []fleet.Node{
		machine("a", control.ProcessStatus{Slot: "main", Reads: []string{"sealed"}}),
		machine("b", control.ProcessStatus{Slot: "main"}, control.ProcessStatus{Slot: "vault", Writes: []string{"sealed"}}),
	}
	chosen, swept := sweepers{}.next(7, sweeps, nodes)
	var a, b control.VersionOrders
	chosen.order(&a, "a", sweeps)
	chosen.order(&b, "b", sweeps)
	if len(swept) > 0 || !slices.Equal(a.Sweep, sweeps[:1]) || a.SweepIn != nil || b.Sweep != nil ||
		!slices.Equal(b.SweepIn, []control.SlotSweep{{Slot: "vault", Sweep: sweeps[1]}}) {
		t.Fatalf("the orders are %+v and %+v, and %v are done", a, b, swept)
	}

	nodes[0] = machine("a", control.ProcessStatus{Slot: "main", Writes: []string{"sealed"}})
	nodes[1] = machine("b", control.ProcessStatus{Slot: "vault", Writes: []string{"sealed"}, Swept: sweeps[1:]})
	if next, swept := chosen.next(7, sweeps, nodes); !next.equal(chosen) || !slices.Equal(swept, sweeps[1:]) {
		t.Errorf("beside another writer, the sweepers are %+v, and %v are done", next, swept)
	}
	nodes[1].Up = false
	if next, _ := chosen.next(7, sweeps, nodes); next.fit[sweeps[1]].machine != "a" {
		t.Errorf("without its machine, the sweepers are %+v", next)
	}
}

// Such a build reports no users and checks for none, so it converts wherever it is told to.
func TestASweepOfABuildOfV09GoesToTheModuleThatUsesItsTable(t *testing.T) {
	running := []control.ModuleStatus{{}}
	processes := []control.ProcessStatus{{Slot: "main", Running: running}, {Slot: "vault", Running: running}}
	status := &control.Status{Machine: control.Machine{Name: "a"}, Versions: []control.VersionStatus{{Version: 7, Processes: processes}}}
	sweeps := []string{"sealed"}
	chosen, _ := sweepers{}.next(7, sweeps, []fleet.Node{{Status: status, Up: true}})
	var orders control.VersionOrders
	var wrong error
	if chosen.order(&orders, "a", sweeps); len(orders.Sweep) > 0 {
		wrong = fmt.Errorf("the first process is to sweep %v, whichever modules it has", orders.Sweep)
	}
	knownbug.Expect(t, "build-of-v09-sweeps-anywhere", wrong)
}

func TestATablesUsersAreRememberedForTheirBinaryAlone(t *testing.T) {
	vault := []schema.User{{Table: "sealed", Module: 1, Writes: true}}
	known, added := tableUsers{}.with("first", vault)
	if _, again := known.with("first", vault); !added || again || !slices.Equal(known.of("first"), vault) || known.of("second") != nil {
		t.Fatalf("got %v, added %v and again %v", known, added, again)
	}
	for i := range maxUsedBinaries {
		known, _ = known.with(fmt.Sprint(i), vault)
	}
	if len(known) != maxUsedBinaries || known.of("first") != nil || known.of("0") == nil {
		t.Errorf("got %v", known)
	}
}
