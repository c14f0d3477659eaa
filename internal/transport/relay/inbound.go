package relay

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"os"
	"sync"

	"github.com/placewell/placewell/internal/base/field"
)

// receive passes what the client sends to write, and returns the trailer.
func (x *Exchange) receive(write func([]byte) (int, error)) (http.Header, error) {
	chunks := chunkReader{from: x.stream}
	defer chunks.free()
	for {
		kind, payload, err := chunks.next()
		switch {
		case err != nil:
			return nil, fmt.Errorf("%w: %s", io.ErrUnexpectedEOF, err.Error())
		case kind == chunkEnd:
			d := decoder{Reader: field.Read(payload)}
			trailer := d.header()
			return trailer, d.End()
		case kind != chunkData:
			return nil, fmt.Errorf("%w: %s", io.ErrUnexpectedEOF, payload)
		}
		if _, err := write(payload); err != nil {
			return nil, err
		}
	}
}

// body is a streamed request body. Another goroutine receives it, so that Close and the
// end of the handler's context interrupt a Read. An io.Pipe would wake that for each Read.
type body struct {
	exchange *Exchange
	start    func()
	request  *http.Request
	readBy   deadline
	trailer  http.Header // set before err is io.EOF

	mu      sync.Mutex
	changed sync.Cond
	unread  []byte // of an offer that is waiting
	err     error
}

func newBody(ctx context.Context, x *Exchange, r *http.Request) *body {
	b := &body{exchange: x, request: r}
	b.changed.L = &b.mu
	b.start = sync.OnceFunc(func() {
		go func() {
			defer context.AfterFunc(ctx, func() { b.end(ctx.Err()) })()
			err := x.send(appendChunk(nil, chunkWantBody, nil), nil)
			if err == nil {
				b.trailer, err = x.receive(b.offer)
			}
			b.end(cmp.Or(err, io.EOF))
			x.inputEnded()
		}()
	})
	return b
}

// offer returns once the handler has read all of p, or the body has ended.
func (b *body) offer(p []byte) (int, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.changed.Broadcast()
	for b.unread = p; len(b.unread) > 0 && b.err == nil; {
		b.changed.Wait()
	}
	n := len(p) - len(b.unread)
	b.unread = nil
	return n, b.err
}

func (b *body) end(err error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.err = cmp.Or(b.err, err)
	b.changed.Broadcast()
}

// wake lets a Read look at its deadline.
func (b *body) wake() { b.end(nil) }

func (b *body) Close() error {
	b.end(http.ErrBodyReadAfterClose)
	b.readBy.clear()
	return nil
}

func (b *body) Read(p []byte) (int, error) {
	b.start()
	b.exchange.countWait(1)
	defer b.exchange.countWait(-1)
	b.mu.Lock()
	defer b.mu.Unlock()
	for b.err == nil {
		if b.readBy.passed() {
			return 0, os.ErrDeadlineExceeded
		}
		if len(b.unread) > 0 {
			break
		}
		b.changed.Wait()
	}
	if b.err == nil {
		n := copy(p, b.unread)
		if b.unread = b.unread[n:]; len(b.unread) == 0 {
			b.changed.Broadcast()
		}
		return n, nil
	}
	if errors.Is(b.err, io.EOF) && len(b.trailer) > 0 {
		if b.request.Trailer == nil {
			b.request.Trailer = http.Header{}
		}
		maps.Copy(b.request.Trailer, b.trailer)
	}
	return 0, b.err
}
