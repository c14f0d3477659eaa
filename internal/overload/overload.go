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
	"math"
	"time"

	"github.com/placewell/placewell/internal/clock"
)

const (
	// A mean time in queues of congested starts a watch, which compares the number
	// in flight after each watchPeriod. Limiting begins when that has risen
	// risesToAct times in a row, and the queue is both long and the longest of this
	// watch. The periods are long because a busy Go process answers in waves.
	calmPeriod  = 250 * time.Millisecond
	congested   = 250 * time.Millisecond
	watchPeriod = 1500 * time.Millisecond
	risesToAct  = 2
	longQueue   = 1500 * time.Millisecond
	// Past hopelessQueue the number in flight need not rise: other limits hold it.
	hopelessQueue = 4 * time.Second
	// See Lose: it takes one sample from so many lost requests, on a route that was well lately.
	lostForSample = 32
	lately        = 30 * time.Second

	// shortQueue is the mean time in queues at which the limit aims, over the usual.
	shortQueue  = 40 * time.Millisecond
	limitPeriod = 100 * time.Millisecond
	leastLimit  = 2
	usualDrift  = time.Millisecond // in a period
	// calm is how long without a refusal ends the limiting.
	calm = 5 * time.Second
)

// Limiter guards one route. The zero value is ready, and limits nothing.
type Limiter struct {
	inFlight int
	period   period
	// usual is the least mean time in queues of late, which is mostly the network's.
	usual time.Duration

	// Until it limits.
	carried      float64       // in flight, when last it was not congested
	peak         time.Duration // the longest queue of this watch; 0 outside one
	wellUntil    clock.Time    // when that will no longer be lately
	rises        int
	lastInFlight int

	// While it limits, which is when limit is not 0.
	limit          float64
	target         time.Duration
	since, refused clock.Time
}

// period sums up the requests that finished since start.
type period struct {
	start           clock.Time
	count, lost     int
	queued, latency time.Duration
}

// Admit reports whether a request may start. If so, Leave must follow.
func (l *Limiter) Admit(now clock.Time) bool {
	if l.limit != 0 && now.Sub(l.refused) > calm {
		*l = Limiter{inFlight: l.inFlight, usual: l.usual}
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

// Lose counts a request that was admitted and came to nothing: its time ran out,
// its client left, or no process would take it or one of its calls.
// If hardly anything else ends, on a route that was lately well, the time until it
// was given up stands in for the measurements that are missing.
func (l *Limiter) Lose(now, began clock.Time) {
	l.period.lost++
	if l.period.lost >= lostForSample*(l.period.count+1) && (l.limit != 0 || now < l.wellUntil) {
		l.Observe(now, began, now.Sub(began))
	}
}

// Observe learns from a request that was admitted at began, and ended at now
// after it had spent queued in queues.
func (l *Limiter) Observe(now, began clock.Time, queued time.Duration) {
	p := &l.period
	if l.limit != 0 && began < l.since {
		return // it tells of the queue that the limit is already emptying
	}
	p.count++
	p.queued += queued
	p.latency += now.Sub(began)
	switch elapsed := now.Sub(p.start); {
	case l.limit == 0 && (elapsed >= watchPeriod || l.peak == 0 && elapsed >= calmPeriod):
		l.watch(now, elapsed)
	case l.limit != 0 && elapsed >= limitPeriod:
		l.adjust(elapsed)
	default:
		return
	}
	*p = period{start: now}
}

func (l *Limiter) watch(now clock.Time, elapsed time.Duration) {
	p := l.period
	queued := p.queued / time.Duration(p.count)
	if l.usual == 0 || queued < l.usual+usualDrift {
		l.usual = max(queued, 1)
	} else {
		l.usual += usualDrift
	}
	// By Little's law, this many in flight keep up the rate with a short queue.
	target := l.usual + shortQueue
	wanted := float64(p.latency-p.queued+time.Duration(p.count)*target) / float64(elapsed)
	if queued < congested {
		l.rises, l.peak, l.carried, l.wellUntil = 0, 0, wanted, now.Add(lately)
		return
	}
	// A queue whose requests give up does not grow, and yet its work is wasted.
	wasteful := p.lost > p.count/4
	grown := float64(l.inFlight-l.lastInFlight) > math.Sqrt(float64(2*p.count)) // by more than chance
	if l.rises++; l.peak == 0 || !grown && !wasteful && queued < hopelessQueue {
		l.rises = 0
	}
	if l.rises >= risesToAct && (queued > max(longQueue, l.peak+l.peak/32) || wasteful) {
		// A slow route learns slowly, so it starts with room for its usual swings.
		wanted = max(wanted, l.carried)
		l.limit = max(1.1*wanted+4*math.Sqrt(wanted), leastLimit)
		l.target, l.since, l.refused = target, now, now
	}
	l.lastInFlight, l.peak = l.inFlight, max(l.peak, queued)
}

// adjust scales the limit by the latency that it wants over the one that it got.
// A change shows only one latency later, so it is spread over that time.
func (l *Limiter) adjust(elapsed time.Duration) {
	p := l.period
	queued, latency := p.queued/time.Duration(p.count), max(p.latency/time.Duration(p.count), 1)
	if queued > l.target && l.limit == leastLimit {
		l.target = queued + shortQueue // refusing does not cure this delay
	}
	// A slow route bears a longer queue, so those that react quickly give way first.
	target := l.target + (latency-queued)/50
	factor := 1 + float64(target-queued)/float64(2*latency)*min(float64(elapsed)/float64(latency), 1)
	if queued < target-shortQueue/2 {
		factor = max(factor, 1.1)
	}
	if factor < 1 || l.refused >= p.start || float64(l.inFlight) > l.limit/2 {
		l.limit = max(l.limit*min(max(factor, 0.7), 1.25), leastLimit)
	}
}
