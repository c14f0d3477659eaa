package express

import (
	"bufio"
	"cmp"
	"context"
	"maps"
	"net"
	"net/http"
	"time"

	"github.com/placewell/placewell/internal/transport/buffer"
)

// maxResponse is the largest body that is held until the handler returns.
const maxResponse = 64 << 10

// writer holds a response until its handler returns. Once that will not do, it passes
// everything on to a writer that net/http has lent it.
type writer struct {
	conn     *conn
	header   http.Header
	status   int
	body     *buffer.Buffer
	deadline time.Time
	full     *borrowedWriter
}

func (w *writer) Header() http.Header {
	if w.full != nil {
		return w.full.Header()
	}
	return w.header
}

func (w *writer) WriteHeader(status int) {
	if w.full != nil || status < http.StatusOK {
		w.inFull().WriteHeader(status)
	} else if w.status == 0 {
		w.status = status
	}
}

func (w *writer) Write(p []byte) (int, error) {
	if w.full != nil || len(w.held())+len(p) > maxResponse {
		return w.inFull().Write(p)
	}
	if w.WriteHeader(http.StatusOK); w.body == nil {
		w.body = buffer.Get(len(p))
	}
	w.body.B = buffer.Append(w.body.B, p)
	return len(p), nil
}

func (w *writer) held() []byte {
	if w.body == nil {
		return nil
	}
	return w.body.B
}

// These serve http.ResponseController.

func (w *writer) FlushError() error { return http.NewResponseController(w.inFull()).Flush() }

func (w *writer) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	return http.NewResponseController(w.inFull()).Hijack()
}

// SetReadDeadline has nothing to bound, since the body is in memory.
func (*writer) SetReadDeadline(time.Time) error { return nil }

func (w *writer) SetWriteDeadline(t time.Time) error {
	if w.deadline = t; w.full != nil {
		return http.NewResponseController(w.full.ResponseWriter).SetWriteDeadline(t)
	}
	return nil
}

// inFull hands the connection to net/http, unless it has it, and repeats to its writer
// all that the handler has done so far.
func (w *writer) inFull() http.ResponseWriter {
	if w.full == nil {
		c := w.conn
		w.full = c.borrowWriter()
		context.AfterFunc(w.full.ctx, c.life.Cancel)
		maps.Copy(w.full.Header(), w.header)
		_ = w.SetWriteDeadline(w.deadline)
		if w.status != 0 {
			w.full.WriteHeader(w.status)
		}
		if len(w.held()) > 0 {
			_, _ = w.full.Write(w.held()) // the next write fails too
		}
	}
	return w.full.ResponseWriter
}

// finish ends the response, and reports whether the lane may keep the connection.
func (w *writer) finish(returned bool, now time.Time) (keep bool) {
	if returned && w.full == nil {
		keep = w.send(now)
	}
	if w.body != nil {
		w.body.Free()
	}
	if w.full != nil {
		w.full.ended <- returned
	}
	clear(w.header)
	w.status, w.body, w.deadline = 0, nil, time.Time{}
	return keep
}

func (w *writer) send(now time.Time) (keep bool) {
	out := buffer.Get(len(w.held()) + 512)
	defer out.Free()
	if w.conn.server.closing.Load() {
		w.header.Set("Connection", "close")
	}
	var plain bool
	if out.B, plain = appendResponse(out.B, cmp.Or(w.status, http.StatusOK), w.header, w.held(), now); !plain {
		w.inFull()
		return false
	}
	if !w.deadline.IsZero() {
		_ = w.conn.SetWriteDeadline(w.deadline)
		defer w.conn.SetWriteDeadline(time.Time{}) //nolint:errcheck // as for every deadline
	}
	_, err := w.conn.Write(out.B)
	return err == nil && !asksToClose(w.header)
}
