package host

import (
	"errors"
	"math"
	"runtime"
	"runtime/metrics"
	"time"

	"github.com/placewell/placewell/internal/base/processor"
)

// cost is what starting a replica took.
type cost struct {
	memory int64
	time   time.Duration
}

// open runs a module's open function, and measures it. For that, the caller holds h.measuring.
func (h *Host) open(measure bool, open func() error) (c cost, err error) {
	var before int64
	if measure {
		before = liveHeap(exactReadings)
	}
	began := time.Now()
	if h.config.OwnsProcess && h.gentle.Err() != nil {
		// Go would give open turns of 10 ms or more with the requests. On a processor of
		// its own, the kernel decides. Before the cut, the node paces the whole process. Open is never locked to
		// a thread, as a lower priority would need, since an iterator that it makes would be tied to that thread.
		err = runAside(func() error { return processor.Lend(open) })
	} else {
		err = runAside(open)
	}
	c.time = time.Since(began)
	if measure && err == nil {
		c.memory = max(liveHeap(exactReadings)-before, 1)
	}
	return c, err
}

// runAside runs open on a goroutine of its own, which it may end.
func runAside(open func() error) (err error) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		err = errors.New("its open function called runtime.Goexit")
		err = open()
	}()
	<-done
	return err
}

// An exact size takes a few readings. The first collection only ages sync.Pools, and each may catch requests in flight.
const exactReadings = 3

// liveHeap returns the least of some readings.
func liveHeap(readings int) int64 {
	least := int64(math.MaxInt64)
	sample := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(sample) // the first call builds tables that stay on the heap
	for range readings {
		runtime.GC()
		metrics.Read(sample)
		least = min(least, int64(sample[0].Value.Uint64()))
	}
	return least
}
