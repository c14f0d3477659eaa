package leads

import (
	"slices"
	"testing"
	"time"
)

func TestALeadLeavesASlowLinkAndStaysAway(t *testing.T) {
	t.Parallel()
	forSeeds(t, 6, func(t *testing.T, seed uint64) {
		w := newWorld(t, seed, 3, 1, 0.3)
		for _, h := range w.hosts {
			h.roundTrip = []time.Duration{time.Millisecond, 80 * time.Millisecond}[seed%2]
		}
		if moves := w.run(time.Minute); moves > 0 || w.balancer.SlowLinks(w.now) != nil {
			t.Errorf("equal links caused %d moves, or a notice", moves)
		}
		usual := w.hosts[0].roundTrip
		w.hosts[0].roundTrip += time.Second
		moves := w.run(2 * time.Second)
		w.hosts[0].roundTrip = usual
		if moves += w.run(time.Minute); moves > 0 {
			t.Errorf("a short delay caused %d moves", moves)
		}

		w.hosts[0].roundTrip += []time.Duration{50, 150, 900}[seed%3] * time.Millisecond
		if moves := w.run(6 * time.Second); moves != 1 || w.leads(0) > 0 {
			t.Errorf("host 0 has a slow link, and after %d moves the leaders are %v", moves, w.leaders)
		}
		w.wantStill()
		if slow := w.balancer.SlowLinks(w.now); !slices.Equal(slow, []string{"host0:0"}) || w.balancer.Short(w.now) != nil {
			t.Errorf("the slow links are said to be %v, or a host to be short of CPU", slow)
		}
		w.hosts[0].roundTrip = usual
		if w.run(time.Second); w.balancer.SlowLinks(w.now) != nil {
			t.Error("a link that has mended is still called slow")
		}
	})
}

// A starved leader's queue lengthens its round trip, and would follow the lead. A move would hold up writes when they can least bear it.
func TestALeadStaysIfEveryHostIsAsStarved(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 3, 1, 0.3)
	for range 60 {
		for h, on := range w.hosts {
			on.stalled, on.roundTrip = 0.5, time.Duration(40+300*w.leads(h))*time.Millisecond
		}
		w.run(time.Second)
	}
	if w.moves > 0 || w.balancer.SlowLinks(w.now) != nil {
		t.Errorf("there were %d moves, and the slow links are said to be %v", w.moves, w.balancer.SlowLinks(w.now))
	}
}
