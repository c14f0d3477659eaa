package layout

import "github.com/placewell/placewell/internal/base/floats"

// Flows says where the work of one request of each route goes. Its tables have a
// column for each kind of the layout.
type Flows struct {
	// Runs and Arrivals have a row for each node: all its runs, and those that
	// came from another process or, for a handler, another machine.
	Runs, Arrivals []float64
	// Stays has a row for each route: the part of a gateway's requests that enter
	// on its own machine.
	Stays []float64
	// Load has a row for each route: the CPU of all the kind's machines together.
	Load []float64
	// Remote, Hops and their Cost are by route.
	Remote, Hops, Cost []float64

	inbound, inboundCPU []float64 // by node
}

// Spread follows the requests through the layout last given to Cost.
func (m *Model) Spread() { m.spread(nil) }

// spread makes the choices that earlier flows made, if there are any, and else the cheapest.
func (m *Model) spread(earlier *Flows) {
	f, kinds, routes := &m.Flows, len(m.layout), len(m.Traffic.Entries)
	f.Runs, f.Arrivals = zeroed(f.Runs, len(m.nodes)*kinds), zeroed(f.Arrivals, len(m.nodes)*kinds)
	f.Stays, f.Load = zeroed(f.Stays, routes*kinds), zeroed(f.Load, routes*kinds)
	f.Remote, f.Hops, f.Cost = zeroed(f.Remote, routes), zeroed(f.Hops, routes), zeroed(f.Cost, routes)
	f.inbound, f.inboundCPU = zeroed(f.inbound, len(m.nodes)), zeroed(f.inboundCPU, len(m.nodes))

	for r, i := range m.Traffic.Entries {
		for k := range m.layout {
			requests, stays := m.received(r, k), m.entryPart(r, k)
			if earlier != nil {
				stays = earlier.Stays[r*kinds+k]
			}
			f.Stays[r*kinds+k] = stays
			f.Runs[i*kinds+k] = requests * stays
			f.Load[r*kinds+k] = requests * (m.gateway[r] + stays*LocalEntry + (1-stays)*Hop/2)
			f.Hops[r] += requests * (1 - stays)
		}
		f.inbound[i], f.inboundCPU[i] = f.Hops[r], f.Hops[r]*Hop/2
		f.Cost[r] = f.Hops[r] * m.hop[r]
	}
	for i := range m.nodes {
		n := &m.nodes[i]
		if f.inbound[i] > 0 {
			m.land(i, earlier)
		}
		for _, k := range m.holders[n.module] {
			runs := f.Runs[i*kinds+k]
			if runs == 0 {
				continue
			}
			load := runs * n.cpu
			for j := range n.edges {
				e := &n.edges[j]
				calls, local := runs*e.times, m.localPart(e, k)
				f.Runs[e.to*kinds+k] += calls * local
				if remote := calls * (1 - local); remote > 0 {
					f.inbound[e.to] += remote
					f.inboundCPU[e.to] += remote * e.cpu / 2
					f.Remote[n.route] += remote
					f.Cost[n.route] += remote * e.cost
					load += remote * e.cpu / 2
				}
			}
			f.Load[n.route*kinds+k] += load
		}
	}
}

// land shares the remote calls to node i as earlier flows did, or among its cheapest kinds.
func (m *Model) land(i int, earlier *Flows) {
	f, n, kinds := &m.Flows, &m.nodes[i], len(m.layout)
	appeal := func(k int) float64 { return m.appeal(i, k) }
	if earlier != nil && floats.Sum(earlier.Arrivals[i*kinds:(i+1)*kinds]) > tie {
		appeal = func(k int) float64 { return earlier.Arrivals[i*kinds+k] }
	}
	var total float64
	for _, k := range m.holders[n.among] {
		total += appeal(k)
	}
	for _, k := range m.holders[n.among] {
		part := appeal(k) / total
		f.Arrivals[i*kinds+k] = part * f.inbound[i]
		f.Runs[i*kinds+k] += part * f.inbound[i]
		f.Load[n.route*kinds+k] += part * f.inboundCPU[i]
	}
}

// appeal returns kind k's weight among the targets of remote calls to node i.
func (m *Model) appeal(i, k int) float64 {
	n := &m.nodes[i]
	if n.even {
		return float64(m.layout[k].Count)
	}
	cost := m.cost[i*len(m.layout)+k]
	if m.prices != nil {
		cost += m.prices[k] * m.share[n.route] / 2
	}
	if cost > m.reach[i]+tie {
		return 0
	}
	return m.cores[k]
}

// Busyness returns how each kind's CPU use compares with the fleet's mean under
// a mix, and the CPU of a request. It reuses into.
func (m *Model) Busyness(f *Flows, shares, into []float64) (ratios []float64, cpu float64) {
	kinds := len(m.layout)
	ratios = zeroed(into, kinds)
	var cores float64
	for k := range ratios {
		for r, share := range shares {
			ratios[k] += share * f.Load[r*kinds+k]
		}
		cpu += ratios[k]
		cores += m.cores[k]
	}
	for k := range ratios {
		if cpu > 0 {
			ratios[k] *= cores / cpu / m.cores[k]
		}
	}
	return ratios, cpu
}

// Shares returns each route's share of requests, over all the mixes.
func (m *Model) Shares() []float64 { return m.share }

// EachRemote calls visit for every edge that leaves a kind, after Spread, with
// the callee's node and what the edge adds to the cost. A hop is such an edge.
func (m *Model) EachRemote(visit func(kind, to int, cost float64)) {
	kinds := len(m.layout)
	for r, i := range m.Traffic.Entries {
		for k := range m.layout {
			if leaves := 1 - m.Flows.Stays[r*kinds+k]; leaves > 0 {
				visit(k, i, leaves*m.hop[r]*m.received(r, k))
			}
		}
	}
	for i := range m.nodes {
		n := &m.nodes[i]
		for _, k := range m.holders[n.module] {
			runs := m.Flows.Runs[i*kinds+k]
			for j := 0; runs > 0 && j < len(n.edges); j++ {
				if e := &n.edges[j]; !e.away && !m.held[e.module*kinds+k] {
					visit(k, e.to, runs*e.times*e.cost)
				}
			}
		}
	}
}
