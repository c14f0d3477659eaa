package queue

import (
	"sync/atomic"
	"time"

	"github.com/placewell/placewell/internal/store/kv"
)

// A Clock is the wall clock by which tasks fall due. Only a test sets it forward. A nil one is never ahead.
type Clock struct{ ahead atomic.Int64 }

// Now returns the time on this machine.
func (c *Clock) Now() time.Time { return c.shift(time.Now()) }

// Bounds returns the earlier and the later of this machine's time and a shard's instant.
// A time has come once both have reached it, so no machine's own clock can start a task early.
func (c *Clock) Bounds(instant kv.Instant) (earlier, later kv.Instant) {
	own, shard := kv.InstantOf(c.Now()), kv.InstantOf(c.shift(instant.Time()))
	return min(own, shard), max(own, shard)
}

// AdvanceTo sets the clock forward to t, unless it is there already.
func (c *Clock) AdvanceTo(t time.Time) { c.ahead.Add(int64(max(t.Sub(c.Now()), 0))) }

func (c *Clock) shift(t time.Time) time.Time {
	if c == nil {
		return t
	}
	return t.Add(time.Duration(c.ahead.Load()))
}
