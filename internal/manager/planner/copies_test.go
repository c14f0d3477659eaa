package planner_test

import (
	"slices"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/manager/planner"
)

// logged is a fleet whose module 0 has a replica limit. As a manager does, it keeps the planner's State only when the Revision rises.
type logged struct {
	*troubled
	entry    []byte
	revision uint64
	controls planner.Controls
}

func newLogged(t *testing.T, machines, limit int) *logged {
	f := &logged{troubled: newTroubled(t, machines, 2, mib, 100*mib)}
	f.release.Program.Modules[0].MaxReplicas = limit
	for i := range f.machines {
		f.machines[i].Incarnation, f.machines[i].Processes = control.Incarnation(i+1), nil
	}
	clear(f.left)
	clear(f.since)
	f.Planner = planner.New(f.release, nil)
	return f
}

// step plans once. The machines go on reporting what they did.
func (f *logged) step() {
	f.now = f.now.Add(250 * time.Millisecond)
	if f.plan, _ = f.Step(f.now, f.machines, f.controls); f.Revision() != f.revision {
		var err error
		if f.entry, err = cbor.Marshal(f.State()); err != nil {
			f.t.Fatal(err)
		}
		f.revision = f.Revision()
	}
}

// until has the machines obey until a condition holds.
func (f *logged) until(holds func() bool) {
	f.t.Helper()
	for range 1000 {
		if f.step(); holds() {
			return
		}
		for i := range f.machines {
			f.obey(&f.machines[i], map[int]bool{})
		}
	}
	f.t.Fatal("the condition never holds")
}

func (f *logged) settle() {
	end := f.now.Add(time.Minute)
	f.until(func() bool { return f.now >= end })
}

func (f *logged) elect() {
	var state planner.State
	if err := cbor.Unmarshal(f.entry, &state); err != nil {
		f.t.Fatal(err)
	}
	// A planner that has taken no step must pass on all that it was given.
	f.Planner, f.revision = planner.New(f.release, planner.New(f.release, &state).State()), 0
}

func (f *logged) lose(name string) planner.Machine {
	at := slices.IndexFunc(f.machines, func(m planner.Machine) bool { return m.Name == name })
	lost := f.machines[at]
	f.machines = slices.Delete(f.machines, at, at+1)
	return lost
}

func (f *logged) tells(m planner.Machine) bool {
	return slices.ContainsFunc(f.plan.SlotsOf(m.Machine), func(s control.Slot) bool { return slices.Contains(s.Modules, 0) })
}

func TestANewLeaderCountsEveryLeasedCopy(t *testing.T) {
	// stall has the layout give the module to another machine, while its holder runs it still.
	// It stays so while any machine is slow to start its modules.
	stall := func(f *logged) string {
		f.settle()
		holder := f.lose(f.planned(0)[0])
		f.machines[0].Processes = nil
		f.step()
		f.machines = append(f.machines, holder)
		f.step()
		return holder.Name
	}
	measure := func(f *logged) string {
		f.until(func() bool { return len(f.planned(0)) > 0 })
		return f.planned(0)[0]
	}
	stop := func(f *logged) string {
		f.settle()
		holder := f.planned(0)[0]
		for i := range f.machines {
			f.machines[i].Draining = f.machines[i].Name == holder
		}
		f.until(func() bool { return len(f.planned(0)) == 0 })
		return holder
	}
	for name, c := range map[string]struct {
		prepare func(*logged) (holder string)
		// heard says that the new leader hears the holder once, at a moment when it reports no process.
		heard bool
		// relogged says that the old leader logs its State once more, as it does every minute.
		relogged bool
	}{
		"one that is to move":        {prepare: stall},
		"one that is stopping":       {prepare: stop, relogged: true},
		"one that is being measured": {prepare: measure},
		"one that is yet to restart": {prepare: stall, heard: true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newLogged(t, 3, 1)
			holder := f.lose(c.prepare(f))
			f.controls = planner.Controls{Lease: 13 * time.Second, Silent: map[string]time.Duration{holder.Name: time.Hour}}
			if c.relogged {
				f.revision = 0
			}
			f.step()
			if f.elect(); c.heard {
				holder.Processes = nil
				f.machines = append(f.machines, holder)
				f.step()
				f.lose(holder.Name)
			}
			began := f.now
			f.until(func() bool { return slices.ContainsFunc(f.machines, f.tells) })
			if waited := f.now.Sub(began); waited < 13*time.Second || waited > 15*time.Second {
				t.Errorf("a second copy starts after %v of a lease of 13 s", waited)
			}
		})
	}
}

func TestANewLeaderGivesAnAbsentMachineNoCopyThatItWasWaitingFor(t *testing.T) {
	f := newLogged(t, 3, 2)
	f.settle()
	holders := f.planned(0)
	if len(holders) != 2 {
		t.Fatalf("the module is planned on %v", holders)
	}
	for i := range f.machines {
		f.machines[i].Draining = f.machines[i].Name == holders[0]
	}
	f.step()
	next := f.lose(f.machines[slices.IndexFunc(f.machines, func(m planner.Machine) bool { return !f.tells(m) })].Name)
	f.elect()
	if f.step(); f.tells(next) {
		t.Errorf("a module with a limit of 2 is planned on %v", f.planned(0))
	}
}

func TestAnOnlyCopyMustCloseOnceANamesakeHasHadTheModule(t *testing.T) {
	for name, leaders := range map[string]int{"the same leader": 0, "a new leader": 1, "a new leader each step": 30} {
		t.Run(name, func(t *testing.T) {
			f := newLogged(t, 1, 1)
			f.settle()
			first := f.machines[0]
			f.machines[0].Incarnation, f.machines[0].Processes = 2, nil
			if f.tells(f.machines[0]) {
				t.Fatal("the namesake is told to start the module before that is logged")
			}
			if f.step(); !f.tells(f.machines[0]) {
				t.Fatal("a namesake with no copy is not given the module at once")
			}
			f.settle()

			// The first goes on reporting its old copy. Its orders may be made before the planner has seen it.
			f.machines[0] = first
			for step := range 30 {
				if f.tells(first) {
					t.Fatalf("after %d steps, the first node is told to keep its old copy", step)
				}
				if step < leaders {
					f.elect()
				}
				f.step()
			}
			f.until(func() bool { return f.tells(first) })
		})
	}
}

func TestANodeKeepsItsOnlyCopyThroughAnElection(t *testing.T) {
	for name, forget := range map[string]func(*planner.State){
		"of this release": func(*planner.State) {},
		"of v0.5.0":       func(s *planner.State) { s.Copies, s.Modules[0].Holder, s.Modules[0].Incarnation = nil, "", 0 },
	} {
		t.Run("after a leader "+name, func(t *testing.T) {
			f := newLogged(t, 3, 1)
			f.settle()
			holder, state := f.lose(f.planned(0)[0]), f.State()
			forget(state)
			f.Planner = planner.New(f.release, state)
			for _, when := range []string{"is unheard", "has been heard"} {
				if f.step(); !f.tells(holder) || len(f.planned(0)) != 1 {
					t.Errorf("when %s %s, the module is planned on %v", holder.Name, when, f.planned(0))
				}
				f.machines = append(f.machines, holder)
			}
		})
	}
}
