package overload

import (
	"time"

	"github.com/placewell/placewell/internal/base/clock"
)

// outageAfter is how long no request may get through before those in flight may be taken for lost.
const outageAfter = 2 * time.Second

// flight counts the requests that a line has admitted.
//
// Those that were sent into an outage come back long after it, when TCP next tries or their
// deadlines pass. Until then they would fill the limit, and then report a queue that is gone.
// So the first request that passes them promptly writes them off.
type flight struct {
	count               int
	started, writtenOff int // tickets are numbered from 1, and count only above writtenOff
	lastStart           clock.Time
	lastSound           clock.Time // when the last began that got through, or that found no other in flight
}

func (f *flight) start(now clock.Time, t *Ticket) {
	if f.count == 0 {
		f.lastSound = now
	}
	f.count, f.started, f.lastStart = f.count+1, f.started+1, now
	t.since, t.number = now, f.started
	t.ramp.inFlight++
}

func (f *flight) counts(t *Ticket) bool { return t.number > f.writtenOff }

func (f *flight) end(t *Ticket) {
	if f.counts(t) {
		f.count--
	}
	t.ramp.inFlight--
	t.ramp.ended++
}

// hear notes the queue, over the usual, that a request met. It reports whether that ends an outage.
func (f *flight) hear(t *Ticket, queue time.Duration) (resumed bool) {
	broken := t.since.Sub(f.lastSound) > outageAfter
	if queue < shortQueue || queue < longQueue && !broken {
		f.lastSound = max(f.lastSound, t.since)
	}
	passed := f.count - 1 - (f.started - t.number) // at least
	if resumed = broken && queue < shortQueue && passed > f.count/4; resumed {
		f.count, f.writtenOff = 0, f.started
	}
	return resumed
}
