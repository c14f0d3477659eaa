// Package traffic adds up the nodes' reports into each route's totals, and its
// recent rate, latency and outcomes, for an operator to read.
package traffic

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/manager/admin"
)

const (
	// period is half of the longest time that "recent" covers.
	period = 10 * time.Second
	// maxOutcomes bounds the kinds of outcome that are counted for a route.
	maxOutcomes = 16
	// NoRoute stands for a pattern in the counts of the requests that were refused before they had a route.
	NoRoute = ""
)

// Meter is safe for concurrent use. The zero value is ready.
type Meter struct {
	mu     sync.Mutex
	routes map[string]*route
	// The two periods of recent traffic began at these times.
	began, beganBefore time.Time
	stepEnds           time.Time
	// waiting is keyed by machine.
	waiting map[string]waiting
}

type route struct {
	total, latest, before, step counts
	points                      []Point
	times                       times
	// last is when requests were last reported.
	last time.Time
}

type counts struct {
	requests, failed, remote, hops uint64
	// earlier counts those of the requests that ended at an unknown time before their report.
	earlier  uint64
	outcomes map[string]uint64
	statuses control.Statuses
	latency  [control.LatencyBuckets]uint64
}

// Add counts a profile of a version that runs program.
func (m *Meter) Add(now time.Time, program *control.Program, profile control.Profile) {
	m.add(now, program, profile, false)
}

// Covers reports whether recent traffic goes back that far. It does not just after a time with no reports, as when the leader was paused.
func (m *Meter) Covers(now time.Time, elapsed time.Duration) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.roll(now)
	return elapsed <= max(now.Sub(m.beganBefore), 2*time.Second)
}

// AddEarlier is Add for a profile that covers an unknown or longer time. Its requests count in no rate.
func (m *Meter) AddEarlier(now time.Time, program *control.Program, profile control.Profile) {
	m.add(now, program, profile, true)
}

func (m *Meter) add(now time.Time, program *control.Program, profile control.Profile, earlier bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.roll(now)
	m.step(now)
	each := func(index int, count func(*counts)) {
		r := m.route(program, index)
		count(&r.total)
		count(&r.latest)
		count(&r.step)
	}
	for _, sample := range profile.Times {
		m.route(program, sample.Route).times.add(now, program, sample)
	}
	for _, t := range profile.Routes {
		m.route(program, t.Route).last = now
		failed := t.Requests - min(t.Outcomes["done"], t.Requests) + t.Done5xx
		each(t.Route, func(c *counts) {
			c.failed += failed
			c.add(t.Requests, t.Hops, t.Outcomes, t.Latency)
			c.statuses.Add(t.Statuses)
			if earlier {
				c.earlier += t.Requests
			}
		})
		if t.Outside != nil {
			m.route(program, t.Route).times.sums(now).outside.Add(*t.Outside)
		}
	}
	for _, edge := range profile.Edges {
		if edge.Remote > 0 && edge.Route != control.NoRoute {
			each(edge.Route, func(c *counts) { c.remote += edge.Remote })
		}
	}
}

