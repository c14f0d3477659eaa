package planner

import (
	"testing"

	"github.com/placewell/placewell/internal/manager/planner/layout"
)

// The first route is a booking with its hop, and the second is that booking behind a proxy. The third has no key.
func TestARouteWithKeysIsNotDelayedOnceItsHopIsGone(t *testing.T) {
	flows := &layout.Flows{Remote: []float64{2.1, 2.1, 2.1}, Hops: []float64{0.8, 0, 0}}
	got := delays(flows, []float64{1, 1, 0}, hurried)
	if got[0] != 0 || got[1] != 0 || got[2] < leastDelay {
		t.Errorf("the delays are %v, and only the last route should have one", got)
	}
}
