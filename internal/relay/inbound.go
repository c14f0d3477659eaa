package relay

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"sync"

	"github.com/placewell/placewell/internal/field"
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
	start   func()
	request *http.Request
	trailer http.Header // set before err is io.EOF

	mu      sync.Mutex
	changed sync.Cond
	unread  []byte // of an offer that is waiting
	err     error
}

func newBody(ctx context.Context, x *Exchange, r *http.Request) *body {
	b := &body{request: r}
	b.changed.L = &b.mu
	b.start = sync.OnceFunc(func() {
		go func() {
			defer context.AfterFunc(ctx, func() { b.end(ctx.Err()) })()
			err := x.send(appendChunk(nil, chunkWantBody, nil))
			if err == nil {
				b.trailer, err = x.receive(b.offer)
			}
			b.end(cmp.Or(err, io.EOF))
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

func (b *body) Close() error {
	b.end(io.ErrClosedPipe)
	return nil
}

func (b *body) Read(p []byte) (int, error) {
	b.start()
	b.mu.Lock()
	defer b.mu.Unlock()
	for len(b.unread) == 0 && b.err == nil {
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

// tunnel is a hijacked connection. The handler has one end of a pipe, which gives
// it deadlines, and two goroutines join the other end to the stream.
type tunnel struct {
	near net.Conn
	done chan struct{}
}

// Hijack takes over the client's connection. The handler must either have called
// WriteHeader, or begin by writing a response's head.
func (x *Exchange) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	x.mu.Lock()
	defer x.mu.Unlock()
	switch {
	case x.err != nil:
		return nil, nil, x.err
	case !x.http1 || x.bodyStreamed || x.Streaming():
		return nil, nil, fmt.Errorf("%w: only HTTP/1 with nothing streamed yet can be hijacked", http.ErrNotSupported)
	}
	near, far := net.Pipe()
	t := &tunnel{near: near, done: make(chan struct{})}
	x.tunnel, x.err = t, http.ErrHijacked
	x.streaming.Store(true)
	head := append([]byte(nil), x.pending.B[:x.headSize]...)
	stop := context.AfterFunc(x.ctx, func() { near.Close() })
	go func() {
		defer close(t.done)
		defer stop()
		defer near.Close()
		x.splice(near, head)
	}()
	return far, bufio.NewReadWriter(bufio.NewReader(far), bufio.NewWriter(far)), nil
}

// splice runs until either side closes. The gateway must add to the head, so one
// that the handler writes by itself is parsed.
func (x *Exchange) splice(near net.Conn, head []byte) {
	from := bufio.NewReaderSize(near, copySize)
	if len(head) == 0 {
		response, err := http.ReadResponse(from, nil) //nolint:bodyclose // the body is the rest of the tunnel
		if err != nil {
			return
		}
		if response.TransferEncoding != nil {
			response.Header["Transfer-Encoding"] = response.TransferEncoding
		}
		head = appendHead(nil, response.StatusCode, response.Header)
	}
	if x.send(appendChunk(nil, chunkUpgrade, head)) != nil {
		return
	}
	go func() {
		defer near.Close()
		_, _ = x.receive(near.Write) // the handler sees any failure as the end
	}()
	_ = sendData(from, x.send) // and so does the client
}
