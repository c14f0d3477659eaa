package layout

import (
	"math"
	"slices"

	"github.com/placewell/placewell/internal/base/floats"
)

const (
	// FineIterations of Balance give weights that are good to about 1%.
	FineIterations = 120
	// A kind's CPU has the price evenPrice for each unit of busyness, which settles ties, and
	// busyPrice more for each unit above shedAbove, which keeps room for a burst.
	evenPrice, busyPrice, shedAbove = 0.02, 10, 1.1
	// It also has queuePrice times the square of its queue, as an M/M/1 server would have it:
	// 0.3 when it is half busy, 2.7 at 75% and 24 at 90%. A remote call buys about half its own
	// CPU in relief, so an idle fleet spends no call on balance, and a full one many.
	queuePrice = 0.3
	// A fleet counts as at most full, and a kind's queue grows only in proportion beyond saturated.
	full, saturated = 0.87, 0.96
)

// Use tells the model what part of the fleet's CPU is in use. The more that is, the
// more calls Balance spends on keeping the kinds even.
func (m *Model) Use(part float64) { m.use = min(part, full) }

// price returns what Balance charges for the CPU of a kind with that busyness.
func (m *Model) price(ratio, use float64) float64 {
	busy := ratio * use
	queue := (min(busy, saturated) + max(0, busy-saturated)/(1-saturated)) / (1 - min(busy, saturated))
	return evenPrice*ratio + busyPrice*max(0, ratio-shedAbove-m.slack) + queuePrice*queue*queue
}

// Balance returns the routing for l that costs least, counting both its calls and the
// price of busy kinds. It is the block Frank-Wolfe method: each iteration routes everything
// by the present prices, and each route goes that way for as far as it gains.
func (m *Model) Balance(l Layout, iterations int) *Flows {
	m.Cost(l)
	m.Spread()
	return m.balance(m.use, iterations)
}

// Rebalance is Balance from earlier flows for the same nodes and kinds, which may be nil. Many
// routings are about as good. It stays near that one, and keeps its choices unless a change
// would be felt, so that noise neither swings the traffic nor sends new routes to the fleet.
func (m *Model) Rebalance(l Layout, earlier *Flows, iterations int) *Flows {
	const feltBusyness, feltCost = 0.05, 0.01
	if earlier == nil {
		return m.Balance(l, iterations)
	}
	m.Cost(l)
	m.spread(earlier)
	kept := m.Flows.clone()
	better := m.balance(m.use, iterations)
	before, cpu := m.Busyness(kept, m.share, nil)
	after, _ := m.Busyness(better, m.share, nil)
	noRelief := func(before, after float64) bool { return before-after < feltBusyness || before < 1 }
	if floats.Sum(kept.Cost)-floats.Sum(better.Cost) < feltCost*cpu && slices.Max(before)-slices.Max(after) < feltBusyness/2 &&
		slices.EqualFunc(before, after, noRelief) {
		return kept
	}
	return better
}

// balance goes on from the routing that Flows holds.
func (m *Model) balance(use float64, iterations int) *Flows {
	mean := m.Flows.clone()
	// Busyness stays relative to that routing, so that waste cannot flatter it.
	ratios, cpu := m.Busyness(mean, m.share, nil)
	kinds, power := len(m.layout), floats.Sum(m.cores)
	prices, change, steps := make([]float64, kinds), make([]float64, kinds), make([]float64, len(m.share))
	for iteration := 0; iteration < iterations && cpu > 0; iteration++ {
		for k, ratio := range ratios {
			prices[k] = m.price(ratio, use)
		}
		m.solve(prices)
		m.Spread()
		for r, share := range m.share {
			for k := range change {
				change[k] = share * (m.Flows.Load[r*kinds+k] - mean.Load[r*kinds+k]) * power / cpu / m.cores[k]
			}
			steps[r] = m.bestStep(ratios, change, use, (m.Flows.Cost[r]-mean.Cost[r])*power/cpu)
			for k := range ratios {
				ratios[k] += steps[r] * change[k]
			}
		}
		if slices.Max(steps) == 0 {
			break
		}
		m.blend(mean, steps)
	}
	return mean
}

