package gateway

import (
	"time"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/gateway/overload"
)

// route pins the request and matches it. It reports whether there is a version.
func (q *request) route() bool {
	q.match = match{}
	if q.version, q.pinned = q.gateway.pin(q.whileWanted()); q.version == nil {
		return false
	}
	if q.version == q.earlyVersion {
		q.match.entry = q.earlyEntry
	} else {
		q.earlyVersion = nil // the request's path values are no longer of that match
		q.version.mux.ServeHTTP(&q.match, q.r)
	}
	return true
}

// takeTurn enters the limiter of the request's route, and reports whether it had
// to wait. A waiting request must not delay a drain, nor start on a version that
// closed meanwhile, so it gives up its pin and must then be routed again.
func (q *request) takeTurn() (waited bool) {
	g := q.gateway
	q.limiter = q.match.entry.limiter
	began := q.pinned
	g.watchEgress(began)
	g.mu.Lock()
	q.cohort = q.match.entry.account.arrive(began)
	url := overload.URL{Path: q.r.URL.Path, Query: q.r.URL.RawQuery}
	if q.limiter.WantsDetails(began) {
		g.mu.Unlock()
		url.Details = q.details()
		g.mu.Lock()
	}
	if q.limiter.Enter(began, &q.ticket, url, &g.gate) {
		g.mu.Unlock()
		return false
	}
	return q.awaitTurn(q.match.entry.Timeout)
}

// awaitRefusal returns when a request for which there is no version should be refused.
func (q *request) awaitRefusal() {
	g := q.gateway
	q.limiter = g.unserved
	g.watchEgress(q.pinned)
	g.mu.Lock()
	q.limiter.Enter(q.pinned, &q.ticket, overload.URL{}, &g.gate)
	q.awaitTurn(longestHold)
}

// awaitTurn is for a request that could not enter. It releases Gateway.mu, which the caller holds.
func (q *request) awaitTurn(timeout time.Duration) (waited bool) {
	g, began := q.gateway, q.pinned
	patience := overload.QueueTimeout(timeout, time.Now())
	defer q.countWaiting(-1)
	if !q.countWaiting(1) {
		patience = 0
	}
	turn := make(chan struct{})
	pause := q.limiter.Wait(began, &q.ticket, patience, retriesOf(q.header), func() { close(turn) })
	if pause == 0 {
		saturated := g.gate.Tight()
		g.mu.Unlock()
		q.turnedAway = true
		if saturated {
			q.w.Header().Set(SaturatedHeader, "true")
		}
		return false
	}
	q.unpinAndUnlock(began)
	for pause > 0 {
		sleep.AtMost(q.contextFor(pause), pause, turn)
		pause = q.review(began)
	}
	return true
}

// unpinAndUnlock gives up the request's version, if it has one, before a wait. It releases Gateway.mu, which the caller holds.
func (q *request) unpinAndUnlock(now clock.Time) {
	g := q.gateway
	drained := q.version != nil && g.unpin(q.version, now)
	q.version = nil
	g.mu.Unlock()
	if drained {
		g.config.Changed()
	}
}

// review returns how much longer to wait before the next, or 0 if the wait is over.
func (q *request) review(began clock.Time) (pause time.Duration) {
	g := q.gateway
	g.mu.Lock()
	defer g.mu.Unlock()
	now := g.config.Now()
	if q.r.Context().Err() != nil {
		q.limiter.Leave(now, &q.ticket)
	} else {
		pause = q.limiter.Review(now, &q.ticket)
	}
	q.waited, q.turnedAway = now.Sub(began), !q.ticket.InFlight()
	return pause
}

// leaveLimiter tells the limiter how the request went. The caller holds Gateway.mu.
func (q *request) leaveLimiter(now clock.Time) {
	if q.measured && q.ticket.InFlight() && q.match.entry != nil {
		q.limiter.Observe(now, &q.ticket, q.queued, q.match.entry.Timeout)
	}
	if q.stream == nil && q.r.Context().Err() != nil {
		// Only a reply tells a queue from a handler that hangs.
		q.limiter.Abandoned(now, &q.ticket, q.reply.Queued+q.inLedger)
	}
	q.limiter.Leave(now, &q.ticket)
}

// endTurn gives up the request's place in flight once its client sets the pace.
// However long it then stays open, it is in no queue.
func (q *request) endTurn() {
	g := q.gateway
	g.mu.Lock()
	defer g.mu.Unlock()
	now := g.config.Now()
	q.countHead(now)
	if q.ticket.InFlight() {
		if q.measured && q.match.entry != nil {
			q.limiter.Observe(now, &q.ticket, q.queued, q.match.entry.Timeout)
		}
		q.limiter.Leave(now, &q.ticket)
	}
}

// TakeQueueing returns the queueing that the gateway's requests have shown since the last call.
func (g *Gateway) TakeQueueing() overload.Reading {
	reading := overload.Reading{Waiting: int(g.waiting.Load())}
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.gate.Hurried(g.config.Now()) {
		reading.Waiting++
	}
	for _, v := range g.versions {
		for _, e := range v.entries {
			e.limiter.AddReading(&reading)
		}
	}
	return reading
}
