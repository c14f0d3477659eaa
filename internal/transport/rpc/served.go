package rpc

import (
	"context"
	"sync"
	"time"

	"github.com/placewell/placewell/internal/base/lifetime"
	"github.com/placewell/placewell/internal/transport/buffer"
)

type servedKey struct{}

// served is a call at the server, and the context of its handler.
type served struct {
	lifetime.Timeout
	session    *session
	id         uint32
	op         uint16
	streamed   bool
	narrow     bool
	declinable bool
	delay      uint8 // the flags that say how long its reply may wait
	request    *buffer.Buffer
	scratch    *buffer.Buffer // behind the handler's reply, unless that lies after the request
	began      time.Duration
	afterReply func()

	mu   sync.Mutex
	pipe *pipe
	// onInterrupt is run once it and interrupted are both set.
	onInterrupt lifetime.Runner
	interrupted bool
	// queued is how long the handler's calls were queued. The other two bound the
	// last unbroken stretch of that.
	queued, queuedFrom, queuedUntil time.Duration
}

// RoomFor returns what a handler should use in place of its reply, while that is
// still empty, if it expects to answer with so many bytes. A reply that has to grow
// leaves garbage, and this one does not.
func RoomFor(ctx context.Context, reply []byte, size int) []byte {
	k, ok := ctx.(*served)
	if !ok || size <= cap(reply) {
		return reply
	}
	k.freeScratch()
	k.scratch = buffer.Get(size)
	return k.scratch.B
}

// RecycleReply gives up a reply that has outgrown its room, so that its memory is used again once it has been sent.
func RecycleReply(ctx context.Context, room, reply []byte) {
	if k, ok := ctx.(*served); ok && cap(reply) > cap(room) {
		k.freeScratch()
		k.scratch = &buffer.Buffer{B: reply}
	}
}

func (k *served) freeScratch() {
	if k.scratch != nil {
		k.scratch.Free()
	}
}

// AfterReply has f called once the handler's reply is on its way and its memory is free, which
// on a busy connection may be long after the handler has returned. It is for the handler's goroutine.
func AfterReply(ctx context.Context, f func()) {
	if k, ok := ctx.Value(servedKey{}).(*served); ok {
		k.afterReply = f
	} else {
		f()
	}
}

// OnInterrupt has r run if the caller uses [Stream.Interrupt], or has already. It is given
// the handler's context.
func OnInterrupt(ctx context.Context, r lifetime.Runner) {
	if k, ok := ctx.Value(servedKey{}).(*served); ok {
		k.mu.Lock()
		interrupted := k.interrupted
		k.onInterrupt = r
		k.mu.Unlock()
		if interrupted {
			r.Run()
		}
	}
}

func (k *served) interrupt() {
	k.mu.Lock()
	r := k.onInterrupt
	k.interrupted = true
	k.mu.Unlock()
	if r != nil {
		r.Run()
	}
}

func (k *served) Value(key any) any {
	if key == (servedKey{}) {
		return k
	}
	return nil
}

func (k *served) stream() *pipe {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.pipe == nil {
		k.pipe = new(pipe)
		k.pipe.init(k.session.out, k.id)
		if k.narrow {
			k.pipe.sendWindow, k.pipe.creditStep = narrowWindow, narrowWindow/2
		}
	}
	return k.pipe
}
