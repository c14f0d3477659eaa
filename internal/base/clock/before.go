package clock

import (
	"sync/atomic"
	"time"
	_ "unsafe" // for linkname
)

// Before answers from the last reading of the clock when Go's monotonic clock, which needs
// no system call, shows that the reading is only a moment old. That clock runs through a
// pause of the process. It stops in a suspend, but a kernel takes milliseconds to freeze
// and thaw its processes, so no suspend fits in the window.
const (
	window = 100 * time.Microsecond
	margin = 10 * time.Millisecond
)

// reading holds an instant, and a value of the monotonic clock taken no later than it.
var reading struct {
	_         [64]byte
	monotonic atomic.Int64
	time      atomic.Int64
	_         [64]byte
}

// Before reports whether Now() < t, at a fraction of the cost.
func Before(t Time) bool {
	taken := reading.monotonic.Load()
	if time.Duration(nanotime()-taken) < window && Time(reading.time.Load()).Add(margin) < t {
		return true
	}
	return read() < t
}

func read() Time {
	taken, now := nanotime(), Now()
	// The time only rises, so a reader that was paused here cannot pair its old
	// time with another's new monotonic value.
	for {
		last := reading.time.Load()
		if last >= int64(now) || reading.time.CompareAndSwap(last, int64(now)) {
			break
		}
	}
	reading.monotonic.Store(taken)
	return now
}

// Unlike package time, nanotime is not faked inside a synctest bubble.
//
//go:linkname nanotime runtime.nanotime
func nanotime() int64
