package leads

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/store/manage"
)

// A machine's slowness multiplies the CPU that work takes there, which no reading tells beforehand.
type machine struct {
	cores             int
	slowness          float64
	foreign, stalled  float64 // shares of its time
	refuses, isSilent bool
	roundTrip         time.Duration
}

// A world is shards on hosts, with noisy readings and a step each second.
type world struct {
	*testing.T
	random   *rand.Rand
	balancer Balancer
	now      clock.Time
	hosts    []*machine
	seats    [][]int   // each shard's hosts
	leaders  []int     // each shard's leading host
	demand   []float64 // the cores that each leader needs; a follower needs a fifth
	noise    float64
	// network is the CPU that a server's packets take beside its own, as a multiple of that. With it, late timers rise with the load.
	network float64
	// clients is the same for the packets that only a leader has, which are those of its clients.
	clients float64
	moves   int
}

// newWorld has the shards on groups of three hosts, each led from its group's first.
func newWorld(t *testing.T, seed uint64, hosts, shards int, demand float64) *world {
	w := &world{T: t, random: rand.New(rand.NewPCG(seed, 0)), now: clock.Time(time.Second), noise: 0.05}
	for range hosts {
		w.hosts = append(w.hosts, &machine{cores: 4, slowness: 1})
	}
	for shard := range shards {
		first := 3 * shard % hosts
		w.seats = append(w.seats, []int{first, (first + 1) % hosts, (first + 2) % hosts})
		w.leaders, w.demand = append(w.leaders, first), append(w.demand, demand)
	}
	return w
}

func forSeeds(t *testing.T, seeds uint64, test func(t *testing.T, seed uint64)) {
	for seed := range seeds {
		if test(t, seed); t.Failed() {
			t.Fatalf("with seed %d", seed)
		}
	}
}

func (w *world) own(shard, h int) float64 {
	if w.leaders[shard] == h {
		return w.demand[shard] * w.hosts[h].slowness
	}
	return w.demand[shard] * w.hosts[h].slowness / 5
}

// wanted is the share of a host's time that is asked for, which may be over 1.
func (w *world) wanted(h int) float64 {
	share := w.hosts[h].foreign
	for shard, seats := range w.seats {
		if slices.Contains(seats, h) {
			share += (1 + w.network) * w.own(shard, h) / float64(w.hosts[h].cores)
		}
		if w.leaders[shard] == h {
			share += w.clients * w.own(shard, h) / float64(w.hosts[h].cores)
		}
	}
	return share
}

func (w *world) leads(h int) (n int) {
	for _, leader := range w.leaders {
		if leader == h {
			n++
		}
	}
	return n
}

// run returns how many moves were ordered.
func (w *world) run(d time.Duration) int {
	before := w.moves
	for range d / time.Second {
		w.now = w.now.Add(time.Second)
		shards, usage, hostOf := make([][]string, len(w.seats)), map[string]manage.Usage{}, map[string]int{}
		for shard, seats := range w.seats {
			for _, h := range seats {
				address, on := fmt.Sprintf("host%d:%d", h, shard), w.hosts[h]
				shards[shard], hostOf[address] = append(shards[shard], address), h
				if !on.isSilent {
					usage[address] = manage.Usage{
						Leading: w.leaders[shard] == h, CanLead: true, RoundTrip: on.roundTrip, Cores: on.cores, Own: w.own(shard, h) / max(w.wanted(h), 1),
						Busy: min(w.wanted(h)+w.noise*w.random.Float64(), 1), Stalled: on.stalled + w.network*w.wanted(h)*w.wanted(h)/4 + w.noise*w.random.Float64()/2,
					}
				}
			}
		}
		for _, move := range w.balancer.Step(w.now, shards, usage) {
			to := hostOf[move.To]
			if hostOf[move.From] != w.leaders[move.Shard] || !slices.Contains(shards[move.Shard], move.To) || w.hosts[to].isSilent {
				w.Errorf("%+v cannot be done", move)
			}
			if !w.hosts[to].refuses {
				w.leaders[move.Shard] = to
			}
			w.moves++
		}
	}
	return w.moves - before
}

func (w *world) wantStill() {
	w.Helper()
	if moves := w.run(3 * time.Minute); moves > 0 {
		w.Errorf("%d more moves followed", moves)
	}
}

func TestLeadsSpreadOverEqualHostsBusyOrNot(t *testing.T) {
	t.Parallel()
	forSeeds(t, 12, func(t *testing.T, seed uint64) {
		w := newWorld(t, seed, 21, 21, []float64{0, 0.3, 1.5}[seed%3])
		w.noise = []float64{0.05, 0.12}[seed%2]
		w.run(30 * time.Second)
		if len(slices.Compact(slices.Sorted(slices.Values(w.leaders)))) != 21 || w.moves != 14 {
			t.Errorf("after %d moves the leaders are %v", w.moves, w.leaders)
		}
		w.wantStill()
	})
}

func TestALargerHostLeadsMore(t *testing.T) {
	t.Parallel()
	forSeeds(t, 10, func(t *testing.T, seed uint64) {
		w := newWorld(t, seed, 3, 6, 1)
		w.hosts[2].cores = 16
		if w.run(30 * time.Second); w.leads(2) < 4 {
			t.Errorf("the leaders are %v", w.leaders)
		}
		w.wantStill()
	})
}

