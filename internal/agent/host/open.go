package host

import (
	"errors"
	"math"
	"runtime"
	"runtime/metrics"
	"time"
)

// cost is what starting a replica took.
type cost struct {
	memory int64
	time   time.Duration
}

// open runs a module's open function on a goroutine of its own, and measures it.
func (h *Host) open(measure, gentle bool, open func() error) (c cost, err error) {
	var before int64
	if measure {
		h.scales.Lock()
		defer h.scales.Unlock()
		before = liveHeap()
	}
	began := time.Now()
	done := make(chan struct{})
	go func() {
		defer close(done)
		if gentle {
			// The thread is never unlocked, so it ends with the goroutine, and
			// nothing that serves ever runs at its priority.
			runtime.LockOSThread()
			yieldCPU()
		}
		err = errors.New("its open function called runtime.Goexit")
		err = open()
	}()
	<-done
	c.time = time.Since(began)
	if measure && err == nil {
		c.memory = max(liveHeap()-before, 1)
	}
	return c, err
}

// liveHeap returns the least of a few readings. The first collection only ages
// sync.Pools, and each may catch requests in flight.
func liveHeap() int64 {
	least := int64(math.MaxInt64)
	sample := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	for range 3 {
		runtime.GC()
		metrics.Read(sample)
		least = min(least, int64(sample[0].Value.Uint64()))
	}
	return least
}