// AddTurnedAway counts requests that a gateway refused before they had a route. Those of an
// outage of the managers arrive together when it ends, and are earlier as for AddEarlier.
func (m *Meter) AddTurnedAway(now time.Time, requests uint64, earlier bool) {
	if requests == 0 {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.roll(now)
	m.step(now)
	r := m.named(NoRoute)
	for _, c := range []*counts{&r.total, &r.latest, &r.step} {
		c.add(requests, 0, map[string]uint64{"refused": requests}, nil)
		c.failed += requests
		if earlier {
			c.earlier += requests
		}
	}
}

// route returns the counts of a program's route, or some that are not kept if it has no such route.
func (m *Meter) route(program *control.Program, index int) *route {
	if index < 0 || index >= len(program.Routes) {
		return &route{}
	}
	return m.named(program.Routes[index].Pattern)
}

func (m *Meter) named(pattern string) *route {
	if m.routes[pattern] == nil {
		m.routes[pattern] = &route{}
	}
	return m.routes[pattern]
}

// Keep forgets the routes that none of the programs has, and that have had no request for Memory.
func (m *Meter) Keep(now time.Time, programs []*control.Program) {
	m.mu.Lock()
	defer m.mu.Unlock()
	maps.DeleteFunc(m.routes, func(pattern string, r *route) bool {
		return pattern != NoRoute && now.Sub(r.last) > Memory && !slices.ContainsFunc(programs, func(p *control.Program) bool {
			return slices.ContainsFunc(p.Routes, func(r control.Route) bool { return r.Pattern == pattern })
		})
	})
}

// Routes describes the routes of program, and then the others that have had requests within Memory.
func (m *Meter) Routes(now time.Time, program *control.Program) []admin.Route {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.roll(now)
	var routes []admin.Route
	others := maps.Clone(m.routes)
	for _, declared := range program.Routes {
		routes = append(routes, m.describe(now, declared.Pattern))
		delete(others, declared.Pattern)
	}
	for _, pattern := range slices.Sorted(maps.Keys(others)) {
		if now.Sub(others[pattern].last) <= Memory {
			removed := m.describe(now, pattern)
			removed.Removed = true
			routes = append(routes, removed)
		}
	}
	m.addWaiting(now, routes)
	return routes
}

// TurnedAway describes the requests that were refused before they had a route.
func (m *Meter) TurnedAway(now time.Time) admin.Route {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.roll(now)
	return m.describe(now, NoRoute)
}

func (m *Meter) describe(now time.Time, pattern string) admin.Route {
	var r route
	if known := m.routes[pattern]; known != nil {
		r = *known
	}
	return admin.Route{
		Pattern: pattern, Requests: r.total.requests, RemoteCalls: r.total.remote,
		GatewayHops: r.total.hops, Outcomes: maps.Clone(r.total.outcomes), Statuses: r.total.statuses.ByClass(),
		Recent: r.recent(now.Sub(m.beganBefore)), Time: r.times.describe(),
	}
}

// roll starts a new period if the latest is over.
func (m *Meter) roll(now time.Time) {
	age := now.Sub(m.began)
	switch {
	case age < period:
		return
	case age < 2*period:
		m.beganBefore = m.began
	default:
		m.beganBefore = now
	}
	m.began = now
	if m.routes == nil {
		m.routes = map[string]*route{}
	}
	for _, r := range m.routes {
		r.before, r.latest = r.latest, counts{}
		if age >= 2*period {
			r.before = counts{}
		}
	}
}

func (r route) recent(over time.Duration) admin.Recent {
	var sum counts
	for _, c := range []counts{r.before, r.latest} {
		sum.add(c.requests, c.hops, c.outcomes, c.latency[:])
		sum.remote += c.remote
		sum.failed += c.failed
		sum.earlier += c.earlier
		sum.statuses.Add(c.statuses)
	}
	seconds := max(over, time.Second).Seconds()
	return admin.Recent{
		Seconds: seconds, PerSecond: float64(sum.requests-sum.earlier) / seconds, Failed: sum.failed,
		P50MS: sum.quantile(0.5), P99MS: sum.quantile(0.99),
		RemoteCalls: float64(sum.remote) / float64(max(sum.requests, 1)), Outcomes: sum.outcomes, Statuses: sum.statuses.ByClass(),
	}
}

func (c *counts) add(requests, hops uint64, outcomes map[string]uint64, latency []uint64) {
	c.requests += requests
	c.hops += hops
	if c.outcomes == nil {
		c.outcomes = map[string]uint64{}
	}
	for outcome, n := range outcomes {
		if _, known := c.outcomes[outcome]; known || len(c.outcomes) < maxOutcomes {
			c.outcomes[outcome] += n
		}
	}
	for bucket, n := range latency {
		c.latency[min(bucket, control.LatencyBuckets-1)] += n
	}
}

// quantile returns a latency in milliseconds, or 0 if nothing was counted.
func (c *counts) quantile(q float64) float64 {
	return control.LatencyQuantile(c.latency[:], q).Seconds() * 1000
}
