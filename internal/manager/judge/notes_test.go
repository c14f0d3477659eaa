package judge_test

import (
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/manager/judge"
)

// The old version's processes are gone soon after the cut, and with them their word on what they did wrong.
func TestANewLeaderKnowsWhatTheOldVersionsProcessesDid(t *testing.T) {
	for name, kind := range map[string]struct {
		before func(*judge.Fleet)
		after  func(*world)
	}{
		"a job failed": {
			func(f *judge.Fleet) { f.Tasks = []judge.Task{{Name: "job:mail", Usual: true}} },
			func(w *world) {
				w.seen(4, never, func(f *judge.Fleet) { f.Tasks = []judge.Task{{Name: "job:mail", Failures: 5}} })
			},
		},
		"they crashed": {
			func(f *judge.Fleet) { f.Machines[0].OlderExits = 20 },
			func(w *world) {
				w.seen(5, never, func(f *judge.Fleet) { f.Machines[0].Exits, f.Machines[1].Exits = 2, 2 })
			},
		},
		"they filled a cache": {
			func(f *judge.Fleet) { f.OlderGrown = 500 << 20 * int64(len(f.Machines)) },
			growing(0, func(at float64) float64 { return min(10*at, 500) }),
		},
	} {
		t.Run(name, func(t *testing.T) {
			verdicts(t, sizes[1:], func(w *world) {
				kind.after(w)
				w.seen(-never, 0.5, kind.before)
				w.election = 1
			}, is(judge.Good, judge.Doubtful))
		})
	}
}

func TestADroppedDeployMakesNoRegressionOfAJobThatAlwaysFailed(t *testing.T) {
	var j judge.Judge
	now := clock.Time(time.Hour)
	watch := func(w judge.Watch, tasks ...judge.Task) {
		j.Follow(w)
		j.Cut(now)
		j.Observe(now, judge.Fleet{Machines: []judge.Machine{{Name: "m", Up: true}}, Tasks: tasks})
	}
	failing, serving := judge.Task{Name: "job:mail", Failures: 5}, judge.Watch{Blue: 1, Green: 2}
	watch(serving, judge.Task{Name: "job:mail", Usual: true}, failing)
	j.Decide(now)
	watch(judge.Watch{Blue: 2, Green: 3})
	watch(serving, failing)
	if regression := j.Recheck(now); regression != "" {
		t.Error(regression)
	}
}
