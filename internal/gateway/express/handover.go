package express

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/placewell/placewell/internal/base/sleep"
)

// shutdownHeadTimeout is how long Shutdown waits for the rest of a head, as net/http does on a new connection.
const shutdownHeadTimeout = 5 * time.Second

// handedOver is the listener from which net/http gets its connections.
type handedOver struct {
	conns chan net.Conn
	life  context.Context
	end   context.CancelFunc
}

func newHandedOver() *handedOver {
	life, end := context.WithCancel(context.Background())
	return &handedOver{conns: make(chan net.Conn), life: life, end: end}
}

func (h *handedOver) give(conn net.Conn) {
	select {
	case h.conns <- conn:
	case <-h.life.Done():
		conn.Close()
	}
}

func (h *handedOver) Accept() (net.Conn, error) {
	select {
	case conn := <-h.conns:
		return conn, nil
	case <-h.life.Done():
		return nil, net.ErrClosed
	}
}

func (h *handedOver) Close() error {
	h.end()
	return nil
}

func (*handedOver) Addr() net.Addr { return &net.TCPAddr{} }

// handover is a connection that first gives again what the lane has read of it.
type handover struct {
	net.Conn
	again   []byte
	framing framingWatch
	// first gets net/http's writer for the first request, if the lane is running that.
	first chan *borrowedWriter
	// taken ends once a request has reached the handler, or the connection is closed.
	taken context.Context
	take  context.CancelFunc
	// closed may be called more than once.
	closed      func()
	lingerUntil time.Time
	// toldToEnd counts the latest HTTP/1 requests in a row that were each meant to be the last.
	toldToEnd int
	// earlier counts the requests that the lane answered, and owed is written before anything else.
	earlier int64
	owed    string
}

// secureHandover is how net/http learns that a handover has TLS.
type secureHandover struct {
	*handover
	state *tls.ConnectionState
}

func (h secureHandover) ConnectionState() tls.ConnectionState { return *h.state }

func (h *handover) Read(p []byte) (int, error) {
	if h.framing.over.Load() {
		return 0, io.EOF
	}
	if len(h.again) == 0 {
		n, err := h.Conn.Read(p)
		h.framing.see(p[:n])
		return n, err
	}
	n := copy(p, h.again)
	h.again = h.again[n:]
	h.framing.see(p[:n])
	return n, nil
}

// NetConn returns the connection behind h, as that of a tls.Conn does.
func (h *handover) NetConn() net.Conn { return h.Conn }

func (h *handover) Close() error {
	h.take()
	defer h.closed()
	return h.Conn.Close()
}

// CloseWrite lets net/http close gently, so that a client gets its last response.
func (h *handover) CloseWrite() error {
	defer h.linger()
	if half, ok := h.Conn.(interface{ CloseWrite() error }); ok {
		return half.CloseWrite()
	}
	return errors.ErrUnsupported
}

// handOver gives net/http the connection, with read in front of what is unread.
func (c *conn) handOver(read string, first chan *borrowedWriter) *handover {
	c.watcher.allow(false)
	_ = c.SetReadDeadline(time.Now())
	_ = c.watcher.join() // any other error comes again
	_ = c.SetReadDeadline(time.Time{})
	h := &handover{Conn: c.Conn, again: append([]byte(read), c.unread...), first: first, earlier: c.answered}
	c.unread = nil // A stream may keep the connection for hours, and thousands of them must fit in a node.
	h.taken, h.take = context.WithCancel(context.Background())
	open := &c.server.open
	h.closed = sync.OnceFunc(func() { open.Add(-1) })
	if c.tls != nil {
		c.server.handed.give(secureHandover{h, c.tls})
	} else {
		c.server.handed.give(h)
	}
	return h
}

// passOn leaves a request to net/http. It waits for that to begin, since Shutdown drops one that has not.
func (c *conn) passOn() { sleep.For(c.handOver("", nil).taken, shutdownHeadTimeout) }

type handoverKey struct{}

func (s *Server) withHandover(ctx context.Context, conn net.Conn) context.Context {
	ctx = s.connContext(ctx, conn)
	if secure, ok := conn.(secureHandover); ok {
		conn = secure.handover
	}
	var earlier int64
	if h, ok := conn.(*handover); ok {
		earlier = h.earlier
	}
	return context.WithValue(withRequestCount(ctx, earlier), handoverKey{}, conn)
}

// serveInFull is net/http's handler. A request that the lane runs must never run here too.
func (s *Server) serveInFull(w http.ResponseWriter, r *http.Request) {
	r.Context().Value(requestCountKey{}).(*atomic.Int64).Add(1)
	h, ok := r.Context().Value(handoverKey{}).(*handover)
	if ok && h.first != nil {
		h.lend(w, r)
		return
	}
	if ok {
		h.take()
	}
	last := s.endsConnections()
	if last {
		w.Header().Set("Connection", "close") // On HTTP/2 this sends GOAWAY.
	}
	if ok && r.ProtoMajor == 1 {
		if h.toldToEnd++; !last {
			h.toldToEnd = 0
		}
		h.framing.serve(s.handler, w, r)
		return
	}
	s.handler.ServeHTTP(w, r)
}
