package rawsock

import (
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// maxMonitorSleep is how long the monitor may sleep while sockets are busy.
	maxMonitorSleep = 20 * time.Millisecond
	// Sockets are busy from when that many reads fall in one nap. Until then a
	// timer would cost more than waking the monitor for each.
	busyReads = 8
)

var (
	// ticking is set while a timer is kept near, and used by a read since its last tick.
	ticking, used atomic.Bool

	recent struct {
		sync.Mutex
		since time.Time
		reads int
	}
)

// stayPreemptible sees to it that the monitor is awake, or will be within a nap.
func stayPreemptible() {
	if !used.Load() {
		used.Store(true)
	}
	if ticking.Load() {
		return
	}
	recent.Lock()
	if time.Since(recent.since) > maxMonitorSleep {
		recent.since, recent.reads = time.Now(), 0
	}
	if recent.reads++; recent.reads >= busyReads && !ticking.Swap(true) {
		time.AfterFunc(maxMonitorSleep, tick)
	}
	recent.Unlock()
	_ = syscall.Close(-1) // any ordinary system call wakes the monitor
}

func tick() {
	if used.Swap(false) {
		time.AfterFunc(maxMonitorSleep, tick)
		return
	}
	ticking.Store(false)
}
