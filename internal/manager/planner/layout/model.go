package layout

import (
	"math"
	"slices"
)

// tie is the difference below which two costs are equal.
const tie = 1e-9

// Model works out what layouts cost under one Traffic. All of its figures are in
// remote calls for each request. It reuses its buffers, so one goroutine uses it.
//
// Cost runs from callees up to callers and finds the best target for every remote
// call. Spread then runs down again and follows the requests along those choices.
type Model struct {
	Rules   *Rules
	Traffic *Traffic
	// Allowance is the busyness that costs nothing. It starts as Balanced.
	Allowance float64
	// Received, if set, gives for each route the part of its requests that each kind's gateways
	// get, or nil if all gateways get as many. It holds for one layout only.
	Received [][]float64
	// Flows is filled in by Spread.
	Flows Flows

	nodes           []modelNode
	share, hop      []float64 // by route: its share of CPU; what a hop adds to its cost
	gateway         []float64 // by route: a request's CPU there
	machines, slack float64
	use             float64 // the part of the fleet's CPU
	tight           bool

	layout   Layout
	cores    []float64 // by kind: its Power
	prices   []float64 // by kind, or nil: what solve charged for CPU
	ratios   []float64 // by kind: a buffer for busyness
	holders  [][]int   // by module: the kinds that run it
	replicas []int     // by module
	held     []bool    // by module and kind
	cost     []float64 // by node and kind: of a run there, with all below it
	reach    []float64 // by node: of a run that came from another process
}

type modelNode struct {
	route, module int
	cpu           float64
	keyed         bool
	// even is set if remote calls cannot be steered to one kind.
	even bool
	// among is the module whose kinds can take its runs. It is not its own if it runs at the owners of its KeyModule.
	among int
	edges []modelEdge
}

type modelEdge struct {
	to, module  int
	times       float64
	cpu, cost   float64 // of one remote call: its CPU, and its weight in the total
	atOwner     float64 // the part of the caller's runs that are at the owner of the key
	keyed, away bool    // away: never local, because one end is isolated
}

// NewModel prepares to evaluate layouts.
func NewModel(rules *Rules, traffic *Traffic) *Model {
	m := &Model{
		Rules: rules, Traffic: traffic, Allowance: Balanced,
		machines: float64(rules.Machines()),
		nodes:    make([]modelNode, len(traffic.Nodes)),
		reach:    make([]float64, len(traffic.Nodes)),
		holders:  make([][]int, len(rules.Modules)),
		replicas: make([]int, len(rules.Modules)),
	}
	m.tight, m.slack = rules.Tight(), rules.Slack()
	share, time := traffic.RouteWeights()
	m.share, m.hop, m.gateway = share, make([]float64, len(share)), make([]float64, len(share))
	for r := range share {
		var keyed float64
		if traffic.Keyed != nil {
			keyed = traffic.Keyed[r]
		}
		// An entry on the same machine takes CPU, but no round trip.
		m.hop[r] = share[r]*(Hop-LocalEntry) + time[r]*Hop*(1-hiddenHop*keyed)
		m.gateway[r] = Gateway + keyed*Ledger
	}
	for i, node := range traffic.Nodes {
		isolated := rules.Modules[node.Module].Isolated
		n := modelNode{
			route: node.Route, module: node.Module, cpu: node.CPU/traffic.Call + node.Operations*Operation,
			keyed: node.Keyed, even: node.Keyed || isolated, among: node.Module,
		}
		for _, edge := range node.Edges {
			to := traffic.Nodes[edge.To]
			cpu := 1 + edge.Bytes*PerByte
			n.edges = append(n.edges, modelEdge{
				to: edge.To, module: to.Module, times: edge.Times, keyed: to.Keyed,
				cpu: cpu, cost: cpu * (share[node.Route] + time[node.Route]*edge.Serial),
				away: to.Module != node.Module && (isolated || rules.Modules[to.Module].Isolated),
			})
		}
		m.nodes[i] = n
	}
	return m
}

// Fork returns a model like m, for another goroutine.
func (m *Model) Fork() *Model {
	fork := NewModel(m.Rules, m.Traffic)
	fork.Allowance, fork.Received, fork.use = m.Allowance, m.Received, m.use
	return fork
}

// Cost returns what l's remote calls and gateway hops cost when every call goes
// to its cheapest target. Every module must be in l.
func (m *Model) Cost(l Layout) float64 {
	m.index(l)
	return m.solve(nil)
}

