package rpc

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/placewell/placewell/internal/base/cores"
	"github.com/placewell/placewell/internal/base/lifetime"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/transport/batchpoll"
	"github.com/placewell/placewell/internal/transport/buffer"
)

// replyRoom is the least that a request's buffer has to spare, for the reply.
const replyRoom = 512

// session is the serving end of a connection.
type session struct {
	binding
	life      context.Context // ends with the connection
	out       *sender
	workers   *workers
	slow      *lifetime.SlowList
	pressure  func() cores.Pressure
	anonymous bool
	offset    windowedMin  // for KeepDeadline
	unsent    atomic.Int64 // for Taken.Unsent

	// Only the reader uses these.
	parts      map[uint32]*buffer.Buffer // half-received requests; nil if refused
	assembling int                       // their capacity

	mu       sync.Mutex
	calls    table[served] // until the reply is queued
	overdue  overdue
	draining bool
	running  sync.WaitGroup
}

// read serves the connection until it ends, and then cancels its calls.
func (s *session) read(frames *frameReader) {
	_ = readFrames(s.out, frames, s.receive) // the caller finds out by itself
	s.out.stop()
	s.mu.Lock()
	defer s.mu.Unlock()
	for k := range s.calls.all() {
		k.Cancel()
	}
}

func (s *session) receive(h header, payload []byte) error {
	switch h.kind {
	case kindCall:
		return s.receiveCall(h, payload)
	case kindPing:
		s.out.control(header{kind: kindPong}, nil)
	case kindCancel:
		s.takeParts(h.id)
		if k := s.find(h.id); k != nil && h.flags&flagWaiting != 0 {
			k.interrupt()
		} else if k != nil {
			k.Cancel()
		}
	case kindData, kindEnd, kindWindow:
		if k := s.find(h.id); k != nil && k.streamed {
			return k.stream().receive(h, payload)
		}
	default:
		return fmt.Errorf("unexpected frame of kind %d", h.kind)
	}
	return nil
}

func (s *session) find(id uint32) *served {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.calls.get(id)
}

func (s *session) takeParts(id uint32) (request *buffer.Buffer, begun bool) {
	if len(s.parts) == 0 {
		return nil, false
	}
	request, begun = s.parts[id]
	if request != nil {
		s.assembling -= cap(request.B)
	}
	delete(s.parts, id)
	return request, begun
}

func (s *session) receiveCall(h header, payload []byte) error {
	more := h.flags&flagMore != 0
	request, begun := s.takeParts(h.id)
	switch {
	case begun:
	case !more:
		request = buffer.Get(len(payload) + replyRoom)
	case h.number <= 0 || h.number > MaxMessage || len(s.parts) >= MaxCalls:
		return errors.New("a request is over the limits")
	case !s.anonymous && s.assembling+int(h.number) <= maxAssembling:
		request = buffer.Get(int(h.number))
	}
	if request != nil {
		if len(payload) > cap(request.B)-len(request.B) {
			return errors.New("a request is longer than it said")
		}
		request.B = append(request.B, payload...)
	}
	switch {
	case more:
		s.parts[h.id] = request
		if request != nil {
			s.assembling += cap(request.B)
		}
	case request == nil:
		s.out.control(errorFrame(h.id, outcome.Refused("the connection has no room for so large a request")))
	default:
		return s.start(h, request)
	}
	return nil
}

func (s *session) start(h header, request *buffer.Buffer) error {
	k := &served{session: s, id: h.id, op: h.op, streamed: h.flags&flagStream != 0, request: request}
	k.delay, k.narrow, k.declinable = h.flags>>delayShift<<delayShift, h.flags&flagNarrow != 0, h.flags&flagDeclinable != 0
	if h.number > 0 {
		k.Until = time.Now().Add(time.Duration(h.number))
	}
	admitted, err := s.admit(k)
	if admitted && s.witness != nil {
		go s.dispatchWitnessed(k)
	} else if admitted && !s.intercepted(k) {
		s.workers.run(k)
	}
	return err
}

// admit notes that a call is under way, or refuses it. An error ends the connection.
func (s *session) admit(k *served) (bool, error) {
	limit := MaxCalls
	if s.anonymous {
		limit = maxAnonymousCalls
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case s.calls.get(k.id) != nil:
		return false, fmt.Errorf("call %d is already under way", k.id)
	case s.draining:
		s.out.control(errorFrame(k.id, outcome.Refused("%w", errClosing)))
	case s.full(limit):
		s.out.control(errorFrame(k.id, outcome.Refused("the limit of %d calls on one connection is reached", limit)))
	default:
		s.calls.add(k.id, k)
		countHeld(k.request, 1)
		s.running.Add(1)
		return true, nil
	}
	return false, nil
}

// serve runs a call on a worker.
func (s *session) serve(k *served) {
	if k.delay != 0 {
		batchpoll.GiveWay()
	}
	k.began = time.Since(epoch)
	var reply []byte
	err := errNoReturn
	defer func() { // so that a handler that calls runtime.Goexit is answered for
		s.reply(k.answer(reply, err))
		k.freeScratch()
		if k.afterReply != nil {
			k.afterReply()
		}
		s.finish(k)
	}()
	if ended := k.Err(); ended != nil {
		err = outcome.Refused("%w", ended)
	} else {
		request := k.request.B
		reply, err = s.handler(k, k.op, slices.Clip(request), request[len(request):])
	}
}

var errNoReturn = outcome.Unknown("the handler did not return")

// answer ends the call's context, and returns the message that carries its result.
func (k *served) answer(reply []byte, err error) (header, []byte) {
	k.Finish()
	if err == nil && len(reply) > MaxMessage {
		err = fmt.Errorf("a reply of %d bytes is over the limit of %d", len(reply), MaxMessage)
	}
	if err != nil {
		return errorFrame(k.id, err)
	}
	flags := k.delay
	if pressure := k.session.pressure; pressure != nil {
		flags |= uint8(pressure()) << pressureShift
	}
	return header{kind: kindReply, flags: flags, id: k.id, number: int64(k.workSince(k.began))}, reply
}

func (s *session) reply(h header, payload []byte) {
	s.mu.Lock()
	others := s.calls.size > 1
	s.mu.Unlock()
	// If this fails the connection is lost, which the caller will find out.
	_, _ = s.out.message(context.Background(), h, payload, others)
}

// finish forgets a call whose reply is queued.
func (s *session) finish(k *served) {
	countHeld(k.request, -1)
	k.request.Free()
	s.mu.Lock()
	s.calls.remove(k.id)
	s.leaveIfDrained()
	s.mu.Unlock()
	s.running.Done()
}

// drain starts no more calls, and ends the connection after the last.
func (s *session) drain() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.draining {
		s.draining = true
		s.out.control(header{kind: kindClosing}, nil)
		s.leaveIfDrained()
	}
}

// leaveIfDrained lets the client close first: closing a socket with unread bytes
// resets it, and the goodbye could be lost. The caller holds mu.
func (s *session) leaveIfDrained() {
	if s.draining && s.calls.size == 0 {
		s.out.control(header{kind: kindGoodbye}, nil)
		_ = s.out.socket.SetReadDeadline(time.Now().Add(linger)) // fails only if closed
	}
}
