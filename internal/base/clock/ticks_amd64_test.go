package clock

import "testing"

func TestWithoutASteadyCounterTicksAreMonotonic(t *testing.T) {
	defer func(was bool) { steadyCounter = was }(steadyCounter)
	steadyCounter = false
	if earlier, count, later := monotonic(), ticks(), monotonic(); count < earlier || count > later {
		t.Errorf("%d ticks, between %d and %d", count, earlier, later)
	}
}
