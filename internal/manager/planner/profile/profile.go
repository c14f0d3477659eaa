// Package profile turns reports into the traffic that placement plans for: each
// route's call graph, the mixes of routes that have lasted, and CPU costs that
// agree with what the machines measured.
package profile

import (
	"cmp"
	"maps"
	"slices"

	"github.com/placewell/placewell/internal/cluster/control"
)

// maxEdges bounds the memory that reports can take.
const maxEdges = 100_000

// Profile is what is known of one version's traffic.
type Profile struct {
	program *control.Program
	routes  []routeCounts
	methods []cpuSample
	edges   int
	mixes   mixHistory
	costs   calibration
	last    periodTotals
}

// routeCounts holds sums that decay, and those of the open period as fresh.
type routeCounts struct {
	// requests counts those that a gateway sent on, and done those that ran to the end.
	requests, done float64
	// keyed is the part of the requests that have an idempotency key.
	keyed   float64
	fresh   struct{ arrived, refused, done, hops, keyed float64 }
	handler cpuSample
	edges   map[edgeKey]*edgeCounts
	// recent decays faster, for figures that should follow a move.
	recent struct{ requests, hops, remote float64 }
}

type edgeKey struct{ From, To int }

type edgeCounts struct {
	Calls, Overlapped, Bytes  float64
	recentCalls, recentRemote float64
	fresh                     struct{ calls, overlapped, bytes, remote float64 }
}

type cpuSample struct{ Runs, Micros, Operations float64 }

// operations returns a run's mean operations on tables.
func (s cpuSample) operations() float64 { return s.Operations / max(s.Runs, 1e-9) }

func (s cpuSample) mean() float64 { return s.Micros / max(s.Runs, 1e-9) }

// New returns an empty Profile.
func New(program *control.Program) *Profile {
	p := &Profile{program: program, routes: make([]routeCounts, len(program.Routes)), methods: make([]cpuSample, len(program.Methods))}
	for r := range p.routes {
		p.routes[r].edges = map[edgeKey]*edgeCounts{}
	}
	p.costs = newCalibration(len(program.Modules))
	return p
}

// Add counts a report's profile. It ignores work outside any request, and indexes
// that the program does not have.
func (p *Profile) Add(report control.Profile) {
	for _, traffic := range report.Routes {
		if within(p.routes, traffic.Route) {
			fresh := &p.routes[traffic.Route].fresh
			refused := min(traffic.Outcomes["refused"], traffic.Requests)
			broken := min(traffic.Outcomes["failed"]+traffic.Outcomes["unknown"], traffic.Requests-refused)
			fresh.arrived += float64(traffic.Requests)
			fresh.refused += float64(refused)
			fresh.done += float64(traffic.Requests - refused - broken)
			fresh.hops += float64(traffic.Hops)
			fresh.keyed += float64(min(traffic.Keyed, traffic.Requests))
		}
	}
	for _, edge := range report.Edges {
		if counts := p.edge(edge.Route, edgeKey{edge.From, edge.To}); counts != nil {
			counts.fresh.calls += float64(edge.Calls)
			counts.fresh.overlapped += float64(min(edge.Overlapped, edge.Calls))
			counts.fresh.bytes += float64(edge.Bytes)
			counts.fresh.remote += float64(edge.Remote)
		}
	}
	for _, cost := range report.Costs {
		if sample := p.sample(cost.Route, cost.Method); sample != nil && cost.Samples > 0 && cost.CPU >= 0 {
			sample.add(float64(cost.Samples), float64(cost.CPU.Nanoseconds())/1e3, float64(cost.Operations))
		}
	}
}

// sample returns what is known of the runs of a method or of a route's handler, or nil if there is no such.
func (p *Profile) sample(route, method int) *cpuSample {
	switch {
	case method == control.Handler && within(p.routes, route):
		return &p.routes[route].handler
	case within(p.methods, method):
		return &p.methods[method]
	}
	return nil
}

// add takes in more runs, and lets old ones fade beyond maxRuns.
func (s *cpuSample) add(runs, micros, operations float64) {
	const maxRuns = 2000
	*s = cpuSample{s.Runs + runs, s.Micros + micros, s.Operations + operations}
	if s.Runs > maxRuns {
		*s = cpuSample{maxRuns, s.mean() * maxRuns, s.operations() * maxRuns}
	}
}

// edge returns the counts of an edge, or nil if there can be no such edge.
func (p *Profile) edge(route int, key edgeKey) *edgeCounts {
	if !within(p.routes, route) || !within(p.methods, key.To) || key.From != control.Handler && !within(p.methods, key.From) {
		return nil
	}
	counts := p.routes[route].edges[key]
	if counts == nil && p.edges < maxEdges {
		counts = &edgeCounts{}
		p.routes[route].edges[key] = counts
		p.edges++
	}
	return counts
}

func within[T any](s []T, i int) bool { return i >= 0 && i < len(s) }

// RouteFigures is a route's recent traffic. Remote and Hops are for one request.
type RouteFigures struct{ PerSecond, Remote, Hops float64 }

// Route returns the recent traffic of a route.
func (p *Profile) Route(r int) RouteFigures {
	recent := p.routes[r].recent
	if recent.requests < 0.01 || p.mixes.rates == nil {
		return RouteFigures{}
	}
	return RouteFigures{p.mixes.rates[r], recent.remote / recent.requests, recent.hops / recent.requests}
}

// Link is the recent calls a second from one module to another.
type Link struct {
	From, To      int
	Calls, Remote float64
}

// Links returns the traffic between modules, most remote calls first.
func (p *Profile) Links() []Link {
	sums := map[edgeKey]Link{}
	for r := range p.routes {
		route := &p.routes[r]
		rate := p.Route(r).PerSecond
		if rate == 0 {
			continue
		}
		for _, key := range route.sortedEdges() {
			pair := edgeKey{p.moduleOf(r, key.From), p.moduleOf(r, key.To)}
			scale, sum := rate/route.recent.requests, sums[pair]
			sums[pair] = Link{
				pair.From, pair.To,
				sum.Calls + scale*route.edges[key].recentCalls, sum.Remote + scale*route.edges[key].recentRemote,
			}
		}
	}
	return slices.SortedFunc(maps.Values(sums), func(a, b Link) int {
		return cmp.Or(cmp.Compare(b.Remote, a.Remote), cmp.Compare(b.Calls, a.Calls), a.From-b.From, a.To-b.To)
	})
}

func (r *routeCounts) sortedEdges() []edgeKey {
	return slices.SortedFunc(maps.Keys(r.edges), func(a, b edgeKey) int { return cmp.Or(a.From-b.From, a.To-b.To) })
}

func (p *Profile) moduleOf(route, method int) int {
	if method == control.Handler {
		return p.program.Routes[route].Module
	}
	return p.program.Methods[method].Module
}
