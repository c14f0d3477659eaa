package express

import (
	"bufio"
	"cmp"
	"context"
	"maps"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"sync"
	"time"

	"github.com/placewell/placewell/internal/transport/buffer"
	"github.com/placewell/placewell/internal/transport/header"
	"github.com/placewell/placewell/internal/transport/rawsock"
)

// maxResponse is the largest body that is held until the handler returns.
const maxResponse = 64 << 10

// Handler serves the requests that stay in the lane.
type Handler interface{ ServeExpress(x *Exchange) }

// Exchange is a request in the lane, and the http.ResponseWriter for it. It holds a response until
// its handler returns. Once that will not do, it passes everything on to a writer that net/http lends it.
type Exchange struct {
	conn *conn
	// Fields is the request's header, in place of Request.Header, which is nil.
	Fields header.List
	values []string
	// head and content are as they came, in case net/http must read them again.
	head, content string

	// encoded is the whole response, as of respondedAt, once that is known to be plain. Until then it is empty.
	encoded     []byte
	respondedAt time.Time
	closes      bool

	header   http.Header
	status   int
	written  *buffer.Buffer
	deadline time.Time
	full     *borrowedWriter

	Request http.Request
	url     url.URL
	body    body
}

var exchanges = sync.Pool{New: func() any { return &Exchange{header: http.Header{}} }}

func newExchange(c *conn) *Exchange {
	x := exchanges.Get().(*Exchange)
	x.conn, x.Request = c, *c.blank
	return x
}

func (x *Exchange) free() {
	if x.written != nil {
		x.written.Free()
	}
	if len(x.header) > 0 {
		clear(x.header)
	}
	*x = Exchange{Fields: x.Fields[:0], values: x.values[:0], encoded: buffer.Reuse(x.encoded), header: x.header}
	exchanges.Put(x)
}

// LocalAddr returns the address that the client connected to, if it used TCP.
func (x *Exchange) LocalAddr() netip.AddrPort { return x.conn.local }

// Respond is a cheaper way to give a whole response than Header, WriteHeader and Write. If it
// reports true, the handler may do no more with the response. Otherwise it has done nothing.
func (x *Exchange) Respond(status int, fields header.List, body []byte) bool {
	untouched := len(x.header) == 0 && x.status == 0 && x.full == nil
	return untouched && len(body) <= maxResponse && !x.conn.server.endsConnections() && x.encode(status, fields, body)
}

func (x *Exchange) encode(status int, fields header.List, body []byte) (plain bool) {
	x.respondedAt, x.closes = time.Now(), fields.Values("Connection") != nil
	x.encoded, plain = appendResponse(buffer.Grow(x.encoded, len(body)+512), status, fields, body, x.respondedAt)
	if !plain {
		x.encoded = x.encoded[:0]
	}
	return plain
}

// Header implements http.ResponseWriter.
func (x *Exchange) Header() http.Header {
	if x.full != nil {
		return x.full.Header()
	}
	return x.header
}

// WriteHeader implements http.ResponseWriter.
func (x *Exchange) WriteHeader(status int) {
	if x.full != nil || status < http.StatusOK {
		x.inFull().WriteHeader(status)
	} else if x.status == 0 {
		x.status = status
	}
}

// Write implements http.ResponseWriter.
func (x *Exchange) Write(p []byte) (int, error) {
	if x.full != nil || len(x.held())+len(p) > maxResponse {
		return x.inFull().Write(p)
	}
	x.WriteHeader(http.StatusOK)
	if x.written == nil {
		x.written = buffer.Get(len(p))
	}
	x.written.B = buffer.Append(x.written.B, p)
	return len(p), nil
}

func (x *Exchange) held() []byte {
	if x.written == nil {
		return nil
	}
	return x.written.B
}

// FlushError serves http.ResponseController.
func (x *Exchange) FlushError() error { return http.NewResponseController(x.inFull()).Flush() }

// Hijack serves http.ResponseController.
func (x *Exchange) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	return http.NewResponseController(x.inFull()).Hijack()
}

// SetReadDeadline has nothing to bound, since the body is in memory.
func (*Exchange) SetReadDeadline(time.Time) error { return nil }

// SetWriteDeadline serves http.ResponseController.
func (x *Exchange) SetWriteDeadline(t time.Time) error {
	x.deadline = t
	if x.full != nil {
		return http.NewResponseController(x.full.ResponseWriter).SetWriteDeadline(t)
	}
	return nil
}

// inFull hands the connection to net/http, unless it has it, and repeats to its writer
// all that the handler has done so far.
func (x *Exchange) inFull() http.ResponseWriter {
	if x.full == nil {
		c := x.conn
		x.full = c.borrowWriter(x.head + x.content)
		context.AfterFunc(x.full.ctx, c.life.Cancel)
		maps.Copy(x.full.Header(), x.header)
		_ = x.SetWriteDeadline(x.deadline)
		if x.status != 0 {
			x.full.WriteHeader(x.status)
		}
		if len(x.held()) > 0 {
			_, _ = x.full.Write(x.held()) // the next write fails too
		}
	}
	return x.full.ResponseWriter
}

// finish ends the response, and reports whether the lane may keep the connection.
func (x *Exchange) finish(returned bool) (keep bool) {
	if returned && len(x.encoded) == 0 && x.full == nil {
		if x.conn.server.endsConnections() {
			x.header.Set("Connection", "close")
		}
		if !x.encode(cmp.Or(x.status, http.StatusOK), header.Of(x.header, nil), x.held()) {
			x.inFull()
		}
	}
	if x.full != nil {
		x.full.ended <- returned
		return false
	}
	return returned && x.send() && !x.closes
}

func (x *Exchange) send() bool {
	rest := x.encoded
	if socket, ok := x.conn.Conn.(*rawsock.Conn); ok {
		rest = rest[socket.TryWrite(rest):]
		if len(rest) == 0 {
			return true
		}
	}
	if !x.deadline.IsZero() {
		_ = x.conn.SetWriteDeadline(x.deadline)
		defer x.conn.SetWriteDeadline(time.Time{}) //nolint:errcheck // as for every deadline
	}
	_, err := x.conn.Write(rest)
	return err == nil
}
