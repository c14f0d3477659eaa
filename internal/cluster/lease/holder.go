package lease

import (
	"time"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/cluster/control"
)

const (
	// renewals is how many times a lease is renewed within its length.
	renewals = 4
	// A lease moves on by at least one of this many parts of its length. Each move is
	// passed to every process, which must not happen for each grant just before a cut.
	parts = 20
	// The least and the longest wait for a reply before asking again.
	retryAfter, retryEvery = 6 * time.Millisecond, 500 * time.Millisecond
	// idlePaces slows the requests of a holder that has no version to admit to.
	idlePaces = 50
	// minPace is the least time between two requests.
	minPace = 2 * time.Millisecond
)

// Holder keeps one node's lease. Its user calls Ask whenever Due has come, and
// on each new connection, without waiting for earlier replies; and passes every
// reply to Take or Tighten, which may move Due. It is not safe for concurrent use.
type Holder struct {
	self   control.Incarnation
	rights Rights
	// asked is when the latest request was sent, and answered when the latest
	// request that has a reply was.
	asked, answered clock.Time
	length, pace    time.Duration
	// yielded is the last recall that it followed. Requests up to void had been sent by
	// then, so the rights in their replies may be among those that it gave up.
	yielded Recall
	void    clock.Time
	// urgent is set while the next request should not wait.
	urgent bool
	// countsTo is the latest version whose leader has allowed countdowns, and so
	// expects this holder to admit to the one before until the instant of the cut.
	countsTo control.Version
}

// NewHolder returns the holder for one run of a node. It has no rights.
func NewHolder(self control.Incarnation) *Holder {
	return &Holder{self: self}
}

// Rights returns what the node may do.
func (h *Holder) Rights() Rights { return h.rights }

// Ask returns a request, which must not be sent before now.
func (h *Holder) Ask(now clock.Time) Request {
	request := Request{Holder: h.self, Sent: now, Yielded: h.yielded}
	if h.counting(now) {
		request.Countdown = h.countsTo
	}
	h.asked, h.urgent = now, false
	return request
}

// Notice says that the leader has begun a recall, so that the holder asks at once.
func (h *Holder) Notice(recall Recall) { h.urgent = h.urgent || recall != 0 && recall != h.yielded }

// Take adds a grant that was received no later than now. It ignores one that
// answers no request of this holder.
func (h *Holder) Take(now clock.Time, g Grant) {
	sent := g.Request.Sent
	if g.Request.Holder != h.self || sent > h.asked {
		return
	}
	h.answered, h.length, h.pace = max(h.answered, sent), g.Length, g.Pace

	h.rights.noteEnded(g)
	r := &h.rights
	r.Standby, r.Log = max(r.Standby, g.Standby), g.Log
	if g.Floor > r.Floor {
		r.Floor, r.OldFloor, r.OldUntil = g.Floor, r.Floor, r.Until
	}
	if until := sent.Add(g.Length); until.Sub(r.Until) >= g.Length/parts {
		r.Until = until
	}
	if sent <= h.void && g.Recall != h.yielded {
		return
	}
	for _, right := range []Right{g.Older, g.Newer} {
		r.widen(Window{right.Version, now.Add(right.After), sent.Add(right.For)})
	}
	if g.Counts {
		h.countsTo = max(h.countsTo, g.Newer.Version)
	}
	// A recall that comes too late to be confirmed would only make requests wait.
	end := sent.Add(g.Newer.For)
	if g.Recall != 0 && g.Recall != h.yielded && g.Newer.Version == r.Newer.Version && end.Sub(now) > Lead/2 {
		r.Newer.Until = end
		h.yielded, h.void, h.urgent = g.Recall, h.asked, true
	}
}

// Due returns when to ask next.
func (h *Holder) Due() clock.Time {
	if h.asked == 0 {
		return 0
	}
	if h.urgent {
		return h.asked + 1 // a request's time is its nonce
	}
	least, wait := max(h.pace, minPace), h.length/renewals
	if h.answered < h.asked {
		least = max(least, retryAfter)
		wait = retryEvery
	}
	return h.asked.Add(max(min(wait, h.partOf(h.toNextBound())), least))
}

// partOf returns between a half and three quarters of d. It differs between holders,
// which all aim at one instant and would otherwise ask in bursts.
func (h *Holder) partOf(d time.Duration) time.Duration {
	const bits = 10
	draw := (h.self ^ uint64(h.asked)) * 0x9e3779b97f4a7c15 >> (64 - bits)
	return d/2 + d/4>>bits*time.Duration(draw)
}

// toNextBound returns the time between the last request and the bound that
// matters next. Asking partway there tightens the bounds of a cut step by step,
// and backs off again if the bound passes with no news.
func (h *Holder) toNextBound() time.Duration {
	r := h.rights
	switch {
	case r.Newer.Version == 0:
		return 2 * idlePaces * max(h.pace, minPace)
	case h.asked < r.Older.Until && h.asked < r.Newer.From:
		return r.Older.Until.Sub(h.asked)
	case h.asked < r.Newer.From:
		return r.Newer.From.Sub(h.asked)
	case h.asked < r.Newer.Until:
		return r.Newer.Until.Sub(h.asked)
	}
	return min(h.asked.Sub(r.Newer.Until), retryEvery)
}
