// Package overload keeps a gateway from starting more requests than the cluster
// can carry. It is pure: it is handed the time.
//
// There is one rule: a request starts if the queue that it would meet is short enough for its rank (window.go).
// The queue is measured by the requests that have ended, at any depth, so the rule holds whether the bottleneck is this machine,
// a module elsewhere or the store. A lower rank accepts a shorter queue, and so has given way before a higher one is limited at all.
// Rank comes from the route's Priority and from how much the caller has lately had (callers.go).
//
// The rest wait in their route's line, where nothing of them has run, and are refused if their turn does not come (line.go).
// If only the requests for one key meet a queue, they get a line of their own (hotspots.go). Where waiting would do
// more harm than refusing, the lines are kept short (gate.go).
//
// A line that limits nothing costs a request a few additions: no allocation, timer or reading of the clock.
package overload

import (
	"container/list"
	"time"

	"github.com/placewell/placewell/internal/base/clock"
)

// LongestWait outlasts a stall of two seconds, or the election of a store's leader.
const LongestWait = 3 * time.Second

// Priority is a route's, as in control.Route.
type Priority int

// The priorities, in the order in which they are shed.
const (
	Sheddable Priority = iota - 1
	Normal
	Critical
)

// Limiter guards one route. The zero value is ready, and limits nothing.
type Limiter struct {
	common   line
	hotspots hotspots
	reading  Reading
}

// Shut returns a limiter for the requests that a gateway cannot serve at all. It refuses each at once, unless the
// Gate has found that only a wait slows its clients. Their retries would then take the CPU that it needs to regain a lease.
func Shut() *Limiter { return &Limiter{common: line{shut: true}} }

// Reading is the queueing that requests have shown.
type Reading struct {
	// Requests counts those that have ended, and Queued adds up their time in queues beyond
	// the gateway, at any depth. That includes the network and the store, so it is never 0.
	Requests int
	Queued   time.Duration
	// Waiting is how many requests now wait for their turn, because a route is overloaded. It is at least 1 while any are being refused.
	Waiting int
}

// AddReading adds to sum what the limiter has seen since the last call.
func (l *Limiter) AddReading(sum *Reading) {
	sum.Requests += l.reading.Requests
	sum.Queued += l.reading.Queued
	l.reading = Reading{}
}

// URL is the part of a request by which hot spots are found. Query is not decoded.
type URL struct {
	Path, Query string
	// Details holds hashes of the request's other parts. It is needed only while the limiter WantsDetails.
	Details []uint64
}

// WantsDetails reports whether some requests have lately met a queue that others did not, or one key may be why they wait.
func (l *Limiter) WantsDetails(now clock.Time) bool {
	return now < l.hotspots.until || l.takesCensus(now)
}

// takesCensus is false on a machine that is short of CPU, where all requests meet the queue.
func (l *Limiter) takesCensus(now clock.Time) bool {
	c := &l.common
	return c.waiters > 0 && !c.gate.shared.lasts(now)
}

// WantsCaller reports whether the route may be limited, so that it matters who sent a request.
func (l *Limiter) WantsCaller(now clock.Time) bool {
	return l.common.watched(now) || l.WantsDetails(now)
}

// Ticket is one request's place in a Limiter. The gateway sets the exported fields before Enter.
type Ticket struct {
	URL      URL
	Priority Priority
	// Caller is a hash of who sent it, and Retries is how often it has been sent before. They are needed only while the limiter WantsCaller.
	Caller  uint64
	Retries int
	// Aborted says that its transaction was, as after the longest wait for a lock. It is set before Observe.
	Aborted bool

	line             *line
	rank             rank
	arrived, started clock.Time
	counted          clock.Time // by the shared limit
	rate             float64    // of its line when it began, unless that was shedding
	ahead            float64    // in flight when it began, itself included; 0 unless it is in flight

	// While it waits.
	place   *list.Element
	expires clock.Time
	over    func()
}

// InFlight reports whether the request has been admitted, and has not left.
func (t *Ticket) InFlight() bool { return t.ahead > 0 }

// impatient reports whether it has waited so long that only a measured queue may keep it waiting.
func (t *Ticket) impatient(now clock.Time) bool {
	return now.Sub(t.arrived) >= t.expires.Sub(t.arrived)/2
}

// Enter reports whether a request may start now. If not, it must Wait. Gate is its gateway's.
func (l *Limiter) Enter(now clock.Time, t *Ticket, gate *Gate) bool {
	if t.arrived, t.line = now, l.hotspots.find(now, t.URL); t.line == nil {
		t.line = &l.common
	}
	t.line.gate, t.line.priority = gate, min(max(t.Priority, Sheddable), Critical)
	return t.line.enter(now, t)
}

// Wait puts in line a request that could not Enter, for at most patience. It reports false if the request must be refused
// now. Otherwise a later call of any method ends the wait, and calls over. The request is then either in flight, or must be refused.
func (l *Limiter) Wait(now clock.Time, t *Ticket, patience time.Duration, over func()) bool {
	t.expires, t.over = now.Add(min(patience, LongestWait)), over
	if t.line == &l.common && t.rank <= ordinary && l.takesCensus(now) && l.hotspots.census.favours(t.URL) {
		t.rank = unlike
	}
	return t.line.join(now, t)
}

// Observe learns from a request in flight, whose work has ended after it spent
// queued in queues. Timeout is its route's.
func (l *Limiter) Observe(now clock.Time, t *Ticket, queued, timeout time.Duration) {
	l.reading.Requests++
	l.reading.Queued += queued
	t.line.observe(now, t, queued, timeout)
	if t.line != &l.common {
		return
	}
	v := visit{t.URL, t.started, queued, t.Aborted}
	if l.hotspots.observe(now, v, timeout, &l.common.window); l.takesCensus(now) && l.hotspots.find(now, t.URL) == nil {
		l.hotspots.takeCensus(now, v, &l.common)
	}
}

// Abandoned counts a request whose client has left. Queued is how long its reply said that it had queued.
func (l *Limiter) Abandoned(now clock.Time, t *Ticket, queued time.Duration) {
	t.line.abandoned(now, t, queued)
}

// Leave gives up whatever place a request has, in flight or in line.
func (l *Limiter) Leave(now clock.Time, t *Ticket) { t.line.leave(now, t) }
