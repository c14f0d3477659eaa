package planner_test

import (
	"slices"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/manager/planner"
)

func (f *troubled) planned(module int) (machines []string) {
	for name, slots := range f.plan.Slots {
		if slices.ContainsFunc(slots, func(s control.Slot) bool { return slices.Contains(s.Modules, module) }) {
			machines = append(machines, name)
		}
	}
	return machines
}

func TestANewLeaderGivesNoLimitedModuleBackToAnAbsentMachine(t *testing.T) {
	f := newTroubled(t, 3, 2, mib, 100*mib)
	f.release.Program.Modules[0].MaxReplicas = 1
	f.Planner = planner.New(f.release, nil)
	f.run(2 * time.Minute)
	holder := f.planned(0)[0]
	at := slices.IndexFunc(f.machines, func(m planner.Machine) bool { return m.Name == holder })
	away := f.machines[at]
	f.machines = slices.Delete(f.machines, at, at+1)
	f.run(20 * time.Second)

	f.Planner = planner.New(f.release, f.State())
	for _, when := range []string{"is away", "has returned with its copy"} {
		f.plan, _ = f.Step(f.now, f.machines, planner.Controls{})
		if got := f.planned(0); len(got) != 1 || got[0] == holder {
			t.Errorf("while %s %s, the module is planned on %v", holder, when, got)
		}
		f.machines = append(f.machines, away)
	}
}

func TestAnOnlyCopyThatHasBeenSucceededMustCloseBeforeItRunsAgain(t *testing.T) {
	for name, c := range map[string]struct {
		away    time.Duration
		leaders int // how many take over as it returns
	}{
		"the same leader":        {20 * time.Second, 0},
		"a leader that forgets":  {11 * time.Minute, 0},
		"a new leader":           {20 * time.Second, 1},
		"a new leader each step": {20 * time.Second, 30},
	} {
		t.Run(name, func(t *testing.T) {
			f := newTroubled(t, 3, 2, mib, 100*mib)
			f.release.Program.Modules[0].MaxReplicas = 1
			f.Planner = planner.New(f.release, nil)
			f.run(2 * time.Minute)
			loseHolder := func() planner.Machine {
				at := slices.IndexFunc(f.machines, func(m planner.Machine) bool { return m.Name == f.planned(0)[0] })
				lost := f.machines[at]
				f.machines = slices.Delete(f.machines, at, at+1)
				return lost
			}
			first := loseHolder()
			f.run(c.away)
			loseHolder()
			f.machines = append(f.machines, first)
			// It goes on reporting its old copy, as if no orders reached it.
			for second := range 30 {
				if second < c.leaders {
					f.Planner = planner.New(f.release, f.State())
				}
				f.now = f.now.Add(time.Second)
				if f.plan, _ = f.Step(f.now, f.machines, planner.Controls{}); slices.Contains(f.planned(0), first.Name) {
					t.Fatalf("after %d s, %s is told to keep its old copy", second, first.Name)
				}
			}
			if f.run(time.Minute); len(f.planned(0)) != 1 {
				t.Errorf("in the end the module is planned on %v", f.planned(0))
			}
		})
	}
}

func TestANewLeaderKeepsAnOnlyCopyThatHasNotMoved(t *testing.T) {
	f := newTroubled(t, 3, 2, mib, 100*mib)
	f.release.Program.Modules[0].MaxReplicas = 1
	f.Planner = planner.New(f.release, nil)
	f.run(2 * time.Minute)
	before := f.planned(0)
	f.Planner = planner.New(f.release, f.State())
	if f.plan, _ = f.Step(f.now, f.machines, planner.Controls{}); !slices.Equal(f.planned(0), before) {
		t.Errorf("it went from %v to %v", before, f.planned(0))
	}
}

func TestATrialIsNotMisledByWhatItsSuspectsLeftBehind(t *testing.T) {
	const culprit, delay = 3, 6 // seconds
	f := newTroubled(t, 3, 14, mib, 400*mib)
	f.blamed = control.NoModule
	// Each call sets a timer that ends its process. The timers of a process end with it.
	timers := map[[2]string]int{}
	for second := range 100 {
		for name, slots := range f.plan.Slots {
			for _, slot := range slots {
				process := [2]string{name, slot.Name}
				if slot.Shape != control.NoShape && slices.Contains(f.plan.Routes.Shapes[slot.Shape].Modules, culprit) && timers[process] == 0 {
					timers[process] = second + delay
				}
			}
		}
		for process, due := range timers {
			if due == second {
				f.exits[process]++
				delete(timers, process)
			}
		}
		f.run(time.Second)
	}
	if got := f.isolated(); !slices.Equal(got, []int{culprit}) {
		t.Errorf("%v are isolated", got)
	}
}
