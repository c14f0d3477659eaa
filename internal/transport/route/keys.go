package route

import (
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/placewell/placewell/internal/base/clock"
)

const (
	// mostOwners bounds how many replicas share a hot key. Half or more are only stand-ins.
	mostOwners = 16
	// hotRate is the fleet's calls a second that earn a key one more owner.
	hotRate = 400

	heatCells  = 1024
	heatPeriod = 256
	// heatNoise is a count that a cold key can reach by chance.
	heatNoise = 4
)

// owners appends to into the usable peers that own a key, best first. Ownership
// is by rendezvous hashing, so callers agree without talking, and a replica that
// comes or goes moves only its own keys.
//
// An owner that lags gives way to the next in rank. No estimate of heat sees a slow
// machine, or several warm keys on one. At most four times as many are ever used,
// since each one more is another writer of the key's records.
func (r *Router) owners(t *table, module int, key string, tried, into []*link) []*link {
	// With the module in the hash, one hot key does not fall on one machine twice.
	holders, hash := t.holders[module].links, mix(xxhash.Sum64String(key)+uint64(module))
	want := 1
	if heat := r.heat[module]; heat != nil {
		want = heat.spread(hash, len(holders), t.peers.Fleet)
	}
	weights := t.steering.Load().Owners
	best := ranked(holders, weights, hash, want, tried, into)
	if !slices.ContainsFunc(best, (*link).lagging) {
		return best
	}
	best = ranked(holders, weights, hash, min(4*want, mostOwners), tried, into)
	if !slices.ContainsFunc(best, func(l *link) bool { return !l.lagging() }) {
		return best
	}
	best = slices.DeleteFunc(best, (*link).lagging)
	return best[:min(want, len(best))]
}

// ranked appends to into, which is empty, the first want usable links for a hash.
func ranked(holders []*link, weights map[string]float32, hash uint64, want int, tried, into []*link) []*link {
	var scores [mostOwners + 1]float64
	for _, l := range holders {
		score := claim(l, hash, weights)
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

// mix is the finaliser of SplitMix64.
func mix(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// heat estimates how much of a module's traffic each key takes, from one
// caller's last few hundred calls. Lost updates only blur the estimate.
type heat struct {
	calls  atomic.Uint32
	cells  [heatCells]atomic.Uint32 // halved every heatPeriod calls
	halved atomic.Int64             // when, as a clock.Time
	rate   atomic.Int64             // this caller's calls a second
}

// spread counts a call, and returns how many owners its key should have: enough
// that none gets more than half a fair share from it, provided that the key is
// busy in absolute terms as well.
func (h *heat) spread(hash uint64, replicas, fleet int) int {
	count := h.cells[hash%heatCells].Add(1)
	calls := h.calls.Add(1) % heatPeriod
	if calls == 0 {
		h.halve()
	} else if h.halved.Load() == 0 {
		h.halved.Store(int64(clock.Now()))
	}
	if count <= heatNoise {
		return 1
	}
	share := float64(count) / float64(heatPeriod+calls)
	rate := float64(h.rate.Load())
	if rate == 0 { // a new version meets the hot keys at once, and cannot wait for a whole period
		share = float64(count) / float64(max(calls, heatPeriod/4))
		rate = float64(calls) / max(clock.Now().Sub(clock.Time(h.halved.Load())), time.Second).Seconds()
	}
	fleetRate := share * rate * float64(fleet)
	return max(1, int(math.Ceil(min(2*share*float64(replicas), fleetRate/hotRate, mostOwners/2))))
}

func (h *heat) halve() {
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
