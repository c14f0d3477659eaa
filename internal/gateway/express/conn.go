package express

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"net/netip"
	"runtime/debug"
	"slices"
	"sync/atomic"
	"time"

	"github.com/placewell/placewell/internal/base/lifetime"
)

const (
	// A connection's buffer starts at initialBufferBytes. No request in the lane is over maxRequest.
	initialBufferBytes, maxRequest = 4 << 10, 16 << 10
	// bodyTimeout is how long the lane waits for a body that follows its head.
	bodyTimeout = 250 * time.Millisecond
	// spareLineEnds is how many bytes of line ends old clients may send after a POST, as in net/http.
	spareLineEnds = 4
	// The deadline of an idle connection is moved on once it has lost this part of its length.
	idleSlack = 64
)

// conn is a client's connection. One goroutine reads it and runs its requests.
type conn struct {
	net.Conn
	server *Server
	tls    *tls.ConnectionState
	life   connContext
	// busy is set from a request's first byte to its response, and by Shutdown for good.
	busy atomic.Bool
	// restedAt is when it was accepted or last answered, since the server's epoch.
	restedAt atomic.Int64

	unread []byte
	// idleSince is when the read deadline was set for idleness, or zero if it is another.
	idleSince time.Time
	watcher   disconnectWatcher
	afterPost bool
	// answered counts the requests that the lane has finished.
	answered int64

	// blank is what all of its requests have in common.
	blank *http.Request
	local netip.AddrPort
}

// connContext is the context of a connection's requests.
type connContext struct {
	lifetime.Context
	values context.Context
}

func (l *connContext) Value(key any) any { return l.values.Value(key) }

func newConn(s *Server, socket net.Conn) *conn {
	c := &conn{Conn: socket, server: s}
	c.restedAt.Store(int64(time.Since(s.epoch)))
	return c
}

// Errors in setting a deadline are dropped throughout: the next read or write has them too.

func (c *conn) serve() {
	_ = c.SetDeadline(time.Now().Add(c.server.full.ReadHeaderTimeout))
	if secure, ok := c.Conn.(*tls.Conn); ok {
		err := secure.Handshake()
		state := secure.ConnectionState()
		c.tls = &state
		if err != nil || state.NegotiatedProtocol == "h2" {
			_ = c.SetDeadline(time.Time{})
			c.server.handed.give(secure)
			return
		}
	}
	_ = c.SetWriteDeadline(time.Time{})
	c.unread = make([]byte, 0, initialBufferBytes)
	c.life.values = c.server.connContext(context.WithValue(context.Background(), http.LocalAddrContextKey, c.LocalAddr()), c.Conn)
	c.blank = (&http.Request{
		Proto: "HTTP/1.1", ProtoMajor: 1, ProtoMinor: 1, Body: http.NoBody, RemoteAddr: c.RemoteAddr().String(), TLS: c.tls,
	}).WithContext(&c.life)
	if addr, ok := c.LocalAddr().(*net.TCPAddr); ok {
		c.local = addr.AddrPort()
	}
	for c.arrived() {
		keep, handedOver := c.exchange()
		if handedOver {
			return
		}
		c.busy.Store(false)
		if !keep || c.server.closing.Load() {
			break
		}
	}
	c.Close()
	c.server.open.Add(-1)
}

// arrived waits for the first bytes of a request.
func (c *conn) arrived() bool {
	spare := 0
	if c.afterPost {
		spare = spareLineEnds
	}
	for err := c.watcher.join(); err == nil; err = c.read() {
		for ; spare > 0 && len(c.unread) > 0 && (c.unread[0] == '\r' || c.unread[0] == '\n'); spare-- {
			c.unread = slices.Delete(c.unread, 0, 1)
		}
		if len(c.unread) > 0 {
			return c.busy.CompareAndSwap(false, true)
		}
	}
	return false
}

// read adds to unread, which must have room.
func (c *conn) read() error {
	n, err := c.Read(c.unread[len(c.unread):cap(c.unread)])
	c.unread = c.unread[:len(c.unread)+n]
	if n > 0 {
		return nil
	}
	return err
}

// takeRequest moves a whole, plain request out of unread, or else leaves that as it came.
func (c *conn) takeRequest(x *Exchange) bool {
	size, ok := x.parse(c.unread)
	if ok && size > len(c.unread) {
		c.unread, c.idleSince = slices.Grow(c.unread, size-len(c.unread)), time.Time{}
		_ = c.SetReadDeadline(time.Now().Add(bodyTimeout))
		for ok && size > len(c.unread) {
			ok = c.read() == nil
		}
	}
	if ok {
		x.takeBody(c.unread[:size])
		c.unread = c.unread[:copy(c.unread, c.unread[size:])]
		c.afterPost = x.Request.Method == http.MethodPost
	}
	return ok
}

// exchange serves the request that has begun to arrive. It reports whether the lane may
// read another, and if not, whether that is because net/http has the connection.
func (c *conn) exchange() (keep, handedOver bool) {
	x := newExchange(c)
	defer x.free()
	if !c.takeRequest(x) {
		c.passOn()
		return false, true
	}
	c.watcher.allow(len(c.unread) == 0) // otherwise the client has sent its next request already
	returned := c.run(x)
	c.watcher.allow(false)
	keep = x.finish(returned)
	if keep {
		c.answered++
		c.expectIdleness(x.respondedAt)
	}
	return keep, x.full != nil
}

// run reports whether the handler returned, and did not panic.
func (c *conn) run(x *Exchange) (returned bool) {
	defer func() {
		if returned {
			return
		}
		if value := recover(); value != nil && value != http.ErrAbortHandler { //nolint:errorlint // as net/http compares it
			c.server.full.ErrorLog.Printf("panic serving %v: %v\n%s", c.RemoteAddr(), value, debug.Stack())
		}
	}()
	c.server.lane.ServeExpress(x)
	return true
}

func (c *conn) expectIdleness(now time.Time) {
	c.restedAt.Store(int64(now.Sub(c.server.epoch)))
	if timeout := c.server.full.IdleTimeout; now.Sub(c.idleSince) > timeout/idleSlack {
		c.idleSince = now
		_ = c.SetReadDeadline(now.Add(timeout))
	}
}
