package judge_test

import (
	"testing"

	"github.com/placewell/placewell/internal/manager/judge"
)

// killedEvery has the version's processes killed at an interval from the cut on, on the first few machines.
func killedEvery(interval float64, machines int) func(*world) {
	return func(w *world) {
		w.faults = append(w.faults, func(at float64, f *judge.Fleet) {
			for i := range min(machines, len(f.Machines)) {
				f.Machines[i].Kills = int(max(at, 0) / interval)
			}
		})
	}
}

func TestABuildThatKeepsBeingKilledIsNotCalledGood(t *testing.T) {
	for name, kind := range map[string]struct {
		arrange func(*world)
		ok      check
	}{
		"once in each watch":         {killedEvery(9, 600), is(judge.Doubtful)},
		"on a module's only machine": {killedEvery(4, 1), is(judge.Doubtful)},
		"an operator kills all once": {func(w *world) {
			w.seen(3, never, func(f *judge.Fleet) {
				for i := range f.Machines {
					f.Machines[i].Kills = 1
				}
			})
		}, is(judge.Good)},
	} {
		t.Run(name, func(t *testing.T) { verdicts(t, sizes, kind.arrange, kind.ok) })
	}
}

func TestKillsFromOutsideRollNoBuildBack(t *testing.T) {
	verdicts(t, sizes, func(w *world) {
		killedEvery(3, 600)(w)
		w.faults = append(w.faults, func(_ float64, f *judge.Fleet) {
			for i := range f.Machines {
				f.Machines[i].OutsideKills = f.Machines[i].Kills
			}
		})
	}, is(judge.Doubtful))
}
