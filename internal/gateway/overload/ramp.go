package overload

import "github.com/placewell/placewell/internal/base/clock"

const (
	// A gateway may have firstFlight requests in flight, and rampGain more for each that has ended.
	firstFlight = 128
	rampGain    = 3
)

// Ramp is shared by the limiters of a gateway, and matters only just after that has started.
//
// Clients turn to a gateway that starts during an overload, since it alone is not refusing. It has no
// limit until it hears of the queue, and the more it lets in, the later it hears. So a line that finds
// the gateway ahead of its ramp sets a provisional limit. The zero value is ready.
type Ramp struct{ inFlight, ended int }

func (r *Ramp) exceeded() bool { return r.inFlight >= firstFlight+rampGain*r.ended }

// provisionalState is what has become of a window's provisional limit, which is set at most once.
type provisionalState uint8

const (
	provisionalUnused provisionalState = iota
	provisionalActive
	provisionalConfirmed // a queue was seen while it held
	provisionalEnded
)

// setProvisionalLimit limits the window to what it has in flight.
func (w *window) setProvisionalLimit(now clock.Time, inFlight int) {
	if w.provisional == provisionalUnused && !w.limited(now) {
		w.since, w.until, w.wanted, w.provisional = now, now.Add(limitHoldTime), float64(max(inFlight, noiseCount)), provisionalActive
	}
}

// hasProvisionalLimit reports whether there is a limit without any sign of a queue. It may be a slow route's.
func (w *window) hasProvisionalLimit(now clock.Time) bool {
	return w.provisional == provisionalActive && w.limited(now)
}
