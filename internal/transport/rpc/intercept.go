package rpc

import (
	"context"
	"slices"
	"sync/atomic"
	"time"
)

// flushGroup is how many connections one goroutine writes to, one after another.
const flushGroup = 16

// Intercept shows start each call of a service, other than streams, on the
// goroutine that reads its connection. Start must not wait for anything. If it
// returns true the call is its own, to be answered once through a [Replies];
// otherwise the handler runs. It suits a service that answers in batches, whose
// handlers would only wait. It must follow Handle, and precede serving.
func (s *Server) Intercept(name string, start func(Taken) bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	service := s.services[name]
	service.intercept = start
	s.services[name] = service
}

// Taken is an intercepted call. Nothing of it may be used once it is answered.
type Taken struct{ call *served }

// Context is what the handler's would have been.
func (t Taken) Context() context.Context { return t.call }

// Op is the call's operation.
func (t Taken) Op() uint16 { return t.call.op }

// Request is the call's message.
func (t Taken) Request() []byte { return t.call.request.B }

// Unsent returns the bytes of the answers to taken calls that wait for room on the call's connection.
func (t Taken) Unsent() int64 { return t.call.session.unsent.Load() }

var unsent atomic.Int64

// UnsentBytes is the sum of [Taken.Unsent] for all of the process's connections.
func UnsentBytes() int64 { return unsent.Load() }

func (s *session) countUnsent(bytes int) {
	s.unsent.Add(int64(bytes))
	unsent.Add(int64(bytes))
}

// Replies answers taken calls, with one write for each connection. The zero value
// is ready. Its methods never wait for a peer.
type Replies struct{ senders []*sender }

// Add answers a call with what a Handler would return, and keeps no reference to
// reply. The answer may stay unsent until Flush.
func (r *Replies) Add(t Taken, reply []byte, err error) {
	k, s := t.call, t.call.session
	h, reply := k.answer(reply, err)
	switch queued, first := s.out.hold(h, reply); {
	case !queued:
		s.countUnsent(len(reply))
		go func(reply []byte) {
			s.reply(h, reply)
			s.countUnsent(-len(reply))
			s.finish(k)
		}(slices.Clone(reply))
		return
	case first:
		r.senders = append(r.senders, s.out)
	}
	s.finish(k)
}

// Defer is Add for a call whose caller has most likely had its answer by a [Detour]. The reply gets no packet of its
// own. It leaves with the connection's next message, which may be the answer to a ping, or once many have gathered.
func (r *Replies) Defer(t Taken, reply []byte) {
	k, s := t.call, t.call.session
	if s.out.postpone(k.answer(reply, nil)) {
		s.finish(k)
	} else {
		r.Add(t, reply, nil)
	}
}

// Flush sends the answers.
func (r *Replies) Flush() {
	rest := r.senders
	for r.senders = nil; len(rest) > flushGroup; rest = rest[flushGroup:] {
		go flushEach(rest[:flushGroup])
	}
	flushEach(rest)
}

func flushEach(senders []*sender) {
	for _, s := range senders {
		s.Flush()
	}
}

// hold queues a message without writing it, if that needs no wait. If it is the
// first that the queue holds so, the caller must call flush.
func (s *sender) hold(h header, payload []byte) (queued, first bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(payload) > maxPayload || len(s.queue) >= messageLimit || s.err != nil {
		return false, false
	}
	first, s.promised = !s.promised, true
	s.queue = appendFrame(s.queue, h, payload)
	return true, first
}

// postpone queues a message that nobody will flush, unless the queue would no longer fit a packet.
func (s *sender) postpone(h header, payload []byte) (queued bool) {
	const mostPostponed = 1200
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.queue)+headerSize+len(payload) > mostPostponed || s.err != nil {
		return false
	}
	s.queue = appendFrame(s.queue, h, payload)
	return true
}

// Flush writes what is queued, without waiting.
func (s *sender) Flush() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.queue) > 0 && !s.flushing {
		s.flushOnce()
	}
}

// intercepted offers k to the service, and reports whether it was taken.
func (s *session) intercepted(k *served) bool {
	if s.intercept == nil || k.streamed {
		return false
	}
	k.began = time.Since(epoch)
	return s.intercept(Taken{k})
}
