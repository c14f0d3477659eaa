package gateway

import (
	"context"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/placewell/placewell/internal/transport/rpc"
)

const (
	// disconnectGrace is how long an HTTP/1 request runs before its handler hears that the client
	// has stopped sending. A client that half-closes does so at once, and most requests are over by then.
	disconnectGrace = 50 * time.Millisecond
	// slowKeyed is how long a request with a key runs before its client is watched. It runs on
	// whatever the client does, so that is only to count the clients who gave up, and admission
	// does not count those who leave sooner.
	slowKeyed = 200 * time.Millisecond
)

// startLife starts the request's timeout, and has its client followed. The usual request
// ends before either needs a timer or a goroutine. EndLife must follow.
func (q *request) startLife(now time.Time, timeout time.Duration) {
	list := &q.gateway.plain
	if q.key != "" {
		list = &q.gateway.keyed
	}
	q.began, q.life.OnSlow = now, (*slowRequest)(q)
	q.life.Start(list, now, timeout)
	if q.key == "" && q.r.ProtoMajor != 1 {
		q.followsClient = true
		q.life.Follow(q.r.Context(), &q.toClient)
	}
}

func (q *request) endLife() {
	reusable := q.life.Finish()
	if q.followsClient && !q.toClient.Break() || !reusable {
		q.shared = true
	}
}

// slowRequest is a request as the lifetime.Runner for when it has turned out to be slow.
type slowRequest request

func (q *slowRequest) Run() {
	if q.lane != nil {
		q.lane.WatchClient()
	}
	if q.key == "" && q.r.ProtoMajor == 1 {
		q.followsClient = true
		q.toClient.OnEnd(q.r.Context(), &q.departure)
	}
}

// contextFor returns the client's context, for a wait of up to d before the request runs.
func (q *request) contextFor(d time.Duration) context.Context {
	if q.lane != nil && time.Since(q.arrived)+d > disconnectGrace {
		q.lane.WatchClient()
	}
	return q.r.Context()
}

// disconnectNotifier tells a handler that its HTTP/1 client has stopped sending. That client has either
// left or half-closed, and only a write can show which. So the call stays open for the answer.
type disconnectNotifier struct {
	left atomic.Bool
	call atomic.Pointer[rpc.Stream]
	// answered is set once the client has the whole response, which tells it to close the connection.
	answered atomic.Bool
}

// Run implements lifetime.Runner, for the end of the client's context.
func (d *disconnectNotifier) Run() {
	if d.answered.Load() {
		return
	}
	d.left.Store(true)
	if call := d.call.Load(); call != nil {
		call.Interrupt()
	}
}

func (c *client) Opened(call *rpc.Stream) {
	c.departure.call.Store(call)
	if c.departure.left.Load() {
		call.Interrupt()
	}
	if c.overlap.lost.Load() {
		call.Close()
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
