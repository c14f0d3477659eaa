package overload

import (
	"math"
	"time"

	"github.com/placewell/placewell/internal/base/clock"
)

// Surplus says whose requests a proxy should send fewer of.
type Surplus uint8

// Only what is shed first is ever surplus: a sheddable route, or a greedy caller on any route.
const (
	NoSurplus Surplus = iota
	SurplusRoute
	SurplusCaller
)

const (
	// A proxy has stopped throttling a line once it has not said so for throttleLasts.
	throttleLasts = 2 * time.Second
	// throttledQueue is short enough to show while the cores still have time to spare. Once they have none, every route is slow.
	throttledQueue = 2 * time.Millisecond
)

// throttle is what was usual for a line when a proxy began to throttle it. The proxy lets its
// rate grow so gently that the line's own window would take each rate, and its queue, for usual.
type throttle struct {
	until clock.Time
	delay time.Duration
	rate  float64
}

// Surplus is for a request that could not start at once.
func (t *Ticket) Surplus() Surplus {
	switch {
	case t.line == nil || t.line.hotspot: // The route's other keys can be served.
		return NoSurplus
	case t.rank == greedy:
		return SurplusCaller
	case t.line.priority == Sheddable:
		return SurplusRoute
	}
	return NoSurplus
}

// Throttled takes a request of a kind that a proxy is throttling. There are too many if the route
// has more requests than it used to, and a queue. There are too few if it has fewer, and none.
func (l *Limiter) Throttled(now clock.Time) (tooMany, tooFew bool) {
	c := &l.common
	if c.callers == nil {
		c.callers = new(callers)
	}
	t, w := &c.callers.throttle, &c.window
	if now >= t.until {
		t.delay, t.rate = w.usual, w.rate
	}
	t.until, t.delay = now.Add(throttleLasts), min(t.delay, w.usual)
	queued := w.queued-t.delay > throttledQueue
	return queued && c.started > t.rate*9/8+math.Sqrt(t.rate), !queued && c.started < t.rate
}