// bestStep returns how much of a change in busyness pays, if all of it adds cost.
func (m *Model) bestStep(ratios, change []float64, use, cost float64) float64 {
	gains := func(step float64) bool {
		slope := cost
		for k, delta := range change {
			if delta != 0 {
				slope += m.price(ratios[k]+step*delta, use) * delta * m.cores[k]
			}
		}
		return slope < -tie
	}
	// A sliver of a large kind's traffic can swamp a small one, so steps are halved on a log scale.
	const least, halvings = 1e-6, 8
	low, high := least, 1.0
	if !gains(low) {
		return 0
	} else if gains(high) {
		return high
	}
	for range halvings {
		if middle := math.Sqrt(low * high); gains(middle) {
			low = middle
		} else {
			high = middle
		}
	}
	return low
}

// blend moves each route's part of mean a step toward the model's flows.
func (m *Model) blend(mean *Flows, steps []float64) {
	for i, table := range m.Flows.tables() {
		into, rows := *mean.tables()[i], len(steps)
		if i < nodeTables {
			rows = len(m.nodes)
		}
		for row, width := 0, len(into)/rows; row < rows; row++ {
			route := row
			if i < nodeTables {
				route = m.nodes[row].route
			}
			for j := row * width; steps[route] > 0 && j < (row+1)*width; j++ {
				into[j] += steps[route] * ((*table)[j] - into[j])
			}
		}
	}
}

// Targets returns each kind's weight among the targets of remote calls to a node,
// under the flows that Balance just returned.
func (m *Model) Targets(f *Flows, node int) []float64 {
	kinds := len(m.layout)
	weights := slices.Clone(f.Arrivals[node*kinds : (node+1)*kinds])
	if slices.Max(weights) > 0 {
		return weights
	}
	// No such call is expected, but a process in the midst of a move may make one.
	holders := m.holders[m.nodes[node].module]
	if len(holders) > 0 {
		costs := m.cost[node*kinds:]
		cheapest := costs[holders[0]]
		for _, k := range holders {
			cheapest = min(cheapest, costs[k])
		}
		for _, k := range holders {
			if costs[k] <= cheapest+m.hop[m.nodes[node].route]/2 {
				weights[k] = m.cores[k]
			}
		}
	}
	return weights
}

func (f *Flows) clone() *Flows {
	clone := new(Flows)
	for i, table := range f.tables() {
		*clone.tables()[i] = slices.Clone(*table)
	}
	return clone
}

// The first nodeTables of the tables have a row for each node, and the rest for each route.
const nodeTables = 2

func (f *Flows) tables() [7]*[]float64 {
	return [...]*[]float64{&f.Runs, &f.Arrivals, &f.Stays, &f.Load, &f.Remote, &f.Hops, &f.Cost}
}

// EachSent calls visit with the messages that the machines of one kind send, for each request
// of the fleet, to a node in some kind, under the flows that Balance just returned. It
// counts requests that stay on their machine, and leaves out what goes by its key.
func (m *Model) EachSent(f *Flows, from int, visit func(node, kind int, messages float64)) {
	kinds := len(m.layout)
	send := func(node int, messages float64) {
		if n := &m.nodes[node]; messages == 0 || n.keyed && n.among == n.module { // busy keys of another module go to partners
			return
		}
		targets, total := m.Targets(f, node), 0.0
		for _, weight := range targets {
			total += weight
		}
		for k, weight := range targets {
			if weight > 0 {
				visit(node, k, messages*weight/total)
			}
		}
	}
	for r, i := range m.Traffic.Entries {
		requests, stays := m.share[r]*m.received(r, from), f.Stays[r*kinds+from]
		if send(i, requests*(1-stays)); stays > 0 {
			visit(i, from, requests*stays)
		}
	}
	for i := range m.nodes {
		n := &m.nodes[i]
		for j := range n.edges {
			e := &n.edges[j]
			send(e.to, m.share[n.route]*f.Runs[i*kinds+from]*e.times*(1-m.localPart(e, from)))
		}
	}
}
