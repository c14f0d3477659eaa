package rpc

import (
	"context"
	"time"
)

// A reply's number says how long its handler ran. The rest of the round trip was
// spent on the way or waiting for a processor, at either end. A handler takes the
// waits of its own calls off its number, so the first caller learns
// of a queue anywhere in the tree of calls, and never mistakes slow work for one.

// epoch makes instants small, and spares them a reading of the wall clock.
var epoch = time.Now()

func (k *call) queued() time.Duration { return max(time.Since(epoch)-k.sent-k.ran, 0) }

// A call that queued for longer than lagThreshold marks its connection as lagging. One
// caller among hundreds makes few calls to any one server, so a single slow reply has to
// count for a while: up to lagFactor times its wait. A busy caller learns again at once,
// and most stalls are over by then. So it stays away only for the wait itself, or for the time
// of lagCalls calls, and for twice as long each time that it returns to find the same.
const (
	lagThreshold = 50 * time.Millisecond
	lagFactor    = 20
	lagCalls     = 16
	longestLag   = 5 * time.Second
)

// lag is what a connection knows of its server's queues. Conn.mu guards it.
type lag struct {
	// gap is the mean time between calls, of which the last was sent at lastSent.
	gap, lastSent time.Duration
	// strikes counts the marks in a row, of which the last was made at markedAt.
	strikes  int
	markedAt time.Duration
}

func (l *lag) noteSent(sent time.Duration) {
	if gap := min(sent-l.lastSent, longestLag); l.lastSent == 0 {
		l.gap = longestLag / lagCalls
	} else {
		l.gap += (gap - l.gap) / lagCalls
	}
	l.lastSent = sent
}

// noteLag is given a call that has just been answered. The caller holds mu.
func (c *Conn) noteLag(k *call) {
	l, queued := &c.lag, k.queued()
	switch later := k.sent > l.markedAt; {
	case queued > lagThreshold:
		if later {
			l.strikes, l.markedAt = min(l.strikes+1, 8), time.Since(epoch)
		}
		span := min(max(queued, lagCalls*l.gap)<<max(l.strikes-1, 0), lagFactor*queued, longestLag)
		c.lagsUntil.Store(max(c.lagsUntil.Load(), int64(time.Since(epoch)+span)))
	case later:
		l.strikes = 0
	}
}

// Lagging reports whether a call has lately waited long in queues, at the server
// or beyond it, or a ping is overdue. A handler that is merely slow does not count.
func (c *Conn) Lagging() bool {
	if c.unanswered.Load() {
		return true
	}
	until := c.lagsUntil.Load()
	if until == 0 {
		return false
	}
	return time.Since(epoch) < time.Duration(until) || !c.lagsUntil.CompareAndSwap(until, 0)
}

// NoteQueued tells the handler, if ctx is one's, that it has just waited for d in
// a queue. Call does so for its own waits.
func NoteQueued(ctx context.Context, d time.Duration) {
	if d < time.Millisecond {
		return
	}
	if k, ok := ctx.Value(servedKey{}).(*served); ok {
		k.mu.Lock()
		defer k.mu.Unlock()
		now := time.Since(epoch)
		// Waits side by side, or one inside another, count once.
		if from := now - d; k.queued > 0 && from < k.queuedUntil {
			d = now - k.queuedUntil + max(k.queuedFrom-from, 0)
			k.queuedFrom = min(k.queuedFrom, from)
		} else {
			k.queuedFrom = from
		}
		k.queued += d
		k.queuedUntil = now
	}
}

// NoteQueuedSince is NoteQueued for a wait that ends now, such as in a deferred call.
func NoteQueuedSince(ctx context.Context, began time.Time) { NoteQueued(ctx, time.Since(began)) }

// workSince returns a reply's number.
func (k *served) workSince(began time.Duration) time.Duration {
	k.mu.Lock()
	defer k.mu.Unlock()
	return max(time.Since(epoch)-began-k.queued, 0)
}

// Queued returns how much of the call's time so far was not its handler's work:
// the network and the queues, its own and those of the calls that it led to.
// It is meant to be called as soon as Result has succeeded.
func (s *Stream) Queued() time.Duration { return s.call.queued() }
