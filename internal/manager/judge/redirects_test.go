package judge_test

import (
	"testing"

	"github.com/placewell/placewell/internal/manager/judge"
)

func TestARouteThatAlwaysRedirectsIsNoWorse(t *testing.T) {
	always := func(w *world) { w.during(-history, never, func(e *effect) { e.redirected = 1 }, busy) }
	verdicts(t, sizes, always, is(judge.Good))
}
