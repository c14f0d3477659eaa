package leads

import (
	"testing"
	"time"
)

// newNetworkedWorld has hosts of six cores, on which a leader's packets take more CPU than the leader does.
// A host with one leader has a load of 0.4 to 0.7, and one with a follower about 0.1.
func newNetworkedWorld(t *testing.T, seed uint64, hosts, shards int) *world {
	w := newWorld(t, seed, hosts, shards, 1)
	w.network, w.clients = 0.3, 1.2+0.6*w.random.Float64()
	for _, h := range w.hosts {
		h.cores, h.slowness = 6, 0.9+0.2*w.random.Float64()
	}
	return w
}

func TestALeadWithAHostToItselfMovesOnlyIfThatIsSlow(t *testing.T) {
	t.Parallel()
	forSeeds(t, 12, func(t *testing.T, seed uint64) {
		shards := []int{2, 6, 24}[seed%3]
		w := newNetworkedWorld(t, seed, 3*shards, shards)
		if moves := w.run(time.Minute); moves > 0 {
			t.Errorf("%d leads made %d moves for nothing", shards, moves)
		}
		if seed%2 == 0 {
			w.hosts[0].stalled = 0.15
		} else {
			w.hosts[0].foreign = 0.3
		}
		if moves := w.run(5 * time.Second); moves != 1 || w.leads(0) > 0 {
			t.Errorf("host 0 is slow, and after %d moves the leaders are %v", moves, w.leaders)
		}
		w.wantStill()
	})
}

func TestLeadsLeaveASlowZoneThatHasThemAll(t *testing.T) {
	t.Parallel()
	forSeeds(t, 6, func(t *testing.T, seed uint64) {
		w := newNetworkedWorld(t, seed, 18, 6)
		w.run(time.Minute)
		for _, h := range w.leaders {
			w.hosts[h].stalled = 0.2
		}
		w.run(5 * time.Second)
		for _, h := range w.leaders {
			if w.hosts[h].stalled > 0 {
				t.Errorf("host %d is slow, and the leaders are %v", h, w.leaders)
			}
		}
		w.wantStill()
	})
}

// Each host has two replicas, and every third host is in the zone that is lost.
func TestLeadsSpreadAfterAZoneIsLost(t *testing.T) {
	t.Parallel()
	forSeeds(t, 12, func(t *testing.T, seed uint64) {
		w := newNetworkedWorld(t, seed, 9, 6)
		w.leaders = []int{0, 3, 6, 1, 4, 7}
		w.run(time.Minute)
		for shard, seats := range w.seats {
			w.hosts[seats[0]].isSilent = true
			if w.leaders[shard] == seats[0] {
				w.leaders[shard] = w.leaders[(shard+3)%6] // the election chooses the host that already leads
			}
		}
		moves := w.run(6 * time.Second)
		for h := range w.hosts {
			if w.leads(h) > 1 {
				t.Errorf("after %d moves, host %d has %d leads", moves, h, w.leads(h))
			}
		}
		if moves != 3 {
			t.Errorf("three leads were to move, and there were %d moves", moves)
		}
		w.wantStill()
	})
}

// A hypervisor takes a little from every host, and more from each for a while.
func TestALeadWithTimeToSpareDoesNotChaseTheHypervisor(t *testing.T) {
	t.Parallel()
	forSeeds(t, 6, func(t *testing.T, seed uint64) {
		w := newNetworkedWorld(t, seed, 63, 21)
		w.clients = 0.4
		for range 10 {
			for _, h := range w.hosts {
				h.stalled = 0.1 * w.random.Float64()
			}
			w.run(20 * time.Second)
		}
		if w.moves > 0 {
			t.Errorf("there were %d moves", w.moves)
		}
	})
}
