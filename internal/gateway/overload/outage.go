package overload

import (
	"time"

	"github.com/placewell/placewell/internal/base/clock"
)

const (
	// An outage holds up outageShare of about the last outageSamples requests. A few that are
	// always stuck, as with a frozen replica or a handler that hangs, are none.
	outageShare   = 0.25
	outageSamples = 32
)

// outages notices that requests were held up by something other than a queue.
type outages struct {
	last       clock.Time // when one was noticed, or 0
	stuckShare float64
	lastPrompt clock.Time // when the last request began that met no longQueue
	lastEnd    clock.Time
}

// observe learns from a request that has ended, after that much more than the usual delay.
func (o *outages) observe(now, began clock.Time, delay time.Duration) {
	o.stuckShare -= o.stuckShare / outageSamples
	switch {
	case delay <= longQueue:
		o.lastPrompt = max(o.lastPrompt, began)
	case delay <= outageAfter:
	case now.Sub(o.lastEnd) > outageAfter: // a queue moves steadily
		o.last = now
	case began < o.lastPrompt: // and in order
		if o.stuckShare += 1.0 / outageSamples; o.stuckShare > outageShare {
			o.last = now
		}
	}
	o.lastEnd = now
}
