package overload

import (
	"time"

	"github.com/placewell/placewell/internal/base/clock"
)

// ShortBacklog is how late its responses are when a machine is behind with its packets. Linux delays an acknowledgement by less.
const ShortBacklog = 45 * time.Millisecond

const (
	// Responses that have been late for longBacklog, or are that late, are not the wake of a short stall.
	longBacklog = 120 * time.Millisecond
	// A surge is a rise in the open requests by leastSurge, and by as many as are usually served in surgeTime. A short stall leaves fewer.
	leastSurge, surgeTime = 16, 150 * time.Millisecond
)

// Backlog is a reading of the machine's queue of packets, taken from the acknowledgements of its responses.
// Clients with many spare connections can fill that queue before they first dial, so handshakes would show it too late.
type Backlog struct {
	// Late is by how much its responses are late.
	Late time.Duration
	// Busy is a clock that stops while no requests arrive, so that a stall does not count as a standing queue.
	Busy time.Duration
	// Saturated says that its cores are busy enough to be the cause. It may be left false without lateness.
	Saturated bool
}

// responses is what a gate keeps of the readings.
type responses struct {
	// lateUntil is when the last reading lapses, if it was late.
	lateUntil clock.Time
	// standing is how much longer they have lately been late than not, as of busy on the clock of Backlog.Busy.
	standing, busy time.Duration
	// usualOpen is the mean of the open requests over about a second, as of readAt. It stands still in a hurry.
	usualOpen float64
	readAt    clock.Time
}

func (r *responses) late(now clock.Time) bool { return now < r.lateUntil }

// NoteBacklog takes a reading.
func (g *Gate) NoteBacklog(now clock.Time, b Backlog) {
	r, surge := &g.responses, g.surging(now)
	elapsed := b.Busy - r.busy
	r.busy = b.Busy
	if !b.Saturated || b.Late <= ShortBacklog {
		r.lateUntil, r.standing = 0, max(r.standing-elapsed, 0)
		return
	}
	r.lateUntil, r.standing = now.Add(longBacklog), min(r.standing+elapsed, longBacklog)
	g.noteLateness(now, b.Late)
	if now >= g.patientUntil && !g.onlyEchoes(now) && (surge || max(r.standing, b.Late) >= longBacklog) {
		g.hurry(now)
	}
	g.tight = g.tight || g.Hurried(now)
}

// surging reports whether the open requests are far above their usual number, and brings that up to date.
func (g *Gate) surging(now clock.Time) bool {
	r := &g.responses
	excess := float64(g.inFlight+g.waiting) - r.usualOpen
	if !g.Hurried(now) {
		r.usualOpen += excess * min(now.Sub(r.readAt), adjustInterval).Seconds()
	}
	r.readAt = now
	return excess > leastSurge+g.served.rate*surgeTime.Seconds()
}
