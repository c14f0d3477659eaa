package route

import (
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/placewell/placewell/internal/base/clock"
)

const (
	// maxOwners bounds how many replicas share a hot key. Half or more are only stand-ins.
	maxOwners = 16
	// hotRate is the fleet's calls a second that earn a key one more owner. Each owner that writes
	// the key's records adds a round trip to every update of them, so a key gets as few as can carry it.
	hotRate = 1500

	heatCells  = 1024
	heatPeriod = 256
	// heatNoise is a count that a cold key can reach by chance.
	heatNoise = 4
)

// owners appends to into the usable peers that own a key, best first. Ownership
// is by rendezvous hashing, so callers agree without talking, and a replica that
// comes or goes moves only its own keys.
//
// An owner whose ping is overdue gives way to the next in rank. One that is only slow keeps its keys
// until the balancer lowers its weight. At most four times as many owners are ever used,
// since each one more is another writer of the key's records.
func (r *Router) owners(t *table, module int, hash uint64, tried, into []*link) []*link {
	holders := t.holders[module].links
	want, weights := 1, *t.ownerWeights.Load()
	if heat := r.keyFrequency[module]; heat != nil {
		want, weights.hot = heat.spread(hash, len(holders), t.peers.Fleet)
	}
	best := ranked(holders, weights, hash, want, tried, into)
	if !slices.ContainsFunc(best, (*link).lagging) {
		return best
	}
	best = ranked(holders, weights, hash, min(4*want, maxOwners), tried, into)
	if !slices.ContainsFunc(best, func(l *link) bool { return !l.lagging() }) {
		return best
	}
	best = slices.DeleteFunc(best, (*link).lagging)
	return best[:min(want, len(best))]
}

// ranked appends to into, which is empty, the first want usable links for a hash.
func ranked(holders []*link, weights ownerWeights, hash uint64, want int, tried, into []*link) []*link {
	var scores [maxOwners + 1]float64
	for _, l := range holders {
		draw := drawFor(l.rank, hash)
		if len(into) == want && !weights.mayBeat(draw, scores[want-1]) {
			continue
		}
		score := weights.claim(l.peer.Machine, draw)
		at := len(into)
		for at > 0 && scores[at-1] < score {
			at--
		}
		if at == want || slices.Contains(tried, l) || l.usable() == nil {
			continue
		}
		if len(into) < want {
			into = append(into, nil)
		}
		copy(into[at+1:], into[at:])
		copy(scores[at+1:], scores[at:want])
		into[at], scores[at] = l, score
	}
	return into
}

// ownerWeights weighs the owners of one key.
type ownerWeights struct {
	byMachine map[string]float32
	heaviest  float32
	// A hot key ignores every weight but the least. The balancer then relieves its owners of
	// their other keys, where it would otherwise chase the hot key from machine to machine.
	hot bool
}

func newOwnerWeights(byMachine map[string]float32) *ownerWeights {
	w := &ownerWeights{byMachine: byMachine, heaviest: 1}
	for _, weight := range byMachine {
		w.heaviest = max(w.heaviest, weight)
	}
	return w
}

// drawFor returns the random number that a machine of that rank has for a key's hash, between 0 and 1.
func drawFor(rank, hash uint64) float64 { return (float64(mix(hash^rank)>>11) + 0.5) / (1 << 53) }

// mayBeat is false if no weight would give a draw a higher claim than score, since -log(x) is at least 1 - x.
// That rules out nearly all of a large fleet's owners without a lookup or a logarithm.
func (w ownerWeights) mayBeat(draw, score float64) bool {
	return float64(w.heaviest) >= score*(1-draw)
}

// claim is a machine's score for its draw, as weighted rendezvous hashing has it.
// With equal weights it ranks machines as their draws do.
func (w ownerWeights) claim(machine string, draw float64) float64 {
	if len(w.byMachine) == 0 {
		return draw
	}
	weight, listed := w.byMachine[machine]
	if !listed || w.hot && weight > minOwnerWeight {
		weight = 1
	}
	return float64(weight) / -math.Log(draw)
}

// mix is the finaliser of SplitMix64.
func mix(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// keyFrequency estimates how much of a module's traffic each key takes, from one
// caller's last few hundred calls. Lost updates only blur the estimate.
type keyFrequency struct {
	calls  atomic.Uint32
	cells  [heatCells]atomic.Uint32 // halved every heatPeriod calls
	halved atomic.Int64             // when, as a clock.Time
	rate   atomic.Int64             // this caller's calls a second
}

// count counts a call. Each is counted once, where it is settled: by Owns if it stays, or else at its first pick.
func (h *keyFrequency) count(hash uint64) {
	if h == nil {
		return
	}
	h.cells[hash%heatCells].Add(1)
	if h.calls.Add(1)%heatPeriod == 0 {
		h.halve()
	} else if h.halved.Load() == 0 {
		h.halved.Store(int64(clock.Now()))
	}
}

// spread returns how many owners a key should have: enough
// that none gets more than a fair share from it, provided that the key is
// busy in absolute terms as well. A key is hot from half a fair share.
func (h *keyFrequency) spread(hash uint64, replicas, fleet int) (owners int, hot bool) {
	count, calls := h.cells[hash%heatCells].Load(), h.calls.Load()%heatPeriod
	if count <= heatNoise {
		return 1, false
	}
	share := float64(count) / float64(heatPeriod+calls)
	rate := float64(h.rate.Load())
	if rate == 0 { // a new version meets the hot keys at once, and cannot wait for a whole period
		share = float64(count) / float64(max(calls, heatPeriod/4))
		rate = float64(calls) / max(clock.Now().Sub(clock.Time(h.halved.Load())), time.Second).Seconds()
	}
	fleetRate, fairShares := share*rate*float64(fleet), share*float64(replicas)
	return max(1, int(math.Ceil(min(fairShares, fleetRate/hotRate, maxOwners/2)))), fairShares > 0.5
}

func (h *keyFrequency) halve() {
	now := clock.Now()
	if before := clock.Time(h.halved.Swap(int64(now))); before != 0 && before < now {
		h.rate.Store(max(1, int64(heatPeriod/now.Sub(before).Seconds())))
	}
	for i := range h.cells {
		if count := h.cells[i].Load(); count > 0 {
			h.cells[i].Store(count / 2)
		}
	}
}
