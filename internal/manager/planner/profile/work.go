package profile

import (
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/manager/planner/layout"
)

// Work returns the microseconds that a mean machine would take for all that one machine
// counted in a report: its requests, its runs, and its own end of each message.
func (p *Profile) Work(report control.Profile) float64 {
	var micros, calls float64
	run := func(route, method int, times uint64) {
		if sample := p.sample(route, method); sample != nil {
			micros += float64(times) * p.runCPU(route, method)
			calls += float64(times) * sample.operations() * layout.Operation
		}
	}
	for _, traffic := range report.Routes {
		// A request that stays is also counted as it enters its process.
		stayed := float64(traffic.Requests - min(traffic.Hops, traffic.Requests))
		calls += float64(traffic.Requests)*layout.Gateway + float64(traffic.Keyed)*layout.Ledger +
			float64(traffic.Hops)*layout.Hop/2 + stayed*(layout.LocalEntry-layout.Hop/2)
	}
	for _, edge := range report.Edges {
		run(edge.Route, edge.To, edge.Calls-min(edge.Remote, edge.Calls))
		calls += float64(edge.Remote) * (1 + layout.PerByte*float64(edge.Bytes)/max(float64(edge.Calls), 1)) / 2
	}
	for _, cost := range report.Costs {
		run(cost.Route, cost.Method, cost.Entered)
		calls += float64(cost.Entered) / 2
	}
	return micros + calls*p.costs.call
}
