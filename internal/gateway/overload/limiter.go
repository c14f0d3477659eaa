// Package overload keeps a gateway from starting more requests than the cluster
// can carry. It is pure: it is handed the time.
//
// While a route's requests meet queues inside the cluster, only so many may be in
// flight (window.go). The rest wait at the gateway, where nothing of them has run
// (line.go). Only a request that has waited out its QueueTimeout is refused, which also
// slows the clients that retry. If only the requests for one key meet a queue, only
// they are limited (hotspots.go). A gateway that has just started is wary (ramp.go),
// what an outage swallowed is forgotten when that ends (flight.go), and a line that may
// be refusing for no reason tries admitting more (probe.go).
package overload

import (
	"container/list"
	"time"

	"github.com/placewell/placewell/internal/base/clock"
)

const (
	// baseQueueTimeout outlasts a stall of two seconds, or the election of a store's leader.
	baseQueueTimeout = 3 * time.Second
	// Waits end at multiples of deadlineAlignment. It divides a second, so a client that honours Retry-After returns at one.
	deadlineAlignment = 500 * time.Millisecond
)

// QueueTimeout is how long a request may wait, on a route with the given timeout.
//
// It ends at a multiple of deadlineAlignment on the wall clock, so all gateways refuse at about the same
// instants. Retries then come back together, and are soon behind newer requests.
// That tells them from first attempts, which nothing in a request does. Clocks
// that disagree cost only this advantage.
func QueueTimeout(timeout time.Duration, wall time.Time) time.Duration {
	return min(timeout, wall.Add(baseQueueTimeout+deadlineAlignment-1).Truncate(deadlineAlignment).Sub(wall))
}

// Limiter guards one route. The zero value is ready, and limits nothing.
type Limiter struct {
	common   line
	hotspots hotspots
}

// URL is the part of a request by which hot spots are found. Query is not decoded.
type URL struct{ Path, Query string }

// Ticket is one request's place in a Limiter.
type Ticket struct {
	url   URL
	line  *line
	ramp  *Ramp
	since clock.Time // when it began to wait, and then when it was admitted

	// While it waits.
	place, retryPlace *list.Element
	retries           int
	expires           clock.Time
	admitted          func()

	// While it is in flight. See sample.
	ahead, rate float64
	number      int // see flight
}

// InFlight reports whether the request has been admitted, and has not left.
func (t *Ticket) InFlight() bool { return t.ahead > 0 }

// Enter reports whether a request for u may start now. If not, it may Wait. Ramp is its gateway's.
func (l *Limiter) Enter(now clock.Time, t *Ticket, u URL, ramp *Ramp) bool {
	if t.url, t.ramp, t.line = u, ramp, l.hotspots.find(now, u); t.line == nil {
		t.line = &l.common
	}
	return t.line.enter(now, t)
}

// Wait puts in line a request that could not Enter, and says how soon to Review it.
// A later call of any method may admit it, and then calls admitted. Retries is how
// often its client says that it has sent it before.
func (l *Limiter) Wait(now clock.Time, t *Ticket, queueTimeout time.Duration, retries int, admitted func()) time.Duration {
	t.retries = min(max(retries, 0), maxRetries)
	t.since, t.expires, t.admitted = now, now.Add(queueTimeout), admitted
	return t.line.join(now, t)
}

// Review says how soon to review a waiting request again, or 0 if its wait is over.
// It is then either in flight, or must be refused.
func (l *Limiter) Review(now clock.Time, t *Ticket) time.Duration { return t.line.review(now, t) }

// Observe learns from a request in flight, whose work has ended after it spent
// queued in queues. Timeout is its route's.
func (l *Limiter) Observe(now clock.Time, t *Ticket, queued, timeout time.Duration) {
	if queued > longQueue && !t.line.flight.counts(t) {
		return // news of an outage that is over
	}
	t.line.observe(now, t, queued, timeout)
	if t.line == &l.common {
		l.hotspots.observe(now, visit{t.url, t.since, queued}, timeout, &l.common.window)
	}
}

// Abandoned counts a request whose client has left.
func (l *Limiter) Abandoned(now clock.Time, t *Ticket) { t.line.abandoned(now) }

// Leave gives up whatever place a request has, in flight or in line.
func (l *Limiter) Leave(now clock.Time, t *Ticket) { t.line.leave(now, t) }
