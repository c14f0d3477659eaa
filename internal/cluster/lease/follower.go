package lease

import (
	"time"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/cluster/control"
)

// RoundEvery is the least time between the requests with which a follower tightens its bounds.
// It does not wait for one to be answered before it sends the next.
const RoundEvery = 1500 * time.Microsecond

// A Follower keeps a following manager's bounds on the instant of a cut, so that it can answer
// countdowns at once, even while the leader is stalled. The zero value knows of no cut.
// It is not safe for concurrent use.
//
// It adds no margin for drift. The leader's durations are safe on the slowest and the fastest
// clock, so they stay safe if one part is counted on this clock and the rest on a holder's.
type Follower struct {
	green control.Version
	// The instant is still ahead before until, and has passed at from.
	until, from clock.Time
	// expires is when the bounds are forgotten, since managers that begin a new log may use green's number again.
	expires clock.Time
	asked   clock.Time
}

// Take adds the leader's answer, received no later than now, to a request that left no earlier than sent.
func (f *Follower) Take(sent, now clock.Time, green control.Version, c Countdown) {
	from := now.Add(c.After)
	if !f.knows(now, green) {
		*f = Follower{green: green, from: from}
	}
	f.from = min(f.from, from)
	if c.For > 0 {
		f.until = max(f.until, sent.Add(c.For))
	}
	f.expires = max(f.expires, sent.Add(Lead))
}

// Countdown answers a request that had arrived by now, if there are bounds on green's cut.
func (f *Follower) Countdown(now clock.Time, green control.Version) (Countdown, bool) {
	if !f.knows(now, green) {
		return Countdown{}, false
	}
	return Countdown{For: max(f.until.Sub(now), 0), After: max(f.from.Sub(now), 0)}, true
}

// Ask reports whether it is time to tighten the bounds. If so, the caller must ask the leader.
func (f *Follower) Ask(now clock.Time) bool {
	if now.Sub(f.asked) < RoundEvery {
		return false
	}
	f.asked = now
	return true
}

func (f *Follower) knows(now clock.Time, green control.Version) bool {
	return green == f.green && now < f.expires
}
