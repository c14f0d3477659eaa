package rpc

import (
	"context"
	"sync"
	"time"

	"github.com/placewell/placewell/internal/buffer"
)

type servedKey struct{}

// served is a call at the server, and the context of its handler. It makes a
// real context, with a channel and a timer, only for a handler that waits on it.
type served struct {
	session  *session
	id       uint32
	op       uint16
	streamed bool
	deadline time.Time
	request  *buffer.Buffer

	mu        sync.Mutex
	cancelled bool
	real      context.Context
	stop      context.CancelFunc
	pipe      *pipe
	// queued is how long the handler's calls were queued, up to queuedUntil.
	queued, queuedUntil time.Duration
}

func (k *served) Deadline() (time.Time, bool) { return k.deadline, !k.deadline.IsZero() }

func (k *served) Done() <-chan struct{} {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.realize().Done()
}

func (k *served) Err() error {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.real == nil && !k.cancelled && (k.deadline.IsZero() || time.Until(k.deadline) > 0) {
		return nil
	}
	return k.realize().Err()
}

// Value lets package context find the real context, and hang children on it.
func (k *served) Value(key any) any {
	if key == (servedKey{}) {
		return k
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.real == nil {
		return nil
	}
	return k.real.Value(key)
}

func (k *served) realize() context.Context {
	if k.real != nil {
		return k.real
	}
	if k.cancelled || k.deadline.IsZero() {
		k.real, k.stop = context.WithCancel(context.Background())
	} else {
		k.real, k.stop = context.WithDeadline(context.Background(), k.deadline)
	}
	if k.cancelled {
		k.stop()
	}
	return k.real
}

func (k *served) cancel() {
	k.mu.Lock()
	k.cancelled = true
	stop := k.stop
	k.mu.Unlock()
	if stop != nil {
		stop()
	}
}

func (k *served) stream() *pipe {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.pipe == nil {
		k.pipe = new(pipe)
		k.pipe.init(k.session.out, k.id)
	}
	return k.pipe
}
