package gateway

import (
	"time"

	"github.com/placewell/placewell/internal/cluster/control"
)

// Totals is the state of a gateway, and what it has counted since it started.
type Totals struct {
	// Admitting is the version that a request would be pinned to, or 0.
	Admitting control.Version
	LeaseLeft time.Duration
	InFlight  int64
	// Holds counts the requests that were admitted after a wait, and Held adds up the waits.
	Holds uint64
	Held  time.Duration
	// Routes is keyed by pattern. Under "" are the outcomes of the requests that
	// ended before they had a route.
	Routes map[string]RouteTotals
}

// RouteTotals counts a route's requests, over all versions.
type RouteTotals struct {
	// Outcomes has every outcome, even one that has not happened.
	Outcomes map[string]uint64
	Statuses control.Statuses
	Hops     uint64
	// Latency counts them by control.LatencyBucket, and Time adds them up.
	Latency [control.LatencyBuckets]uint64
	Time    time.Duration
}

// TurnedAway counts the requests that have been refused before they had a route, as all are without a lease.
func (g *Gateway) TurnedAway() uint64 { return g.unrouted[refused].Load() }

// Totals takes nothing away from TakeProfiles.
func (g *Gateway) Totals() Totals {
	var unrouted traffic
	for outcome := range g.unrouted {
		unrouted.outcomes[outcome] = g.unrouted[outcome].Load()
	}
	routes := map[string]traffic{"": unrouted}
	g.mu.Lock()
	now := g.config.Now()
	totals := Totals{LeaseLeft: max(0, g.rights.Load().Until.Sub(now)), InFlight: g.requests.Load(), Holds: g.holds, Held: g.held}
	totals.Admitting, _, _ = g.rights.Load().Admit(now)
	for _, v := range g.versions {
		for _, e := range v.entries {
			routes[e.Pattern] = *e.total
		}
	}
	g.mu.Unlock()

	totals.Routes = map[string]RouteTotals{}
	for pattern, t := range routes {
		outcomes := map[string]uint64{}
		for outcome, name := range outcomeNames {
			outcomes[name] = t.outcomes[outcome]
		}
		totals.Routes[pattern] = RouteTotals{Outcomes: outcomes, Statuses: t.statuses, Hops: t.hops, Latency: t.latency, Time: t.time}
	}
	return totals
}
