package judge_test

import (
	"testing"

	"github.com/placewell/placewell/internal/manager/judge"
)

// One module is the bottleneck, so the machines are not short of CPU, and the watch may go on for its whole minute.
func TestAVersionIsGoodOnlyOnceItsOverloadHasEnded(t *testing.T) {
	overloadUntil := func(end float64) func(*world) {
		return func(w *world) {
			w.during(-8, 0, func(e *effect) { e.shed, e.queued = 0.3, 0.5 })
			w.during(0, end, func(e *effect) { e.shed, e.queued = 0.9, 0.5 })
		}
	}
	t.Run("it outlasts the watch", func(t *testing.T) { verdicts(t, sizes[1:], overloadUntil(never), is(judge.Doubtful)) })
	t.Run("it ends", func(t *testing.T) {
		verdicts(t, sizes[1:], overloadUntil(27), func(_ *world, v judge.Verdict, at float64) bool {
			return v.Result == judge.Doubtful || v.Result == judge.Good && at > 27
		})
	})
}
