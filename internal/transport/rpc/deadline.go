package rpc

import (
	"context"
	"sync/atomic"
	"time"
)

// A call's frame says how much time is left, so the server's deadline is later than the
// caller's by the time on the way. Over a chain of calls that adds up. A service that also
// sends the caller's deadline as a stamp can have it kept, with no need for clocks to agree.

// Stamp returns a deadline in nanoseconds of the wall clock as it stood when the process
// began, so that a later step of that clock changes nothing. It is 0 if there is none, or it is far off.
//
// A connection learns the clocks' offset from its stamps, so one wrong stamp would shorten other calls.
// A stamp is therefore made from the time that is left, as the frame's is, which also suits a deadline with no
// monotonic reading. That time would overflow for a distant deadline, to which the time on the way is nothing.
func Stamp(deadline time.Time, exists bool) int64 {
	if !exists {
		return 0
	}
	return stampSince(epoch, deadline)
}

func stampSince(origin, deadline time.Time) int64 {
	now := time.Now()
	left := deadline.Sub(now)
	if left.Abs() > farthestStamp {
		return 0
	}
	return stampOf(origin, now) + int64(left)
}

// stampOf is the stamp of an instant that has a monotonic reading.
func stampOf(origin, instant time.Time) int64 { return origin.UnixNano() + int64(instant.Sub(origin)) }

const (
	farthestStamp = 48 * time.Hour
	// Clocks are taken to agree if they differ by less than this part of a call's time.
	// So a clock that is wrong costs a call no more than that.
	agreedPart = 8
	// maxTransitTime is what is allowed for the quickest trip between clocks that disagree.
	maxTransitTime = time.Millisecond
	// readingError covers the moment between a reading of the wall clock and of the monotonic one.
	readingError = time.Microsecond
	leastStep    = 100 * time.Millisecond
	// offsetPeriod is how long an offset is remembered, at least. It is short because a
	// machine that is suspended changes the offset.
	offsetPeriod = time.Second
	// slowAfter is how long a call runs before a deadline that is far off gets its timer.
	slowAfter = 500 * time.Millisecond
)

// KeepDeadline moves the deadline of a handler's ctx back to its caller's, given the Stamp of that,
// or 0. The deadline is then final, and a quick handler needs no timer for it. It must be called
// at most once, and before anything waits on ctx.
func KeepDeadline(ctx context.Context, stamp int64) {
	k, ok := ctx.(*served)
	if !ok || k.Until.IsZero() {
		return
	}
	until := k.Until
	if stamp != 0 {
		until = k.callersDeadline(stamp)
	}
	left := until.Sub(epoch) - k.began
	k.session.mu.Lock() // the session may be looking at its calls
	defer k.session.mu.Unlock()
	k.Start(k.session.slow, until.Add(-left), left)
}

func (k *served) callersDeadline(stamp int64) time.Time {
	growth := time.Duration(stampOf(epoch, k.Until) - stamp)
	left := k.Until.Sub(epoch) - k.began
	until := k.Until.Add(-transit(growth, k.session.offset.note(growth, k.began), left) - readingError)
	// Each reading of the time pairs the wall clock with the monotonic one a little differently.
	// Unless the wall clock has been stepped, the deadline shows the stamp's pairing.
	if stamped := epoch.Add(until.Sub(epoch)); stamped.Round(0).Sub(until.Round(0)).Abs() < leastStep {
		return stamped
	}
	return until
}

// transit returns how much of a deadline's growth came from the call's trip. The rest is
// the offset between the clocks, which is at most the least growth that was seen lately.
func transit(growth, least, left time.Duration) time.Duration {
	harmless := max(left/agreedPart, 0)
	if least >= 0 && least <= max(harmless, maxTransitTime) {
		return growth
	}
	return growth - least + min(harmless, maxTransitTime)
}

// windowedMin is the least value of this period and the last. Lost updates only make it greater.
type windowedMin struct{ period, now, before atomic.Int64 }

func (r *windowedMin) note(value, at time.Duration) time.Duration {
	period := int64(at/offsetPeriod) + 2 // never that of the zero value, nor the next
	switch last := r.period.Load(); {
	case period == last+1:
		r.before.Store(r.now.Swap(int64(value)))
		r.period.Store(period)
	case period > last:
		r.before.Store(int64(value))
		r.now.Store(int64(value))
		r.period.Store(period)
	case int64(value) < r.now.Load():
		r.now.Store(int64(value))
	}
	return min(value, time.Duration(r.now.Load()), time.Duration(r.before.Load()))
}
