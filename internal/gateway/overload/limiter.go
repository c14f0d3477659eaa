// Package overload keeps a gateway from starting more requests than the cluster
// can carry. It is pure: it is handed the time.
//
// Its one signal is the time that requests spend in queues, and its one action is to limit how
// many of a route's requests are in flight (window.go). The rest wait at the gateway, where nothing
// of them has run, and are refused once they have waited out their QueueTimeout (line.go). When waiting would
// do harm, they are refused at once (gate.go).
// If only the requests for one key meet a queue, they get a line of their own (hotspots.go).
//
// A line that limits nothing costs a request a few additions: no allocation, timer or reading of the clock.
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

// QueueTimeout is the longest that a request may wait, on a route with the given timeout.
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
	// Waiting is how many requests now wait for their turn, because a route is overloaded. It is at least 1 in a hurry.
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

// WantsDetails reports whether some requests have lately met a queue that others did not.
func (l *Limiter) WantsDetails(now clock.Time) bool { return now < l.hotspots.until }

// Ticket is one request's place in a Limiter.
type Ticket struct {
	url              URL
	line             *line
	arrived, started clock.Time
	waiter           *waiter    // nil unless it waits
	testedUntil      clock.Time // if it is refused, and is held first to test its client's patience

	// While it is in flight. See sample.
	ahead, rate float64
}

// waiter is the part of a Ticket that only a request which waits has.
type waiter struct {
	place, retryPlace *list.Element
	retries           int
	expires           clock.Time
	over              func()
}

// InFlight reports whether the request has been admitted, and has not left.
func (t *Ticket) InFlight() bool { return t.ahead > 0 }

// Enter reports whether a request for u may start now. If not, it must Wait. Gate is its gateway's.
func (l *Limiter) Enter(now clock.Time, t *Ticket, u URL, gate *Gate) bool {
	t.url, t.arrived, t.line = u, now, l.hotspots.find(now, u)
	if t.line == nil {
		t.line = &l.common
	}
	return t.line.enter(now, t, gate)
}

// Wait puts in line a request that could not Enter, and says how soon to Review it, or 0 if it must be refused
// now. A later call of any method may end its wait, and then calls over. Retries is how often its client
// says that it has sent it before.
func (l *Limiter) Wait(now clock.Time, t *Ticket, queueTimeout time.Duration, retries int, over func()) time.Duration {
	return t.line.join(now, t, waiter{retries: min(max(retries, 0), maxRetries), expires: now.Add(queueTimeout), over: over})
}

// Review says how soon to review a waiting request again, or 0 if its wait is over.
// It is then either in flight, or must be refused.
func (l *Limiter) Review(now clock.Time, t *Ticket) time.Duration { return t.line.review(now, t) }

// Observe learns from a request in flight, whose work has ended after it spent
// queued in queues. Timeout is its route's.
func (l *Limiter) Observe(now clock.Time, t *Ticket, queued, timeout time.Duration) {
	l.reading.Requests++
	l.reading.Queued += queued
	t.line.observe(now, t, queued, timeout)
	if t.line == &l.common {
		l.hotspots.observe(now, visit{t.url, t.started, queued}, timeout, &l.common.window)
	}
}

// Abandoned counts a request whose client has left. Queued is how long its reply said that it had queued.
func (l *Limiter) Abandoned(now clock.Time, t *Ticket, queued time.Duration) {
	t.line.abandoned(now, t, queued)
}

// Leave gives up whatever place a request has, in flight or in line.
func (l *Limiter) Leave(now clock.Time, t *Ticket) { t.line.leave(now, t) }
