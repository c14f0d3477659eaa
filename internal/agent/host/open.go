package host

import (
	"context"
	"errors"
	"math"
	"runtime"
	"runtime/metrics"
	"time"

	"github.com/placewell/placewell/internal/base/processor"
)

// gentleFor bounds how long an open makes do with spare CPU. An old version that
// leaves none must not keep its own fix from being deployed. It is long, because
// the machines that reach it are the busiest, which can least afford full priority.
const gentleFor = 2 * time.Minute

// cost is what starting a replica took.
type cost struct {
	memory int64
	time   time.Duration
}

// open runs a module's open function, and measures it.
func (h *Host) open(measure bool, open func() error) (c cost, err error) {
	var before int64
	if measure {
		h.measuring.Lock()
		defer h.measuring.Unlock()
		before = liveHeap()
	}
	began := time.Now()
	if h.config.OwnsProcess && h.gentle.Err() != nil {
		err = runAside(h.gentle, func() error { return besideRequests(open) })
	} else {
		err = runAside(h.gentle, open)
	}
	c.time = time.Since(began)
	if measure && err == nil {
		c.memory = max(liveHeap()-before, 1)
	}
	return c, err
}

// runAside runs open on a goroutine of its own, with only spare CPU while gentle lasts.
func runAside(gentle context.Context, open func() error) (err error) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		if gentle.Err() == nil {
			// The thread is never unlocked, so it ends with the goroutine, and
			// nothing that serves ever runs at its priority.
			runtime.LockOSThread()
			patient, hurry := context.WithTimeout(gentle, gentleFor)
			restore, restored := make(chan func(), 1), make(chan struct{})
			go func() {
				defer close(restored)
				<-patient.Done()
				(<-restore)()
			}()
			restore <- yieldCPU()
			defer func() {
				hurry()
				<-restored // the thread's id must not be used once it has ended
			}()
		}
		err = errors.New("its open function called runtime.Goexit")
		err = open()
	}()
	<-done
	return err
}

// besideRequests runs open in a process that serves. Go would give it turns of
// 10 ms or more with the requests; on a processor of its own, the kernel decides,
// and prefers them. It keeps some share, since a collection must wait for it.
func besideRequests(open func() error) error {
	runtime.LockOSThread() // for good, as in runAside
	return processor.Lend(func() error {
		lowerPriority()
		return open()
	})
}

// liveHeap returns the least of a few readings. The first collection only ages
// sync.Pools, and each may catch requests in flight.
func liveHeap() int64 {
	least := int64(math.MaxInt64)
	sample := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(sample) // the first call builds tables that stay on the heap
	for range 3 {
		runtime.GC()
		metrics.Read(sample)
		least = min(least, int64(sample[0].Value.Uint64()))
	}
	return least
}
