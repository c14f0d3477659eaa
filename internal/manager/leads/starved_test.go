package leads

import (
	"testing"
	"time"
)

// The figures are those of a leader with four writers, on two cores that twelve other programs want.
func TestAStarvedLeaderIsNotTakenForAnIdleOne(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 3, 1, 0.01)
	for _, h := range w.hosts {
		h.foreign, h.stalled = 1, 0.6
	}
	w.run(time.Minute)
	if w.balancer.Short(w.now) != nil {
		t.Error("an idle shard asks for hosts")
	}
	// Every few seconds it waits a whole second for its disk.
	for range 5 {
		w.demand[0] = 0.035
		w.run(4 * time.Second)
		w.demand[0] = 0.01
		w.run(time.Second)
	}
	if w.balancer.Short(w.now) == nil {
		t.Error("a starved shard does not ask for hosts")
	}
}

func TestAStarvedLeaderSoonTriesAFailedHandOverAgain(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 3, 1, 1)
	w.run(time.Minute)
	w.hosts[0].stalled, w.hosts[1].refuses, w.hosts[2].refuses = 0.5, true, true
	w.run(20 * time.Second)
	w.hosts[1].refuses, w.hosts[2].refuses = false, false
	if w.run(5 * time.Second); w.leads(0) > 0 {
		t.Errorf("after %d tries, the starved host still leads", w.moves)
	}
}
