package relay

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/placewell/placewell/internal/buffer"
	"github.com/placewell/placewell/internal/outcome"
	"github.com/placewell/placewell/internal/rpc"
)

var errFinished = errors.New("the handler has returned")

// A Runner runs a request in a process, by calling x.Run. If it does not, it
// returns an error instead, which must match outcome.ErrRefused.
type Runner = func(ctx context.Context, x *Exchange) (Result, error)

// Serve is the process's end of a call of Op, given an rpc.Handler's arguments.
func Serve(ctx context.Context, request, reply []byte, run Runner) ([]byte, error) {
	x := &Exchange{call: ctx}
	var err error
	if x.Route, x.bodyStreamed, err = x.request.decode(request); err != nil {
		return nil, outcome.Refused("%w", err)
	}
	x.pending, x.http1 = buffer.Get(0), x.request.ProtoMajor == 1
	result, err := run(ctx, x)
	if err != nil {
		return nil, err
	}
	return x.finish(result, reply), nil
}

// Exchange is a request in the process that runs it. It is the handler's
// http.ResponseWriter, with http.Flusher and http.Hijacker.
type Exchange struct {
	// Route is the index of the route in the program.
	Route int

	call         context.Context
	request      received // the handler may change it
	http1        bool
	bodyStreamed bool
	header       http.Header
	streaming    atomic.Bool
	tunnel       *tunnel

	// sending keeps chunks whole, since the body may be read while Write is called.
	sending sync.Mutex
	stream  io.ReadWriter

	// mu stops a goroutine that outlives the handler from using a freed buffer.
	mu       sync.Mutex
	ctx      context.Context // the handler's
	status   int
	pending  *buffer.Buffer // the encoded head, unless it was sent, and then body
	headSize int
	err      error // why nothing more can be written
}

// Run calls handler with the request, bound to ctx. If the handler hijacks the
// connection, Run also waits until that is closed or ctx is done. It does not
// recover from a panic.
func (x *Exchange) Run(ctx context.Context, handler http.Handler) {
	x.ctx = ctx
	r := &x.request.Request
	*r = *r.WithContext(ctx) // which allocates nothing
	if x.bodyStreamed {
		body := newBody(ctx, x, r)
		defer body.Close()
		r.Body = body
	}
	handler.ServeHTTP(x, r)
	if x.tunnel != nil {
		<-x.tunnel.done
	}
}

// Streaming reports whether the client has seen the start of the response. Any
// goroutine may call it.
func (x *Exchange) Streaming() bool { return x.streaming.Load() }

// Header returns the response's header.
func (x *Exchange) Header() http.Header {
	if x.header == nil {
		x.header = http.Header{}
	}
	return x.header
}

// WriteHeader fixes the status and header. Interim responses are dropped.
func (x *Exchange) WriteHeader(status int) {
	if status < 100 || status > 999 {
		panic(fmt.Sprintf("invalid WriteHeader code %d", status))
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	if status >= 200 || status == http.StatusSwitchingProtocols {
		x.fixHead(status)
	}
}

func (x *Exchange) fixHead(status int) {
	if x.status == 0 && x.err == nil {
		x.status = status
		x.pending.B = appendHead(x.pending.B, status, x.header)
		x.headSize = len(x.pending.B)
	}
}

// Write adds to the response's body.
func (x *Exchange) Write(p []byte) (int, error) {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.fixHead(http.StatusOK)
	if x.status < 200 && x.err == nil || x.status == http.StatusNoContent || x.status == http.StatusNotModified {
		return 0, http.ErrBodyNotAllowed
	}
	written := 0
	for x.err == nil {
		limit := MaxBuffered
		if x.Streaming() {
			limit = copySize
		}
		n := min(len(p)-written, limit-(len(x.pending.B)-x.headSize))
		x.pending.B = buffer.Append(x.pending.B, p[written:written+n])
		if written += n; written == len(p) {
			break
		}
		x.flush()
	}
	return written, x.err
}

// Flush sends what has been written to the client.
func (x *Exchange) Flush() { _ = x.FlushError() }

// FlushError is Flush, for http.ResponseController.
func (x *Exchange) FlushError() error {
	x.mu.Lock()
	defer x.mu.Unlock()
	if x.fixHead(http.StatusOK); x.err == nil {
		x.flush()
	}
	return x.err
}

// EnableFullDuplex does nothing, since an exchange always is.
func (x *Exchange) EnableFullDuplex() error { return nil }

func (x *Exchange) flush() {
	x.streaming.Store(true)
	head, body := x.pending.B[:x.headSize], x.pending.B[x.headSize:]
	chunks := buffer.Get(len(x.pending.B) + 16)
	defer chunks.Free()
	if len(head) > 0 {
		chunks.B = appendChunk(chunks.B, chunkHead, head)
	}
	if len(body) > 0 {
		chunks.B = appendChunk(chunks.B, chunkData, body)
	}
	x.err = x.send(chunks.B)
	x.pending.B, x.headSize = x.pending.B[:0], 0
}

// send writes whole chunks. Once it has succeeded, x.stream is set.
func (x *Exchange) send(chunks []byte) error {
	x.sending.Lock()
	defer x.sending.Unlock()
	if x.stream == nil {
		if x.stream = rpc.StreamOf(x.call); x.stream == nil {
			return net.ErrClosed
		}
	}
	_, err := x.stream.Write(chunks)
	return err
}

// finish encodes the Answer.
func (x *Exchange) finish(result Result, reply []byte) []byte {
	x.mu.Lock()
	defer x.mu.Unlock()
	if x.tunnel != nil {
		x.tunnel.near.Close()
	}
	defer func() {
		x.pending.Free()
		x.pending, x.err = nil, errFinished
	}()
	if result.Outcome != Done || x.tunnel != nil {
		return (&Answer{Result: result}).Append(reply)
	}
	x.fixHead(http.StatusOK)
	reply = rpc.RoomFor(x.call, reply, len(x.pending.B)+16)
	reply = append(appendResult(reply, result), x.pending.B[:x.headSize]...)
	if x.headSize == 0 {
		reply = appendHead(reply, 0, nil)
	}
	return (&Answer{Trailer: trailerOf(x.header), Body: x.pending.B[x.headSize:]}).appendTail(reply)
}

// trailerOf collects what a handler has set in either of net/http's two ways.
func trailerOf(h http.Header) (trailer http.Header) {
	set := func(name string, values []string) {
		if trailer == nil {
			trailer = http.Header{}
		}
		trailer[name] = values
	}
	for _, declared := range h["Trailer"] {
		for name := range strings.SplitSeq(declared, ",") {
			if name = http.CanonicalHeaderKey(strings.TrimSpace(name)); len(h[name]) > 0 {
				set(name, h[name])
			}
		}
	}
	for name, values := range h {
		if name, ok := strings.CutPrefix(name, http.TrailerPrefix); ok {
			set(http.CanonicalHeaderKey(name), values)
		}
	}
	return trailer
}
