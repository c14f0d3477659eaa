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
		from := now - d
		if k.queued > 0 && from < k.queuedUntil {
			d = now - k.queuedUntil + max(k.queuedFrom-from, 0)
			k.queuedFrom = min(k.queuedFrom, from)
		} else {
			k.queuedFrom = from
		}
		k.queued += d
		k.queuedUntil = now
	}
}

// QueueAs returns ctx, or one derived from it, whose waits in queues count as those of a handler's context.
func QueueAs(ctx, handler context.Context) context.Context {
	if k := handler.Value(servedKey{}); k != nil && ctx.Value(servedKey{}) == nil {
		return context.WithValue(ctx, servedKey{}, k)
	}
	return ctx
}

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
