package planner_test

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/trial/workload"
)

// edited returns Larkspur with a change to its modules.
func edited(t *testing.T, edit func(w *workload.Workload)) *workload.Workload {
	w := larkspur(t)
	edit(w)
	return reparsed(t, w)
}

func TestTheNextVersionInherits(t *testing.T) {
	t.Parallel()
	c := settled(t, 30)
	state, remote := throughLog(t, c.Planner.State()), c.Last.MeanRemote
	c.Controls.Frozen = true
	for name, edit := range map[string]func(w *workload.Workload){
		"same":      func(*workload.Workload) {},
		"reordered": func(w *workload.Workload) { slices.Reverse(w.Modules) },
		"grown":     func(w *workload.Workload) { w.Modules[moduleIndex(c, "network")].MemoryMiB = 840 },
		"added": func(w *workload.Workload) {
			w.Modules = append(w.Modules, &workload.Module{Name: "extra", MemoryMiB: 900, Methods: []*workload.Method{{Name: "run"}}})
		},
		"removed": func(w *workload.Workload) {
			w.Modules = slices.Delete(w.Modules, 5, 6)
			w.Routes[5].Entry = "auth.check"
		},
	} {
		c.Workload = larkspur(t)
		c.Deploy(edited(t, edit), state)
		c.Planner.ScaleEffort(quick)
		if serve(t, c, time.Second); c.Last.MeanRemote > remote+1 {
			t.Errorf("%s: the first requests make %.2f remote calls, against %.2f before", name, c.Last.MeanRemote, remote)
		}
	}
}

func TestAVersionOfTheSameSizeKeepsTheLayout(t *testing.T) {
	t.Parallel()
	c := settled(t, 12)
	c.Controls.Frozen = true
	c.SetPhase(burstMix) // for which a search would find a better one
	c.Run(2 * time.Minute)
	before := placement(c)
	c.Deploy(larkspur(t), throughLog(t, c.Planner.State()))
	if serve(t, c, time.Second); !reflect.DeepEqual(before, placement(c)) {
		t.Errorf("the placement went from %v to %v", before, placement(c))
	}
}

func TestMachinesThatGiveWayToRequestsMakeNoOtherStartTwice(t *testing.T) {
	t.Parallel()
	starts := func(slowedFor time.Duration) uint64 {
		c := settled(t, 12)
		c.Deploy(larkspur(t), throughLog(t, c.Planner.State()))
		slow := func(slowed bool) {
			for _, m := range c.Machines[:6] {
				m.Stalled, m.Slowed = slowed, slowed
			}
		}
		slow(true)
		c.Run(slowedFor)
		slow(false)
		serve(t, c, 0)
		return c.Planner.Summary().Starts.Initial
	}
	if prompt, slowed := starts(0), starts(time.Minute); slowed > prompt {
		t.Errorf("there were %d module starts, where %d would do", slowed, prompt)
	}
}

func TestFewMachinesAreEmptiedToMeasureALargeModule(t *testing.T) {
	t.Parallel()
	c := serve(t, newCluster(larkspur(t), 12, 13), 90*time.Second)
	needed := uint64(len(slices.Concat(placement(c)...)))
	c.Deploy(larkspur(t), throughLog(t, c.Planner.State()))
	serve(t, c, 0)
	if starts := c.Planner.Summary().Starts.Initial; starts > needed+needed/10 {
		t.Errorf("there were %d module starts, for %d replicas", starts, needed)
	}
}

func TestARolloutFreezesAllButTheFirstRegrouping(t *testing.T) {
	t.Parallel()
	c := newCluster(larkspur(t), 20, 1)
	c.Controls.Rollout = true
	if serve(t, c, 30*time.Second); c.Last.MeanRemote > 2.5 {
		t.Errorf("the first layout was kept: %+v", c.Last)
	}
	before := c.Planner.Summary().Starts
	c.SetPhase(burstMix)
	if c.Run(2 * time.Minute); c.Planner.Summary().Starts != before {
		t.Errorf("starts went from %+v to %+v", before, c.Planner.Summary().Starts)
	}
}

func TestAVersionLearnsWhatAnotherSawSinceItBegan(t *testing.T) {
	t.Parallel()
	blue := serve(t, newCluster(larkspur(t), 20, 1), 10*time.Second)
	green := newCluster(larkspur(t), 20, 1)
	green.Rate = 0
	serve(t, green, 0).Planner.Learn(blue.Planner.State())
	green.Run(30 * time.Second)
	green.Rate = blue.Rate
	if green.Run(time.Second); green.Last.MeanRemote > 2.5 {
		t.Errorf("its first requests: %+v", green.Last)
	}
}
