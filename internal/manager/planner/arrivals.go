package planner

import (
	"slices"

	"github.com/placewell/placewell/internal/base/floats"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/manager/planner/layout"
	"github.com/placewell/placewell/internal/manager/planner/profile"
)

// noteRequests takes in what a machine's gateway received in a report of that many seconds.
func (p *Planner) noteRequests(m *machine, routes []control.RouteTraffic, seconds float64) {
	if m.requests == nil {
		m.requests = make([]profile.Mean, len(p.program.Routes))
	}
	rates := make([]float64, len(m.requests))
	for _, traffic := range routes {
		if traffic.Route >= 0 && traffic.Route < len(rates) {
			rates[traffic.Route] += float64(traffic.Requests) / seconds
		}
	}
	for route, rate := range rates {
		m.requests[route].Add(rate, seconds)
	}
}

// arrivals returns, for each route that a load balancer clearly sends to some gateways more than
// to others, the part of its requests that comes to each kind of the serving layout.
func (p *Planner) arrivals(serving layout.Layout) [][]float64 {
	// By chance, enough requests over a dozen kinds differ from an even spread by under half of uneven.
	const uneven, enough = 0.15, 400
	byRoute, even := make([][]float64, len(p.program.Routes)), make([]float64, len(serving))
	for route := range byRoute {
		byRoute[route] = make([]float64, len(serving))
	}
	requests := make([]float64, len(byRoute))
	for _, m := range p.working {
		if kind := servingKind(serving, m); kind >= 0 && p.reporting(m) {
			even[kind] += 1 / float64(len(p.working))
			for route, mean := range m.requests {
				byRoute[route][kind] += mean.Value
				requests[route] += mean.Sum()
			}
		}
	}
	// A kind that has not reported would seem to get nothing.
	const most = 0.9
	for route, parts := range byRoute {
		total := floats.Sum(parts)
		for k := 0; total > 0 && k < len(parts); k++ {
			parts[k] /= total
		}
		if requests[route] < enough || floats.Sum(even) < most || profile.Distance(parts, even) < uneven {
			byRoute[route] = nil
		}
	}
	return byRoute
}

// intake returns a serving kind's control.Shape.Intake.
func (p *Planner) intake(home int) []float32 {
	r := &p.routing
	byRoute := make([]float32, len(r.traffic.Entries))
	for route, entry := range r.traffic.Entries {
		each := make([]float64, len(r.serving))
		for k, kind := range r.serving {
			each[k] = r.flows.Runs[entry*len(r.serving)+k] / float64(kind.Count)
		}
		if most := slices.Max(each); most > 0 {
			byRoute[route] = float32(each[home] / most)
		}
	}
	return byRoute
}

func intakeAlike(a, b float32) bool {
	const noticeableIntake = 0.1
	return max(a-b, b-a) < noticeableIntake
}