func TestALeadLeavesASlowHostWithinSeconds(t *testing.T) {
	t.Parallel()
	forSeeds(t, 30, func(t *testing.T, seed uint64) {
		w := newWorld(t, seed, 3, []int{1, 3}[seed%2], []float64{0.1, 0.9, 0.5}[seed/6%3])
		w.run(2 * time.Minute)
		slow := w.leaders[0]
		*w.hosts[slow] = []machine{
			{cores: 4, slowness: 1, stalled: 0.25},
			{cores: 4, slowness: 1, stalled: 0.2, foreign: 0.25},
			{cores: 4, slowness: 1, foreign: 0.8},
		}[seed/2%3]
		if w.run(5 * time.Second); w.leads(slow) > 0 {
			t.Errorf("host %d is slow, and the leaders are %v", slow, w.leaders)
		}
		w.wantStill()
	})
}

func TestABurstOrNoiseMovesNothing(t *testing.T) {
	t.Parallel()
	forSeeds(t, 10, func(t *testing.T, seed uint64) {
		w := newWorld(t, seed, 3, 1, 1)
		w.noise = 0.07
		for range 50 {
			burst := w.hosts[w.random.IntN(3)]
			burst.foreign = 1
			w.run(3 * time.Second)
			burst.foreign = 0
			w.run(5 * time.Second)
		}
		if w.moves > 0 {
			t.Errorf("there were %d moves", w.moves)
		}
	})
}

func TestLoadThatGoesWithALeadDoesNotChaseItAround(t *testing.T) {
	t.Parallel()
	forSeeds(t, 50, func(t *testing.T, seed uint64) {
		const shards = 16
		w := newWorld(t, seed, 32, shards, 0)
		w.network, w.noise = 0.8, 0.25
		for _, h := range w.hosts {
			h.cores, h.slowness = 2, 0.8+0.4*w.random.Float64()
		}
		for step := range 60 {
			for shard := range w.demand {
				w.demand[shard] = min(0.2+0.05*float64(step), 0.7) * (0.85 + 0.3*w.random.Float64())
			}
			w.run(5 * time.Second)
		}
		if w.moves > 2*shards { // which is enough for each lead to try both of its other hosts
			t.Errorf("%d leads were moved %d times in five minutes", shards, w.moves)
		}
		for h := range w.hosts {
			if w.leads(h) > 1 {
				t.Errorf("host %d has %d leads", h, w.leads(h))
			}
		}
	})
}

func TestAFaultThatComesAndGoesCausesFewMoves(t *testing.T) {
	t.Parallel()
	forSeeds(t, 6, func(t *testing.T, seed uint64) {
		w, period := newWorld(t, seed, 3, 3, 1), time.Duration(6<<seed)*time.Second
		w.run(2 * time.Minute)
		moves := 0
		for range time.Hour / (2 * period) {
			w.hosts[1].stalled = 0.5
			moves += w.run(period)
			w.hosts[1].stalled = 0
			moves += w.run(period)
		}
		if moves > 12 {
			t.Errorf("a fault every %v caused %d moves in an hour", 2*period, moves)
		}
	})
}

func TestAServerThatFailedIsNotChosenForAWhile(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 3, 1, 1)
	w.hosts[0].foreign, w.hosts[1].refuses, w.hosts[2].isSilent = 0.7, true, true
	if moves := w.run(20 * time.Minute); moves != 3 {
		t.Errorf("a hand-over that fails was tried %d times in 20 minutes", moves)
	}
	w.hosts[2].isSilent = false
	if w.run(5 * time.Second); w.leaders[0] != 2 {
		t.Fatalf("host %d leads", w.leaders[0])
	}
	w.run(time.Second)
	w.leaders[0] = 0 // as by an election
	if moves := w.run(55 * time.Second); moves > 0 {
		t.Errorf("%d moves went to servers that had just failed", moves)
	}
	if w.run(10 * time.Second); w.leaders[0] != 2 {
		t.Errorf("a minute later, host %d leads", w.leaders[0])
	}
}

func TestRandomFleetsSettleAndGetNoWorse(t *testing.T) {
	t.Parallel()
	forSeeds(t, 20, func(t *testing.T, seed uint64) {
		w := newWorld(t, seed, 4+int(seed%9), 2+int(seed%11), 0)
		for _, h := range w.hosts {
			h.cores, h.slowness, h.foreign = 4<<w.random.IntN(2), 1+w.random.Float64(), 0.3*w.random.Float64()
		}
		for shard := range w.demand {
			w.demand[shard] = 0.5 + w.random.Float64()
		}
		worst := func() (share float64) {
			for _, leader := range w.leaders {
				share = max(share, min(w.wanted(leader), 1))
			}
			return share
		}
		before := worst()
		if w.run(time.Minute); worst() > before+margin {
			t.Errorf("the busiest leader's host went from %.2f to %.2f", before, worst())
		}
		if w.run(29 * time.Minute); w.moves > 4*len(w.seats) {
			t.Errorf("%d shards made %d moves in half an hour", len(w.seats), w.moves)
		}
	})
}

func TestMoreHostsAreAskedForOnlyWhenNoMoveHelps(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 3, 3, 1.5)
	for range 60 {
		if w.run(time.Second); w.balancer.Short(w.now) != nil {
			t.Fatalf("spreading the leads is enough, but %v are short", w.balancer.Short(w.now))
		}
	}
	w.demand = []float64{2.4, 2.4, 2.4}
	if w.run(20 * time.Second); !slices.Equal(w.balancer.Short(w.now), []int{0, 1, 2}) {
		t.Errorf("every host is full, and %v are short", w.balancer.Short(w.now))
	}
	w.demand = []float64{1, 1, 1}
	if w.run(5 * time.Second); w.balancer.Short(w.now) != nil {
		t.Errorf("the load has gone, and %v are short", w.balancer.Short(w.now))
	}
}
