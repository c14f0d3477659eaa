package layout

import "slices"

const (
	// FineRounds of Balance give weights that are good to about 1%.
	FineRounds = 120
	// A kind's CPU has the price evenPrice for each unit of busyness, which settles
	// ties, and busyPrice more for each unit above shedAbove, which buys relief with
	// remote calls.
	evenPrice = 0.02
	busyPrice = 8
	shedAbove = 1.14
	// overshoot is how far one round may raise the peak.
	overshoot = 0.02
)

// Use tells the model what part of the fleet's CPU is in use. A small fleet keeps its
// slack only as far as that leaves the busiest kind without a queue.
func (m *Model) Use(part float64) {
	const queueless = 0.75
	m.slack = min(max(0, queueless/part-shedAbove), m.Rules.Slack())
}

// Balance returns the routing for l that costs least while it keeps every kind
// near the mean CPU. It is the Frank-Wolfe method: each round routes everything
// by the prices that the rounds so far imply, and is averaged in.
func (m *Model) Balance(l Layout, rounds int) *Flows {
	m.Cost(l)
	m.Spread()
	var mean Flows
	for i, table := range m.Flows.tables() {
		*mean.tables()[i] = slices.Clone(*table)
	}
	var ratios, next []float64
	prices := make([]float64, len(l))
	for round := range rounds {
		ratios, _ = m.Busyness(&mean, m.share, ratios)
		peak := shedAbove + m.slack
		for k, ratio := range ratios {
			prices[k] = evenPrice*ratio + busyPrice*max(0, ratio-shedAbove-m.slack)
			peak = max(peak, ratio)
		}
		m.solve(prices)
		m.spread(prices)
		// A sliver of a large kind's traffic can swamp a small one, so a step is cut
		// short where it would make a new peak.
		step := 2 / float64(round+4)
		next, _ = m.Busyness(&m.Flows, m.share, next)
		for k := range next {
			if next[k] > peak+overshoot {
				step = min(step, (peak+overshoot-ratios[k])/(next[k]-ratios[k]))
			}
		}
		for i, table := range m.Flows.tables() {
			into := *mean.tables()[i]
			for j, value := range *table {
				into[j] += step * (value - into[j])
			}
		}
	}
	return &mean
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

func (f *Flows) tables() [6]*[]float64 {
	return [...]*[]float64{&f.Runs, &f.Arrivals, &f.Stays, &f.Load, &f.Remote, &f.Hops}
}

// EachSent calls visit with the messages that the machines of one kind send, for each request
// of the fleet, to a node in some kind, under the flows that Balance just returned. It
// counts requests that stay on their machine, and leaves out what goes by its key.
func (m *Model) EachSent(f *Flows, from int, visit func(node, kind int, messages float64)) {
	kinds := len(m.layout)
	send := func(node int, messages float64) {
		if messages == 0 || m.nodes[node].keyed {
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
		requests, stays := m.share[r]*float64(m.layout[from].Count)/m.machines, f.Stays[r*kinds+from]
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
