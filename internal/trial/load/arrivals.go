package load

import (
	"cmp"
	"iter"
	"math"
	"math/rand/v2"
	"sort"
	"time"

	"github.com/placewell/placewell/internal/trial/workload"
)

// arrival is one request that falls due.
type arrival struct {
	due   time.Duration
	route *workload.Route
	key   int64
	crowd *workload.Crowd // if it is part of one
}

// arrivals yields a Poisson stream whose rate at load 1 may change. Independent
// Poisson streams add up to one, so each client host draws its own share.
func arrivals(w *workload.Workload, rate func() float64, random *rand.Rand) iter.Seq[arrival] {
	return func(yield func(arrival) bool) {
		ranks, start := newZipf(w.Traffic.Keys, w.Traffic.Zipf), 0.0
		for _, phase := range w.Traffic.Phases {
			var sums []float64
			var sum float64
			for _, r := range w.Routes {
				sum += phase.Mix[r.Name]
				sums = append(sums, sum)
			}
			for at := start; ; {
				if at += random.ExpFloat64() / (rate() * phase.TotalLoad()); !(at < start+phase.Seconds) {
					break
				}
				draw := random.Float64() * sum
				route := w.Routes[sort.Search(len(sums)-1, func(i int) bool { return sums[i] > draw })]
				a := arrival{due: workload.Seconds(at), route: route, key: keyOf(w, phase, ranks.draw(random))}
				if phase.Crowd != nil && random.Float64()*phase.TotalLoad() >= phase.Load {
					a.crowd, a.route = phase.Crowd, cmp.Or(w.Route(phase.Crowd.Route), route)
				}
				if !yield(a) {
					return
				}
			}
			start += phase.Seconds
		}
	}
}

// Due is the mean number of requests in a workload, for that rate at load 1.
func Due(w *workload.Workload, rate float64) (requests float64) {
	for _, phase := range w.Traffic.Phases {
		requests += rate * phase.TotalLoad() * phase.Seconds
	}
	return requests
}

func keyOf(w *workload.Workload, phase workload.Phase, rank int64) int64 {
	keys := w.Traffic.Keys
	return ((rank+phase.HotOffset)%keys + keys) % keys
}

// HottestKey is the key with the most traffic at that time.
func HottestKey(w *workload.Workload, at time.Duration) int64 {
	var phase workload.Phase
	for _, phase = range w.Traffic.Phases {
		if at -= workload.Seconds(phase.Seconds); at < 0 {
			break
		}
	}
	return keyOf(w, phase, 0)
}

// zipf draws ranks with weight 1/(rank+1)^s for any s >= 0, which rand.Zipf
// cannot do for s <= 1. It uses rejection-inversion, so it needs no table: it
// draws a point under the curve x^-s, and keeps it if it lies in the last k^-s
// of the area around the nearest whole number k.
type zipf struct{ n, s, low, high float64 }

func newZipf(n int64, s float64) zipf {
	z := zipf{n: float64(n), s: s}
	z.low, z.high = z.area(1.5)-1, z.area(z.n+0.5)
	return z
}

// area is the integral of x^-s from 1 to x, and inverse undoes it.
func (z zipf) area(x float64) float64 {
	if z.s == 1 {
		return math.Log(x)
	}
	return math.Expm1((1-z.s)*math.Log(x)) / (1 - z.s)
}

func (z zipf) inverse(area float64) float64 {
	if z.s == 1 {
		return math.Exp(area)
	}
	return math.Exp(math.Log1p(max(-1, (1-z.s)*area)) / (1 - z.s))
}

func (z zipf) draw(random *rand.Rand) int64 {
	for {
		u := z.low + random.Float64()*(z.high-z.low)
		k := min(max(math.Round(z.inverse(u)), 1), z.n)
		if u >= z.area(k+0.5)-math.Pow(k, -z.s) {
			return int64(k) - 1
		}
	}
}
