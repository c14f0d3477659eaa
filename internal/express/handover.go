package express

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"time"
)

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
	again []byte
	debt  *debt // nil unless the lane is running the first request
}

// debt is a request's writer, which net/http owes to the lane until the connection closes.
type debt struct {
	writer chan *loan
	paid   bool
	closed context.Context
	close  context.CancelFunc
}

// secureHandover is how net/http learns that a handover has TLS.
type secureHandover struct {
	*handover
	state *tls.ConnectionState
}

func (h secureHandover) ConnectionState() tls.ConnectionState { return *h.state }

func (h *handover) Read(p []byte) (int, error) {
	if len(h.again) == 0 {
		return h.Conn.Read(p)
	}
	n := copy(p, h.again)
	h.again = h.again[n:]
	return n, nil
}

func (h *handover) Close() error {
	if h.debt != nil {
		h.debt.close()
	}
	return h.Conn.Close()
}

// CloseWrite lets net/http close gently, so that a client gets its last response.
func (h *handover) CloseWrite() error {
	if half, ok := h.Conn.(interface{ CloseWrite() error }); ok {
		return half.CloseWrite()
	}
	return errors.ErrUnsupported
}

// handOver gives net/http the connection, with read in front of what is unread.
func (c *conn) handOver(read string, d *debt) {
	c.stopLookout()
	_ = c.SetReadDeadline(time.Now())
	_ = c.lookout.join() // any other error comes again
	_ = c.SetReadDeadline(time.Time{})
	h := &handover{Conn: c.Conn, again: append([]byte(read), c.unread...), debt: d}
	if c.tls != nil {
		c.server.handed.give(secureHandover{h, c.tls})
	} else {
		c.server.handed.give(h)
	}
}

// loan is net/http's writer for a request that the lane runs.
type loan struct {
	http.ResponseWriter
	ctx context.Context
	// ended is told whether the handler returned, or else panicked.
	ended chan bool
}

// borrowWriter has net/http read the running request again, only to lend its writer.
func (c *conn) borrowWriter() *loan {
	d := &debt{writer: make(chan *loan)}
	d.closed, d.close = context.WithCancel(context.Background())
	c.handOver(c.request.head+c.request.content, d)
	select {
	case l := <-d.writer:
		return l
	case <-d.closed.Done():
		return &loan{ResponseWriter: nowhere{}, ctx: d.closed, ended: make(chan bool, 1)}
	}
}

type debtKey struct{}

func withDebt(ctx context.Context, conn net.Conn) context.Context {
	if secure, ok := conn.(secureHandover); ok {
		conn = secure.handover
	}
	if h, ok := conn.(*handover); ok && h.debt != nil {
		return context.WithValue(ctx, debtKey{}, h.debt)
	}
	return ctx
}

// serveInFull is net/http's handler. A request that the lane runs must never run here too.
func (s *Server) serveInFull(w http.ResponseWriter, r *http.Request) {
	d, _ := r.Context().Value(debtKey{}).(*debt)
	if d == nil || d.paid {
		s.handler.ServeHTTP(w, r)
		return
	}
	d.paid = true
	_, _ = io.Copy(io.Discard, r.Body) // from memory; net/http sees a client leave only after the body
	l := &loan{ResponseWriter: w, ctx: r.Context(), ended: make(chan bool, 1)}
	select {
	case d.writer <- l:
		if <-l.ended {
			return
		}
	case <-d.closed.Done():
	}
	panic(http.ErrAbortHandler)
}

// nowhere is the writer of a connection that has closed.
type nowhere struct{}

func (nowhere) Header() http.Header       { return http.Header{} }
func (nowhere) WriteHeader(int)           {}
func (nowhere) Write([]byte) (int, error) { return 0, net.ErrClosed }
