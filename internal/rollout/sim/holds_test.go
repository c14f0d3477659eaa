package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/lease"
)

const holdMachines = 600

// medianHold measures, in simulated time, how long the worst gateway holds requests at a cut.
func medianHold(t *testing.T, weather weather, unreachable int) time.Duration {
	var worst []time.Duration
	for seed := range *holdRuns {
		w := newWorld(seed, lease.DefaultLength, holdMachines)
		w.runFor(time.Minute, w.deploy(false))
		w.weather = weather
		w.runFor(lease.DefaultLength, nil)
		for _, n := range w.nodes[:unreachable] {
			n.cutOff = true
		}
		if w.runFor(2*time.Minute, w.deploy(false)); w.failure != nil {
			t.Fatal(w.failure)
		}
		var hold time.Duration
		for _, n := range w.nodes[unreachable:] {
			hold = max(hold, n.admitted[2].first-n.admitted[1].last)
		}
		worst = append(worst, hold.Round(100*time.Microsecond))
	}
	slices.Sort(worst)
	t.Logf("%d unreachable, %v a packet: the worst hold of each run was %v", unreachable, weather.packet, worst)
	return worst[len(worst)/2]
}

// One message in a hundred is delayed by up to 200 ms.
func TestHolds(t *testing.T) {
	const goal = 20 * time.Millisecond
	for _, unreachable := range []int{0, holdMachines / 100} {
		if medianHold(t, weather{latency: time.Millisecond / 2, slow: 0.01, slowest: 200 * time.Millisecond}, unreachable) > goal {
			t.Errorf("the median is over %v", goal)
		}
	}
}

// Every gateway needs one answer just before the cut, so a slow leader sets the hold.
// The requests that it cannot keep up with must not add much to that.
func TestHoldsWithASlowLeader(t *testing.T) {
	const packet = 40 * time.Microsecond
	oneRound := 2 * holdMachines * packet
	if hold := medianHold(t, weather{latency: time.Millisecond, packet: packet}, 0); hold > oneRound*5/4 {
		t.Errorf("the median is %v, and one answer to each gateway takes %v", hold, oneRound)
	}
}
