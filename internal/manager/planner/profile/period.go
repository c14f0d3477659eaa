package profile

import (
	"math"
	"time"

	"github.com/placewell/placewell/internal/base/floats"
	"github.com/placewell/placewell/internal/manager/planner/layout"
)

// Period is how often a Profile should be closed.
const Period = 2 * time.Second

const (
	// graphDecay ages a route's call graph once for each period in which it had
	// requests, so a quiet route is never forgotten.
	graphDecay  = 0.97
	recentDecay = 0.7
	// healthy is the part of requests that are done while nothing is wrong.
	healthy = 0.95
)

// periodTotals is what happened in one period, for each second of it.
type periodTotals struct {
	// rates is the requests that arrived, by route.
	rates         []float64
	done, seconds float64
	// work is the CPU of methods, and overhead that of all else, in remote calls.
	work, overhead float64
	// steady is set if about as many requests came in the period before.
	steady bool
}

// Close ends a period of the given length, which should be about Period.
func (p *Profile) Close(seconds float64) {
	const steady = 0.2
	totals := periodTotals{rates: make([]float64, len(p.routes)), seconds: seconds}
	for r := range p.routes {
		p.closeRoute(r, &totals, seconds)
	}
	before := floats.Sum(p.last.rates)
	totals.steady = math.Abs(floats.Sum(totals.rates)-before) < steady*before
	p.last = totals
	p.mixes.add(totals.rates, seconds)
	p.mixes.noteBurst(p.Failing() > 0 && p.InBurst(), p.Latest(), seconds)
}

func (p *Profile) closeRoute(r int, totals *periodTotals, seconds float64) {
	route := &p.routes[r]
	fresh := route.fresh
	ran := fresh.arrived - fresh.refused
	// Requests that end early leave calls unmade, so a period with many of them
	// counts for little beside one without.
	weight, decay := 1.0, 1.0
	if ran > 0 {
		weight = max(math.Pow(fresh.done/ran, 4), 0.01)
		decay = 1 - weight*(1-graphDecay)
	}
	route.requests, route.done = route.requests*decay+weight*ran, route.done*decay+weight*fresh.done
	route.recent.requests = route.recent.requests*recentDecay + fresh.arrived
	route.recent.hops = route.recent.hops*recentDecay + fresh.hops
	route.recent.remote *= recentDecay

	if fresh.arrived > 0 {
		route.keyed = fresh.keyed / fresh.arrived
	}

	work := ran * route.handler.mean()
	overhead := fresh.arrived*layout.Gateway + fresh.keyed*layout.Ledger + fresh.hops*layout.Hop +
		max(0, ran-fresh.hops)*layout.LocalEntry + ran*route.handler.operations()*layout.Operation
	for _, key := range route.sortedEdges() {
		c := route.edges[key]
		c.Calls = c.Calls*decay + weight*c.fresh.calls
		c.Overlapped = c.Overlapped*decay + weight*c.fresh.overlapped
		c.Bytes = c.Bytes*decay + weight*c.fresh.bytes
		c.recentCalls = c.recentCalls*recentDecay + c.fresh.calls
		c.recentRemote = c.recentRemote*recentDecay + c.fresh.remote
		route.recent.remote += c.fresh.remote
		work += c.fresh.calls * p.methods[key.To].mean()
		overhead += c.fresh.remote * (1 + layout.PerByte*c.fresh.bytes/max(c.fresh.calls, 1))
		overhead += c.fresh.calls * p.methods[key.To].operations() * layout.Operation
		c.fresh = edgeCounts{}.fresh
	}
	route.fresh = routeCounts{}.fresh
	totals.rates[r] = fresh.arrived / seconds
	totals.done += fresh.done / seconds
	totals.work += work / seconds
	totals.overhead += overhead / seconds
}

// Failing returns the part of the last period's requests that were not done, or
// zero if they were few.
func (p *Profile) Failing() float64 {
	if arrived := floats.Sum(p.last.rates); p.last.done < healthy*arrived {
		return 1 - p.last.done/arrived
	}
	return 0
}

// Arriving returns the requests a second that arrived in the last period, whether or not they were served.
func (p *Profile) Arriving() float64 { return floats.Sum(p.last.rates) }

// Demand returns the cores that the last period's requests took, going by their counts. It leaves out all other work, such as opening modules.
func (p *Profile) Demand() float64 { return (p.last.work + p.last.overhead*p.costs.call) / 1e6 }

// uncensored estimates the calls that a run would make if no request of the route
// ended early. That is at least those seen, and at most those seen for each request
// that was done. Most calls are made a whole number of times, so it is not taken
// past the next whole number.
func (r *routeCounts) uncensored(times float64) float64 {
	if r.done >= healthy*r.requests {
		return times
	}
	return max(times, min(math.Ceil(times-0.05), times*r.requests/max(r.done, 1e-9)))
}
