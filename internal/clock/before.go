package clock

import (
	"sync/atomic"
	"time"
	_ "unsafe" // for linkname
)

// Before answers from the last reading of the clock when a cheap counter shows
// that the reading is only a moment old. The counter runs through a pause of the
// process. It may stop or restart in a suspend, but a kernel takes milliseconds
// to freeze and thaw its processes, so no suspend fits in the window.
const (
	window = 1 << 18 // ticks: 0.1 ms at 2.6 GHz, and 0.26 ms if they are nanoseconds
	margin = 10 * time.Millisecond
)

// reading holds an instant, and a count of ticks taken no later than it.
var reading struct {
	_     [64]byte
	ticks atomic.Uint64
	time  atomic.Int64
	_     [64]byte
}

// Before reports whether Now() < t, at a fraction of the cost.
func Before(t Time) bool {
	if ticks()-reading.ticks.Load() < window && Time(reading.time.Load()).Add(margin) < t {
		return true
	}
	return read() < t
}

func read() Time {
	count, now := ticks(), Now()
	// The time only rises, so a reader that was paused here cannot pair its old
	// time with another's new count.
	for {
		last := reading.time.Load()
		if last >= int64(now) || reading.time.CompareAndSwap(last, int64(now)) {
			break
		}
	}
	reading.ticks.Store(count)
	return now
}

// Unlike package time, nanotime is not faked inside a synctest bubble.
//
//go:linkname nanotime runtime.nanotime
func nanotime() int64
