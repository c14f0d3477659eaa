package rpc

import (
	"context"
	"time"
)

// A reply's number says how long its handler ran. The rest of the round trip was
// spent on the way or waiting for a processor, at either end. A handler takes the
// longest such wait of its own calls off its number, so the first caller learns
// of a queue anywhere in the tree of calls, and never mistakes slow work for one.

// epoch makes instants small, and spares them a reading of the wall clock.
var epoch = time.Now()

func (k *call) queued() time.Duration { return max(time.Since(epoch)-k.sent-k.ran, 0) }

// noteQueued tells the handler, if ctx is one's, how long its call was queued.
func noteQueued(ctx context.Context, d time.Duration) {
	if d < time.Millisecond {
		return
	}
	if k, ok := ctx.Value(servedKey{}).(*served); ok {
		for old := k.queued.Load(); old < int64(d) && !k.queued.CompareAndSwap(old, int64(d)); {
			old = k.queued.Load()
		}
	}
}

// Queued returns how much of the call's time so far was not its handler's work:
// the network and the queues, its own and on its worst chain of further calls.
// It is meant to be called as soon as Result has succeeded.
func (s *Stream) Queued() time.Duration { return s.call.queued() }
