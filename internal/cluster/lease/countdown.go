package lease

import (
	"time"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/cluster/control"
)

// A gateway is closed from the end of its right to blue until the start of its right to
// green, and that gap is 0.4 of the time by which its last answer preceded the cut. So every
// gateway needs one answer in the last few milliseconds. A countdown gives that answer cheaply.
//
// It states only the instant of a cut that has committed, which no later leader can change,
// so it needs no quorum round. It names no holder, so followers can pass it on.

// delegateFrom is the size of fleet from which countdowns go to followers. That costs a
// round trip more, and divides the work among them.
const delegateFrom = 50

// Countdown bounds the instant of a cut.
type Countdown struct {
	// For is how long after the request's send the instant is still ahead, and After
	// how long after the answer's receipt it has passed.
	For, After time.Duration
}

// Countdown returns the bounds on green's cut, if this leader made it.
func (g *Grantor) Countdown(now clock.Time, green control.Version) (Countdown, bool) {
	if green != g.serving || g.previous == 0 {
		return Countdown{}, false
	}
	left := max(g.opens.Sub(now), 0)
	return Countdown{For: Shrink(left), After: Stretch(left)}, true
}

// Tighten is Take for the answer to a request whose Countdown is set.
func (h *Holder) Tighten(now clock.Time, request Request, c Countdown) {
	r := &h.rights
	if request.Holder != h.self || request.Countdown != r.Newer.Version {
		return
	}
	h.answered = max(h.answered, request.Sent)
	r.Newer.From = min(r.Newer.From, now.Add(c.After))
	if c.For > 0 {
		r.Older.Until = max(r.Older.Until, request.Sent.Add(c.For))
	}
}

// Delegates reports whether countdowns should go to followers. Even one that is repeated
// should: a leader that many holders fell back on would keep every follower waiting.
func (h *Holder) Delegates() bool { return h.pace >= delegateFrom*pacePerHolder }

// counting reports whether a request at now should be a countdown.
func (h *Holder) counting(now clock.Time) bool {
	return h.countsTo != 0 && h.countsTo == h.rights.Newer.Version && now < h.rights.Newer.From && !h.urgent
}
