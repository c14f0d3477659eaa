package relay

import (
	"bufio"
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

// receive copies what the client sends to w, and returns the trailer.
func (x *Exchange) receive(w io.Writer) (http.Header, error) {
	chunks := chunkReader{from: bufio.NewReader(x.stream)}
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
		if _, err := w.Write(payload); err != nil {
			return nil, err
		}
	}
}

// body is a streamed request body. It goes through a pipe, so that Close and the
// end of the handler's context interrupt a Read.
type body struct {
	*io.PipeReader
	start   func()
	request *http.Request
	trailer http.Header // set before the pipe reports io.EOF
}

func newBody(ctx context.Context, x *Exchange, r *http.Request) *body {
	reader, writer := io.Pipe()
	b := &body{PipeReader: reader, request: r}
	b.start = sync.OnceFunc(func() {
		go func() {
			defer context.AfterFunc(ctx, func() { writer.CloseWithError(ctx.Err()) })()
			err := x.send(appendChunk(nil, chunkWantBody, nil))
			if err == nil {
				b.trailer, err = x.receive(writer)
			}
			writer.CloseWithError(err)
		}()
	})
	return b
}

func (b *body) Read(p []byte) (int, error) {
	b.start()
	n, err := b.PipeReader.Read(p)
	if errors.Is(err, io.EOF) && len(b.trailer) > 0 {
		if b.request.Trailer == nil {
			b.request.Trailer = http.Header{}
		}
		maps.Copy(b.request.Trailer, b.trailer)
	}
	return n, err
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
	case x.request.ProtoMajor != 1 || x.bodyStreamed || x.Streaming():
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
		_, _ = x.receive(near) // the handler sees any failure as the end
	}()
	_ = sendData(from, x.send) // and so does the client
}

// sendData sends all that it reads as data chunks. It returns nil at io.EOF.
func sendData(from io.Reader, send func([]byte) error) error {
	data, chunk := make([]byte, copySize), []byte(nil)
	for {
		n, err := from.Read(data)
		if n > 0 {
			chunk = appendChunk(chunk[:0], chunkData, data[:n])
			if err := send(chunk); err != nil {
				return err
			}
		}
		if err == io.EOF {
			return nil
		} else if err != nil {
			return err
		}
	}
}