func (m *Model) index(l Layout) {
	m.layout = l
	m.held = zeroed(m.held, len(m.holders)*len(l))
	m.cores = zeroed(m.cores, len(l))
	clear(m.replicas)
	for module := range m.holders {
		m.holders[module] = m.holders[module][:0]
	}
	for k := range l {
		kind := &l[k]
		m.cores[k] = m.Rules.Power(kind)
		for module := range kind.Modules.All() {
			m.holders[module] = append(m.holders[module], k)
			m.replicas[module] += kind.Count
			m.held[module*len(l)+k] = true
		}
	}
	if size := len(m.nodes) * len(l); len(m.cost) < size {
		m.cost = make([]float64, size)
	}
	for _, entry := range m.Traffic.Entries {
		if owners := m.Traffic.Nodes[entry].KeyModule; owners != nil {
			m.aim(&m.nodes[entry], *owners)
		}
	}
}

// aim decides, as a router does, whether a handler runs at the owners of another module's keys.
func (m *Model) aim(n *modelNode, owners int) {
	isolated := m.Rules.Modules[n.module].Isolated
	lacks := func(k int) bool { return !m.held[n.module*len(m.layout)+k] }
	n.keyed = !isolated && !m.Rules.Modules[owners].Isolated && m.replicas[owners] > 0 && !slices.ContainsFunc(m.holders[owners], lacks)
	n.even, n.among = n.keyed || isolated, n.module
	if n.keyed {
		n.among = owners
	}
	for j := range n.edges {
		if n.edges[j].atOwner = 0; n.keyed && n.edges[j].module == owners {
			n.edges[j].atOwner = 1 - busyKeys(m.replicas[owners])
		}
	}
}

// busyKeys returns the part of a route's requests that routers spread over that many owners, since
// their keys are too busy for one. It assumes Zipf's law, by which each doubling of the owners adds as many.
func busyKeys(owners int) float64 { return 0.04 * math.Log(float64(owners)) }

// solve fills in cost and reach. prices, if given, charges for each kind's CPU.
func (m *Model) solve(prices []float64) (total float64) {
	kinds := len(m.layout)
	m.prices = prices
	for i := len(m.nodes) - 1; i >= 0; i-- {
		n := &m.nodes[i]
		best, mean := math.Inf(1), 0.0
		for _, k := range m.holders[n.among] {
			var price, cost float64
			if prices != nil {
				price = prices[k] * m.share[n.route]
				cost = price * n.cpu
			}
			for j := range n.edges {
				e := &n.edges[j]
				local := m.localPart(e, k)
				if local > 0 {
					cost += e.times * local * m.cost[e.to*kinds+k]
				}
				if local < 1 {
					cost += e.times * (1 - local) * (e.cost + m.reach[e.to] + price*e.cpu/2)
				}
			}
			m.cost[i*kinds+k] = cost
			if cost += price / 2; cost < best {
				best = cost
			}
			mean += cost * float64(m.layout[k].Count)
		}
		switch {
		case m.replicas[n.module] == 0:
			best = 0
		case n.even:
			best = mean / float64(m.replicas[n.among])
		}
		m.reach[i] = best
	}
	for r, i := range m.Traffic.Entries {
		for k := range m.layout {
			cost := m.leaving(r, k)
			if local := m.entryPart(r, k); local > 0 {
				cost += local * (m.cost[i*kinds+k] - cost)
			}
			total += cost * m.received(r, k)
		}
	}
	return total
}

// localPart returns the part of an edge's calls that stay in a process of kind k.
func (m *Model) localPart(e *modelEdge, k int) float64 {
	switch {
	case e.away || !m.held[e.module*len(m.layout)+k]:
		return 0
	case e.atOwner > 0:
		return max(e.atOwner*min(1/e.times, 1), 1/float64(m.replicas[e.module])) // further calls are taken to have other keys
	case e.keyed:
		return 1 / float64(m.replicas[e.module])
	}
	return 1
}

// entryPart returns the part of a route's requests that stay on the machine
// whose gateway received them, for a machine of kind k.
func (m *Model) entryPart(route, k int) float64 {
	i := m.Traffic.Entries[route]
	n, kinds := &m.nodes[i], len(m.layout)
	switch {
	case !m.held[n.among*kinds+k]:
		return 0
	case n.keyed:
		return 1 / float64(m.replicas[n.among])
	case m.cost[i*kinds+k] <= m.leaving(route, k)+tie:
		return 1
	}
	return 0
}

// received returns the part of a route's requests that come to the gateways of kind k.
func (m *Model) received(route, k int) float64 {
	if m.Received != nil && m.Received[route] != nil {
		return m.Received[route][k]
	}
	return float64(m.layout[k].Count) / m.machines
}

// leaving returns the cost of a request that a gateway of kind k sends to another machine.
func (m *Model) leaving(route, k int) float64 {
	cost := m.hop[route] + m.reach[m.Traffic.Entries[route]]
	if m.prices != nil {
		cost += m.prices[k] * m.share[route] * (Hop/2 - LocalEntry)
	}
	return cost
}

// zeroed returns a slice of n zeros, in s's memory if that is enough.
func zeroed[T any](s []T, n int) []T {
	if cap(s) < n {
		return make([]T, n)
	}
	clear(s[:n])
	return s[:n]
}
