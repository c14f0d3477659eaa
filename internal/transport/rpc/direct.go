package rpc

import (
	"context"
	"errors"
	"io"
)

// A stream of small messages spends most of its time passing them between
// goroutines. These let the ends do without.

// TryWrite is Write if all of b can be sent without waiting. Otherwise it sends
// nothing and reports false.
func (s *Stream) TryWrite(b []byte) bool { return !s.writeDone && s.pipe.tryWrite(b) }

func (p *pipe) tryWrite(b []byte) bool {
	if len(b) > maxPayload {
		return false
	}
	p.mu.Lock()
	open := p.err == nil && p.spent+len(b) <= int(p.sendWindow)
	if open {
		p.spent += len(b)
	}
	p.mu.Unlock()
	if !open {
		return false
	}
	queued, _ := p.out.hold(header{kind: kindData, id: p.id}, b)
	if queued {
		p.out.Flush()
		return true
	}
	p.mu.Lock()
	p.spent -= len(b)
	p.mu.Unlock()
	return false
}

// Consume gives take all that arrives on the stream of a handler's ctx, in order,
// and mostly on the goroutine that reads the connection. Take must be quick, and
// must not keep the bytes. Consume returns take's first error, io.EOF at the
// stream's end, or that of ctx, and take is not called after that. The bytes of one
// TryWrite are never split.
func Consume(ctx context.Context, take func([]byte) error) error {
	stream, ok := StreamOf(ctx).(handlerStream)
	if !ok {
		return errors.New("the call has no stream")
	}
	return stream.pipe.consume(take)
}

// Consume is the function of that name, for the caller's end. It returns once the
// call has ended, if take has not failed before.
func (s *Stream) Consume(take func([]byte) error) error { return s.pipe.consume(take) }

func (p *pipe) consume(take func([]byte) error) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.take = take
	p.deliver(p.unread[p.offset:])
	p.unread, p.offset = nil, 0
	for p.err == nil && !p.eof {
		p.changed.Wait()
	}
	if p.take = nil; p.err == nil {
		return io.EOF
	}
	return p.err
}

// deliver is called with mu held.
func (p *pipe) deliver(b []byte) {
	if err := p.take(b); err != nil {
		p.err = err
		p.changed.Broadcast()
	} else if p.owed += len(b); p.owed >= int(p.creditStep) {
		p.out.control(header{kind: kindWindow, id: p.id, number: int64(p.owed)}, nil)
		p.owed = 0
	}
}
