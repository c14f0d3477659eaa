package judge_test

import (
	"testing"

	"github.com/placewell/placewell/internal/manager/judge"
)

// The store excuses only the requests of the time in which it was out of reach.
func TestAMomentWithoutTheStoreDoesNotExcuseTheRestOfAWatch(t *testing.T) {
	verdicts(t, []size{{machines: 6, rate: 300}}, func(w *world) {
		w.failing(0, never, 0.05)
		w.during(0, 1, func(e *effect) { e.noStore = e.gateway < 2 })
	}, is(judge.Bad))
}
