package rpc

import (
	"cmp"
	"context"
	"io"
)

// A Pipe is either end of a Stream. Its own methods spare bulk data a copy.
type Pipe interface {
	io.ReadWriter
	// Swap is Read, but returns all that has arrived, in a buffer that is then the caller's.
	// It takes over spent, which is nil or an earlier result.
	Swap(spent []byte) ([]byte, error)
	// WriteAfter writes head and then b.
	WriteAfter(head, b []byte) error
}

// Stream is a call that also carries bytes in both directions. A writer waits
// while the other end has 256 KiB unread, and other calls go on meanwhile. One
// goroutine may read while another writes.
type Stream struct {
	call      call
	pipe      pipe
	writeDone bool
}

// Open starts a call whose handler can use StreamOf. It does not wait for the
// server, so a refusal may come later. Every error of its own is a refusal. The
// call is bound to ctx, and the caller must Close it.
func (c *Conn) Open(ctx context.Context, op uint16, request []byte) (*Stream, error) {
	s := new(Stream)
	if err := c.open(ctx, s, header{kind: kindCall, flags: flagStream, op: op}, request); err != nil {
		return nil, err
	}
	return s, nil
}

func (c *Conn) open(ctx context.Context, s *Stream, h header, request []byte) error {
	s.pipe.init(c.out, 0)
	s.call.pipe = &s.pipe
	if h.flags&flagNarrow != 0 {
		s.pipe.sendWindow, s.pipe.creditStep = narrowWindow, narrowWindow/2
	}
	if err := c.start(ctx, &s.call, h, request); err != nil {
		return err
	}
	s.call.follow(ctx, c)
	return nil
}

// Read returns what the handler wrote, and then io.EOF if the handler succeeded,
// or else the error of Result.
func (s *Stream) Read(b []byte) (int, error) {
	n, err := s.pipe.read(b)
	return n, s.explain(err, io.EOF)
}

// Swap implements Pipe.
func (s *Stream) Swap(spent []byte) ([]byte, error) {
	arrived, err := s.pipe.swap(spent)
	return arrived, s.explain(err, io.EOF)
}

// explain replaces an error of the pipe by that of Result, or by ended if the handler has succeeded.
func (s *Stream) explain(err, ended error) error {
	if err == nil {
		return nil
	}
	_, err = s.Result()
	return cmp.Or(err, ended)
}

// AwaitData waits until Read would not, and reports whether it would give bytes.
func (s *Stream) AwaitData() bool {
	s.pipe.mu.Lock()
	defer s.pipe.mu.Unlock()
	return s.pipe.awaitData()
}

// Write sends bytes to the handler. If the call has ended, it returns the error
// of Result, or io.ErrClosedPipe if the handler succeeded without them.
func (s *Stream) Write(b []byte) (int, error) { return s.write(nil, b) }

// WriteAfter implements Pipe.
func (s *Stream) WriteAfter(head, b []byte) error {
	_, err := s.write(head, b)
	return err
}

func (s *Stream) write(head, b []byte) (int, error) {
	if s.writeDone {
		return 0, errWriteEnd
	}
	n, err := s.pipe.write(s.call.ctx, head, b)
	return n, s.explain(err, io.ErrClosedPipe)
}

// CloseWrite makes the handler read io.EOF after what has been written. If the
// call has failed, Result says so.
func (s *Stream) CloseWrite() error {
	if !s.writeDone {
		s.writeDone = true
		s.call.conn.out.control(header{kind: kindEnd, id: s.call.id}, nil)
	}
	return nil
}

// Result waits for the call to end, and returns what Call would have.
func (s *Stream) Result() ([]byte, error) {
	s.pipe.awaitEnd()
	return s.call.conn.result(&s.call)
}

// Interrupt asks the handler to stop, but leaves the call open for its answer; see
// [OnInterrupt]. Any goroutine may call it, also after the call has ended.
func (s *Stream) Interrupt() {
	c := s.call.conn
	c.mu.Lock()
	id, waiting := s.call.id, c.calls.get(s.call.id) == &s.call
	c.mu.Unlock()
	if waiting {
		c.out.control(header{kind: kindCancel, flags: flagWaiting, id: id}, nil)
	}
}

// Close cancels the call, unless it has ended. The connection then refers to s
// no longer, provided that the call's context has not ended.
func (s *Stream) Close() error {
	s.call.link.Break()
	s.call.conn.abandon(&s.call, context.Canceled)
	return nil
}

// StreamOf returns the handler's end of a Stream, given the handler's context.
// It fails once that context is done. It is nil if the call was made by Call.
func StreamOf(ctx context.Context) Pipe {
	k, ok := ctx.Value(servedKey{}).(*served)
	if !ok || !k.streamed {
		return nil
	}
	p := k.stream()
	context.AfterFunc(k, func() { p.end(k.Err()) })
	return handlerStream{k, p}
}

// Narrow reports whether the caller asked for a narrow stream, given the handler's context.
func Narrow(ctx context.Context) bool {
	k, ok := ctx.Value(servedKey{}).(*served)
	return ok && k.narrow
}

// BreakStream makes the handler's end of a Stream fail with err, even in a write that is
// waiting. The handler can still reply.
func BreakStream(ctx context.Context, err error) {
	if k, ok := ctx.Value(servedKey{}).(*served); ok && k.streamed {
		k.stream().end(err)
	}
}

type handlerStream struct {
	ctx  context.Context
	pipe *pipe
}

func (s handlerStream) Read(b []byte) (int, error)  { return s.pipe.read(b) }
func (s handlerStream) Write(b []byte) (int, error) { return s.pipe.write(s.ctx, nil, b) }

func (s handlerStream) Swap(spent []byte) ([]byte, error) { return s.pipe.swap(spent) }

func (s handlerStream) WriteAfter(head, b []byte) error {
	_, err := s.pipe.write(s.ctx, head, b)
	return err
}
