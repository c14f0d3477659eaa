package rpc

import (
	"context"
	"errors"
	"net"
	"sync"
	"time"

	"github.com/placewell/placewell/internal/base/cores"
	"github.com/placewell/placewell/internal/base/lifetime"
	"github.com/placewell/placewell/internal/base/release"
	"github.com/placewell/placewell/internal/transport/buffer"
	"github.com/placewell/placewell/internal/transport/datagram"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rawsock"
)

// Handler runs one call. It may append its answer to reply, or return bytes of
// its own, and must not keep request or reply. Calls run concurrently and in no
// order. An error that matches outcome.ErrRefused reaches the caller as a
// refusal, so a handler may return one only if it did nothing.
type Handler = func(ctx context.Context, op uint16, request, reply []byte) ([]byte, error)

// Peer is the calling end of a connection.
type Peer struct {
	// Identity is zero for a peer that is local or has no certificate.
	pki.Identity
	// Local is set for a process of this user on this machine.
	Local bool
	// Release is the release of Placewell that it runs.
	Release release.Number
	// Group is its Target's.
	Group uint64
	// Run is its Dialer's.
	Run uint64
}

// Server serves named services on any number of listeners. Its fields must not
// change once it serves.
type Server struct {
	// Credential is needed for all but local connections.
	Credential *pki.Credential
	// Datagrams, if set, carries the small messages of callers that have such a port too.
	Datagrams *datagram.Port
	// Version and Incarnation are what a Target may demand.
	Version, Incarnation uint64
	// DrainOver, if set, is the most time over which Shutdown spreads telling its callers. Ending a
	// connection takes half a dozen packets, and a version's processes end all of theirs at once.
	DrainOver time.Duration
	// Patient lifts the limit on the time to greet. It is for a socket pair, either end of which may be paused.
	Patient bool
	// Pressure, if set, is called for each reply, which tells the caller. It must not wait.
	Pressure func() cores.Pressure
	// Witness, if set, sees each call of an operator before it runs, and may wait. An error ends the call.
	Witness func(context.Context, OperatorCall) error

	workers workers
	// slow holds the calls whose deadlines have no timer yet.
	slow lifetime.SlowList

	mu        sync.Mutex
	name      string
	services  map[string]service
	listeners []net.Listener
	conns     map[*socket]*session // the session is nil during the greeting
	later     []uint64             // what AddVersion added
	stopped   bool
	empty     chan struct{} // if not nil, closed when the last connection goes
}

type service struct {
	roles     []pki.Role
	accept    func(context.Context, Peer) Handler
	intercept func(Taken) bool
}

// SetName gives the server the address by which its group knows it; see Target.ByName.
// A server without a name answers to any.
func (s *Server) SetName(address string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.name = address
}

// AddVersion lets a Target demand another version as well as Version.
func (s *Server) AddVersion(version uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.later = append(s.later, version)
}

// Handle offers a service to local peers and to those with one of the roles,
// where "" is a peer without a certificate. Accept is called for each connection,
// with a context that ends when it does, and may return nil to turn it away.
func (s *Server) Handle(name string, roles []pki.Role, accept func(context.Context, Peer) Handler) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.services == nil {
		s.services = map[string]service{}
		s.slow.Delay = slowAfter
	}
	s.services[name] = service{roles: roles, accept: accept}
}

// Serve accepts connections until the listener is closed. It returns nil if
// Shutdown or Close did that.
func (s *Server) Serve(listener net.Listener) error {
	s.mu.Lock()
	if s.listeners = append(s.listeners, listener); s.stopped {
		listener.Close()
	}
	s.mu.Unlock()
	if tcp, ok := listener.(*net.TCPListener); ok {
		if socket, err := tcp.SyscallConn(); err == nil {
			rawsock.DelayFirstAcknowledgements(socket)
		}
	}
	for {
		conn, err := listener.Accept()
		if err == nil {
			go s.ServeConn(conn)
			continue
		}
		s.mu.Lock()
		stopped := s.stopped
		s.mu.Unlock()
		if stopped {
			return nil
		}
		if errors.Is(err, net.ErrClosed) {
			return err
		}
		time.Sleep(50 * time.Millisecond) // out of descriptors, most likely
	}
}

// ServeConn serves one connection, and returns when it and its calls have ended.
func (s *Server) ServeConn(conn net.Conn) {
	sock := newSocket(conn)
	defer sock.Close()
	if !s.track(sock, nil) {
		return
	}
	defer s.forget(sock)
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	peer, frames, bound, err := s.welcome(ctx, sock)
	if err != nil {
		return
	}
	serving := &session{
		life: ctx, out: newSender(sock), binding: bound, workers: &s.workers, slow: &s.slow, pressure: s.Pressure,
		anonymous: !peer.Local && peer.Role == "",
		parts:     map[uint32]*buffer.Buffer{},
	}
	s.workers.use(1)
	sock.lane.begin(serving.out, serving.receive, frames.consumed)
	serving.out.control(header{kind: kindReply, number: int64(release.Current)}, sock.lane.offer())
	if !s.track(sock, serving) {
		serving.drain()
	}
	serving.read(frames)
	s.workers.use(-1)
	cancel()
	serving.running.Wait()
}

func (s *Server) track(sock *socket, serving *session) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.stopped {
		return false
	}
	if s.conns == nil {
		s.conns = map[*socket]*session{}
	}
	s.conns[sock] = serving
	return true
}

func (s *Server) forget(sock *socket) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if delete(s.conns, sock); len(s.conns) == 0 && s.empty != nil {
		close(s.empty)
		s.empty = nil
	}
}

// Shutdown refuses new calls, and waits for the handlers that run. Callers learn
// that every call without an answer was never started. If ctx ends first, it
// closes the server.
func (s *Server) Shutdown(ctx context.Context) error {
	select {
	case <-s.stop(true):
		return nil
	case <-ctx.Done():
		s.Close()
		return ctx.Err()
	}
}

// Close drops every connection and cancels the handlers. It does not wait for
// them; a Shutdown after it does.
func (s *Server) Close() error {
	s.stop(false)
	return nil
}

// stop returns a channel that is closed once no connection is left.
func (s *Server) stop(gently bool) <-chan struct{} {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.stopped = true
	for _, listener := range s.listeners {
		listener.Close()
	}
	const drainAtOnce, drainGap = 2, 20 * time.Millisecond
	told, gap := 0, min(drainGap, s.DrainOver/time.Duration(len(s.conns)+1))
	for sock, serving := range s.conns {
		switch told++; {
		case !gently || serving == nil:
			sock.Close()
		case gap > 0 && told > drainAtOnce:
			time.AfterFunc(time.Duration(told-drainAtOnce)*gap, serving.drain)
		default:
			serving.drain()
		}
	}
	if s.empty == nil {
		s.empty = make(chan struct{})
	}
	empty := s.empty
	if len(s.conns) == 0 {
		close(empty)
		s.empty = nil
	}
	return empty
}
