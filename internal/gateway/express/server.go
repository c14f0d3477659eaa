// Package express is a lane in front of an http.Server, for the commonest exchange:
// a small HTTP/1.1 request that arrives whole, and a response that is written whole.
// It spares those the goroutine, contexts, deadlines and garbage that net/http spends
// on each request.
//
// It judges nothing and rejects nothing. At the first thing out of the ordinary, in a
// request or in the middle of a response, the connection goes to net/http for good,
// which reads the request again from its first byte.
//
// The handler may keep the strings of an Exchange after it returns, and nothing else of it.
// After WriteHeader it may change only trailers.
package express

import (
	"context"
	"errors"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"
)

// acceptPause follows a failure to accept, such as for want of descriptors.
const acceptPause = 20 * time.Millisecond

// Server serves as the http.Server that it was made from would.
type Server struct {
	full    *http.Server
	handler http.Handler
	lane    Handler
	handed  *handedOver
	closing atomic.Bool
	serving sync.WaitGroup
	// connContext is the server's own ConnContext, which may only add values.
	connContext func(context.Context, net.Conn) context.Context

	// Past maxConns, idle connections are closed, and at mostConns none is accepted (idle.go). Times count from epoch.
	maxConns, mostConns int
	epoch               time.Time
	inFull              sync.Map // the connections that net/http has, each with since when it is idle
	open                atomic.Int64

	mu          sync.Mutex
	reclaimedAt time.Duration
	listener    net.Listener
	conns       map[*conn]struct{}
}

// New takes over full, whose handler must treat a request as lane does. Of its timeouts, only
// ReadHeaderTimeout and IdleTimeout may be set, and both must be. Its ConnState is replaced.
func New(full *http.Server, lane Handler) *Server {
	s := &Server{full: full, handler: full.Handler, lane: lane, handed: newHandedOver(), conns: map[*conn]struct{}{}}
	if s.connContext = full.ConnContext; s.connContext == nil {
		s.connContext = func(ctx context.Context, _ net.Conn) context.Context { return ctx }
	}
	s.maxConns, s.mostConns, s.epoch = MaxConns(), descriptors()/16*15, time.Now()
	full.Handler, full.ConnContext, full.ConnState = http.HandlerFunc(s.serveInFull), s.withHandover, s.noteState
	if watcher, ok := lane.(Watcher); ok {
		watcher.WatchConnections(s)
	}
	return s
}

// Serve accepts connections until the listener is closed, and then returns nil. Those that are
// open go on. It is called once, with a listener from tls.NewListener if clients use TLS.
func (s *Server) Serve(listener net.Listener) error {
	s.mu.Lock()
	s.listener = listener
	s.mu.Unlock()
	if s.closing.Load() {
		return listener.Close()
	}
	go s.full.Serve(s.handed) //nolint:errcheck // it ends only when it is shut down
	for {
		s.awaitRoom()
		socket, err := listener.Accept()
		switch {
		case err == nil:
			s.start(socket)
		case errors.Is(err, net.ErrClosed):
			return nil
		default:
			s.full.ErrorLog.Print("accepting a client: ", err)
			s.makeRoom()
		}
	}
}

func (s *Server) start(socket net.Conn) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closing.Load() {
		socket.Close()
		return
	}
	if int(s.open.Add(1)) > s.maxConns {
		s.reclaim()
	}
	c := newConn(s, socket)
	s.conns[c] = struct{}{}
	s.serving.Go(func() {
		c.serve()
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.conns, c)
	})
}

// Shutdown is as http.Server's.
func (s *Server) Shutdown(ctx context.Context) error {
	s.full.SetKeepAlivesEnabled(false)
	s.stop(func(c *conn) {
		if c.busy.CompareAndSwap(false, true) {
			c.Close()
		}
	})
	// A request under way here may yet need net/http, so that ends second.
	ended := make(chan struct{})
	go func() {
		s.serving.Wait()
		close(ended)
	}()
	select {
	case <-ended:
		return s.full.Shutdown(ctx)
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Close is as http.Server's.
func (s *Server) Close() error {
	s.stop(func(c *conn) {
		c.Close()
		c.life.Cancel()
	})
	return errors.Join(s.handed.Close(), s.full.Close())
}

func (s *Server) stop(each func(*conn)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.closing.Store(true)
	if s.listener != nil {
		s.listener.Close()
	}
	for c := range s.conns {
		each(c)
	}
}
