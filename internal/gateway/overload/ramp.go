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
// the gateway ahead of its ramp takes a guess at a limit. The zero value is ready.
type Ramp struct{ inFlight, ended int }

func (r *Ramp) exceeded() bool { return r.inFlight >= firstFlight+rampGain*r.ended }

// guess is what has become of a window's guess at a limit. It takes only one.
type guess uint8

const (
	notMade guess = iota
	made
	borneOut // a queue was seen while it held
	over
)

// takeGuess limits the window to what it has in flight.
func (w *window) takeGuess(now clock.Time, inFlight int) {
	if w.guess == notMade && !w.limited(now) {
		w.since, w.until, w.wanted, w.guess = now, now.Add(calm), float64(max(inFlight, few)), made
	}
}

// blind reports whether there is a limit without any sign of a queue. It may be a slow route's.
func (w *window) blind(now clock.Time) bool { return w.guess == made && w.limited(now) }
