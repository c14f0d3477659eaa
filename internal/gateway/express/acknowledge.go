package express

import (
	"context"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"time"
)

// An acknowledgement is a 100 Continue and the start of a second one, which is completed just before the response.
// Chromium takes a clean end of the connection after a whole interim response for an empty 200. After these bytes it finds no such status.
const acknowledgement, restOfAcknowledgement = "HTTP/1.1 100 Continue\r\n\r\nHTTP/1.1 1", "00 Continue\r\n\r\n"

// requestCountKey finds the number of requests that have begun on a connection that net/http has.
type requestCountKey struct{}

func withRequestCount(ctx context.Context, earlier int64) context.Context {
	count := new(atomic.Int64)
	count.Store(earlier)
	return context.WithValue(ctx, requestCountKey{}, count)
}

// Reused reports whether a request's connection has carried another request. Only its handler may call it.
func Reused(w http.ResponseWriter, r *http.Request) bool {
	if x, inLane := w.(*Exchange); inLane {
		return x.conn.answered > 0
	}
	count, ok := r.Context().Value(requestCountKey{}).(*atomic.Int64)
	return ok && count.Load() > 1
}

// Acknowledge tells an HTTP/1.1 client that its request has arrived, by a 100 Continue that it did not ask for, and reports whether
// it did so. The response then says that it is the connection's last, since nginx passes on all that follows such a 100 as one body.
//
// Node's fetch fails at such a 100, whatever User-Agent it is given. It spells Host in lower case, so no such connection gets one.
func Acknowledge(w http.ResponseWriter, r *http.Request, deadline time.Time) (sent bool, err error) {
	ctx := r.Context()
	if x, inLane := w.(*Exchange); inLane {
		x.inFull()
		if ctx = x.full.ctx; ctx.Value(handoverKey{}) == nil {
			return false, net.ErrClosed
		}
	}
	h, ok := ctx.Value(handoverKey{}).(*handover)
	if !ok || h.framing.lowerCaseHost.Load() {
		return false, nil
	}
	w.Header().Set("Connection", "close")
	_ = h.SetWriteDeadline(deadline) // The write then fails too.
	_, err = io.WriteString(h.Conn, acknowledgement)
	_ = h.SetWriteDeadline(time.Time{})
	h.owed = restOfAcknowledgement
	return true, err
}

func (h *handover) Write(p []byte) (int, error) {
	if owed := h.owed; owed != "" {
		h.owed = ""
		if _, err := io.WriteString(h.Conn, owed); err != nil {
			return 0, err
		}
	}
	return h.Conn.Write(p)
}
