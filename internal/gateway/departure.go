package gateway

import (
	"context"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/placewell/placewell/internal/transport/rpc"
)

// disconnectGrace is how old an HTTP/1 request must be before its handler hears that the client
// has stopped sending. A client that half-closes does so at once, and most requests are over by then.
const disconnectGrace = 50 * time.Millisecond

// disconnectNotifier tells a handler that its HTTP/1 client has stopped sending. That client has either
// left or half-closed, and only a write can show which. So the call stays open for the answer.
type disconnectNotifier struct {
	due  time.Time
	left atomic.Bool
	call atomic.Pointer[rpc.Stream]
}

// Run implements lifetime.Runner, for the end of the client's context.
func (d *disconnectNotifier) Run() {
	time.AfterFunc(time.Until(d.due), func() {
		d.left.Store(true)
		if call := d.call.Load(); call != nil {
			call.Interrupt()
		}
	})
}

func (c *client) Opened(call *rpc.Stream) {
	if c.departure.call.Store(call); c.departure.left.Load() {
		call.Interrupt()
	}
}

// followClient passes the end of the client's context on to the handler.
func (q *request) followClient() {
	if q.r.ProtoMajor == 1 {
		q.departure.due = q.arrived.Add(disconnectGrace)
		q.toClient.OnEnd(q.r.Context(), &q.departure)
	} else {
		q.life.Follow(q.r.Context(), &q.toClient)
	}
}

// whileWanted returns a context that ends only if the client is known to take no answer.
func (q *request) whileWanted() context.Context {
	if q.r.ProtoMajor == 1 {
		return context.Background()
	}
	return q.r.Context()
}

type connKey struct{}

func withConn(ctx context.Context, conn net.Conn) context.Context {
	return context.WithValue(ctx, connKey{}, conn)
}

// socketOf returns the TCP connection on which a request came, or nil.
func socketOf(r *http.Request) *net.TCPConn {
	for conn := r.Context().Value(connKey{}); ; {
		switch c := conn.(type) {
		case *net.TCPConn:
			return c
		case interface{ NetConn() net.Conn }:
			conn = c.NetConn()
		default:
			return nil
		}
	}
}
