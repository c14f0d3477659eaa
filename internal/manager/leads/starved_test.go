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

// A hypervisor starves each leader's host in turn, for ten seconds at a time.
func TestALeadLeavesASuddenlyStarvedHostAtTheFirstReading(t *testing.T) {
	t.Parallel()
	forSeeds(t, 10, func(t *testing.T, seed uint64) {
		w := newWorld(t, seed, 3, 1, 1)
		for spell := range 20 {
			w.run(30 * time.Second)
			starved := w.leaders[0]
			w.hosts[starved].stalled = 0.5
			if w.run(time.Second); w.leads(starved) > 0 {
				t.Fatalf("the lead stayed through the first second of spell %d", spell)
			}
			w.run(9 * time.Second)
			w.hosts[starved].stalled = 0
		}
		if w.moves != 20 {
			t.Errorf("20 spells caused %d moves", w.moves)
		}
	})
}

func TestStallsThatAreSharedOrFollowTheLeadDoNotChaseIt(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 3, 1, 1)
	w.run(time.Minute)
	for _, h := range w.hosts {
		h.stalled = 0.5
	}
	if moves := w.run(time.Minute); moves > 0 {
		t.Errorf("the servers share their cores, and the lead moved %d times", moves)
	}
	for _, h := range w.hosts {
		h.stalled = 0
	}
	w.run(time.Minute)
	for range time.Hour / time.Second { // Each has a quota that only a leader exceeds.
		for i, h := range w.hosts {
			h.stalled = 0.5 * float64(w.leads(i))
		}
		w.run(time.Second)
	}
	if w.moves > 14 { // Each host is tried again after 1, 4 and 16 minutes.
		t.Errorf("the lead moved %d times in an hour", w.moves)
	}
}
