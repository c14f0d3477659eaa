package express

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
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

	request request
	writer  writer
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
	c.writer.conn, c.writer.header = c, http.Header{}
	return c
}

// Errors in setting a deadline are dropped throughout: the next read or write has them too.

func (c *conn) serve() {
	_ = c.SetDeadline(time.Now().Add(c.server.full.ReadHeaderTimeout))
	if secure, ok := c.Conn.(*tls.Conn); ok {
		err := secure.Handshake()
		state := secure.ConnectionState()
		if c.tls = &state; err != nil || state.NegotiatedProtocol == "h2" {
			_ = c.SetDeadline(time.Time{})
			c.server.handed.give(secure)
			return
		}
	}
	_ = c.SetWriteDeadline(time.Time{})
	c.unread = make([]byte, 0, initialBufferBytes)
	c.life.values = c.server.connContext(context.WithValue(context.Background(), http.LocalAddrContextKey, c.LocalAddr()), c.Conn)
	c.request.init(&c.life, c.RemoteAddr().String(), c.tls)
	for c.arrived() {
		if !c.takeRequest() {
			c.passOn()
			return
		}
		keep := c.exchange()
		if c.writer.full != nil {
			return
		}
		if c.busy.Store(false); !keep || c.server.closing.Load() {
			break
		}
	}
	c.Close()
}

// arrived waits for the first bytes of a request.
func (c *conn) arrived() bool {
	spare := 0
	if c.request.Method == http.MethodPost {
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
	if c.unread = c.unread[:len(c.unread)+n]; n > 0 {
		return nil
	}
	return err
}

// takeRequest moves a whole, plain request out of unread, or else leaves that as it came.
func (c *conn) takeRequest() bool {
	size, ok := c.request.parse(c.unread)
	if ok && size > len(c.unread) {
		c.unread, c.idleSince = slices.Grow(c.unread, size-len(c.unread)), time.Time{}
		_ = c.SetReadDeadline(time.Now().Add(bodyTimeout))
		for ok && size > len(c.unread) {
			ok = c.read() == nil
		}
	}
	if ok {
		c.request.takeBody(c.unread[:size])
		c.unread = c.unread[:copy(c.unread, c.unread[size:])]
	}
	return ok
}

// exchange runs the request, and reports whether the connection may have another.
func (c *conn) exchange() (keep bool) {
	if len(c.unread) == 0 { // otherwise the client has sent its next request already
		c.watchDisconnect()
	}
	returned := false
	defer func() {
		if value := recover(); value != nil && value != http.ErrAbortHandler { //nolint:errorlint // as net/http compares it
			c.server.full.ErrorLog.Printf("panic serving %v: %v\n%s", c.RemoteAddr(), value, debug.Stack())
		}
		c.stopDisconnectWatch()
		now := time.Now()
		if keep = c.writer.finish(returned, now); keep {
			c.expectIdleness(now)
		}
	}()
	c.server.handler.ServeHTTP(&c.writer, &c.request.Request)
	returned = true
	return false
}

func (c *conn) expectIdleness(now time.Time) {
	c.restedAt.Store(int64(now.Sub(c.server.epoch)))
	if timeout := c.server.full.IdleTimeout; now.Sub(c.idleSince) > timeout/idleSlack {
		c.idleSince = now
		_ = c.SetReadDeadline(now.Add(timeout))
	}
}
