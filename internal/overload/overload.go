// Package overload decides when a gateway refuses requests because the cluster
// cannot keep up. It is pure: it is handed the time.
//
// The signal is the time that finished requests spent in queues, never their
// latency, since some rightly take seconds. A queue alone is not overload: one
// that a stall left behind shrinks by itself, and one that a fixed number of
// clients keeps full is bounded. So nothing is limited until a long queue has
// kept growing. From then on the requests in flight are limited to the number that
// keeps the queue short but never empty, until none has been refused for a while.
package overload

import (
	"time"

	"github.com/placewell/placewell/internal/clock"
)

const (
	// Limiting begins when even the luckiest request was queued for longQueue,
	// and that time and the number in flight rose for so many periods in a row.
	longQueue   = 500 * time.Millisecond
	watchPeriod = 500 * time.Millisecond
	risesToAct  = 3

	// shortQueue is the mean time in queues at which the limit aims.
	shortQueue  = 40 * time.Millisecond
	limitPeriod = 100 * time.Millisecond
	leastLimit  = 2
	// calm is how long without a refusal ends the limiting.
	calm = 5 * time.Second
)

// Limiter guards one route. The zero value is ready, and limits nothing.
type Limiter struct {
	inFlight int
	period   period

	// While it watches.
	rises        int
	lastInFlight int
	lastQueued   time.Duration

	// While it limits, which is when limit is not 0.
	limit          float64
	target         time.Duration
	since, refused clock.Time
}

// period sums up the requests that finished since start.
type period struct {
	start                        clock.Time
	count                        int
	leastQueued, queued, latency time.Duration
}

// Admit reports whether a request may start. If so, Leave must follow.
func (l *Limiter) Admit(now clock.Time) bool {
	if l.limit != 0 && now.Sub(l.refused) > calm {
		*l = Limiter{inFlight: l.inFlight}
	}
	if l.limit != 0 && float64(l.inFlight) >= l.limit {
		l.refused = now
		return false
	}
	l.inFlight++
	return true
}

// Leave ends a request, however it went.
func (l *Limiter) Leave() { l.inFlight-- }

// Observe learns from a request that was admitted at began, and answered at now
// after it had spent queued in queues.
func (l *Limiter) Observe(now, began clock.Time, queued time.Duration) {
	p := &l.period
	if l.limit != 0 && began < l.since {
		return // it tells of the queue that the limit is already emptying
	}
	if p.count++; p.count == 1 || queued < p.leastQueued {
		p.leastQueued = queued
	}
	p.queued += queued
	p.latency += now.Sub(began)
	switch elapsed := now.Sub(p.start); {
	case l.limit == 0 && elapsed >= watchPeriod:
		l.watch(now, elapsed)
	case l.limit != 0 && elapsed >= limitPeriod:
		l.adjust()
	default:
		return
	}
	*p = period{start: now}
}

func (l *Limiter) watch(now clock.Time, elapsed time.Duration) {
	p := l.period
	stalled := elapsed > 2*watchPeriod
	if l.rises++; stalled || p.leastQueued < max(longQueue, l.lastQueued) || l.inFlight <= l.lastInFlight {
		l.rises = 0
	}
	l.lastInFlight, l.lastQueued = l.inFlight, p.leastQueued
	if l.rises == risesToAct {
		// By Little's law, this many in flight keep up the rate with a short queue.
		wanted := p.latency - p.queued + time.Duration(p.count)*shortQueue
		l.limit = max(float64(wanted)/float64(elapsed), leastLimit)
		l.target, l.since, l.refused = shortQueue, now, now
	}
}

// adjust scales the limit by the latency that it wants over the one that it got.
func (l *Limiter) adjust() {
	p := l.period
	queued, latency := p.queued/time.Duration(p.count), max(p.latency/time.Duration(p.count), 1)
	if queued > l.target && l.limit == leastLimit {
		l.target = queued + shortQueue // refusing does not cure this delay
	}
	factor := 1 + float64(l.target-queued)/float64(2*latency)
	if queued < l.target/2 {
		factor = max(factor, 1.1)
	}
	if factor < 1 || l.refused >= p.start || float64(l.inFlight) > l.limit/2 {
		l.limit = max(l.limit*min(max(factor, 0.7), 1.25), leastLimit)
	}
}
