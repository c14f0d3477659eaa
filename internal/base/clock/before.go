package clock

import (
	"sync/atomic"
	"time"
	_ "unsafe" // for linkname
)

// Before answers from the last reading of the clock, which takes a system call, when cheaper
// clocks show that the reading is recent.
//
// The counter of ticks runs through a pause of the process. It may stop or restart in a suspend,
// but a kernel takes milliseconds to freeze and thaw its processes, so no suspend fits in
// tickWindow. After that the wall clock, which runs through a suspend, must agree with the counter
// that the reading is recent. A step of the wall clock alone therefore costs only a system call.
const (
	tickWindow = 1 << 18 // 0.1 ms at 2.6 GHz, and 0.26 ms if ticks are nanoseconds
	wallWindow = 20 * time.Millisecond
	// longTickWindow is at least wallWindow for a counter of up to 6 GHz.
	longTickWindow = 1 << 27
	margin         = wallWindow + 10*time.Millisecond
)

// reading holds an instant, and the other clocks as they stood no later than it.
var reading struct {
	_          [64]byte
	time, wall atomic.Int64
	ticks      atomic.Uint64
	// confirmed is a count of ticks at which time was under wallWindow old.
	confirmed atomic.Uint64
	_         [64]byte
}

// Before reports whether Now() < t, at a fraction of the cost.
func Before(t Time) bool {
	count := ticks()
	return count-reading.confirmed.Load() < tickWindow && Time(reading.time.Load()).Add(margin) < t || confirm(t, count)
}

func confirm(t Time, count uint64) (before bool) {
	if followsPackageTime {
		return Now() < t
	}
	seconds, nanoseconds, _ := wallClock()
	wall := seconds*int64(time.Second) + int64(nanoseconds)
	recent := uint64(wall-reading.wall.Load()) < uint64(wallWindow) && count-reading.ticks.Load() < longTickWindow
	if recent && Time(reading.time.Load()).Add(margin) < t {
		reading.confirmed.Store(count)
		return true
	}
	now := Now()
	// The time only rises, and is stored first. So a reader that was paused here cannot
	// pair its old time with what another has read of the other clocks.
	for {
		last := reading.time.Load()
		if last >= int64(now) || reading.time.CompareAndSwap(last, int64(now)) {
			break
		}
	}
	reading.wall.Store(wall)
	reading.ticks.Store(count)
	reading.confirmed.Store(count)
	return now < t
}

// Unlike package time, these two are not faked inside a synctest bubble.

//go:linkname wallClock time.now
func wallClock() (seconds int64, nanoseconds int32, monotonic int64)

//go:linkname nanotime runtime.nanotime
func nanotime() int64
