package rpc

import (
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/placewell/placewell/internal/base/release"
	"github.com/placewell/placewell/internal/transport/buffer"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rawsock"

	"golang.org/x/sys/unix"
)

// socket is a connection that can be written without blocking. It lies beneath
// TLS and collects its records, so that a whole batch leaves in one system call.
type socket struct {
	net.Conn
	raw     syscall.RawConn // nil if the connection has no descriptor
	secure  *tls.Conn       // nil if the link is plain
	lane    *lane           // nil unless both ends have a port for datagrams
	sealed  uint64          // how many bytes of frames it has encrypted
	release release.Number  // the peer's, after the greeting
	// roundTrip is that of the handshake, after the greeting.
	roundTrip time.Duration
	// incarnation is the one that the client has demanded of the server.
	incarnation uint64
	// guardedBy closes the socket if its peer is revoked.
	guardedBy atomic.Pointer[pki.Credential]

	// The TLS layer may write while it reads, so these need a lock.
	mu         sync.Mutex
	collecting bool
	records    []byte
}

// newSocket takes conn over.
func newSocket(conn net.Conn) *socket {
	s := &socket{Conn: rawsock.Wrap(conn)}
	if c, ok := s.Conn.(syscall.Conn); ok {
		if raw, err := c.SyscallConn(); err == nil {
			s.raw = raw
		}
	}
	if tcp, ok := conn.(*net.TCPConn); ok && s.raw != nil {
		// Go's own 15 s would have a large fleet probe tens of thousands of idle connections in the
		// same instant. Calls find a dead peer by themselves, so this only frees what it left behind.
		_ = tcp.SetKeepAliveConfig(net.KeepAliveConfig{Enable: true, Idle: time.Minute + rand.N(2*time.Minute), Interval: 10 * time.Second, Count: 6})
		// What waits in the kernel cannot be passed by a small call, so keep it short.
		// Without the option the link is only slower.
		_ = s.raw.Control(func(fd uintptr) {
			_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, 2*bulkLimit)
		})
	}
	return s
}

// local reports whether the connection stays on this machine, and so needs no TLS.
func (s *socket) local() bool {
	network := s.LocalAddr().Network()
	return network == "unix" || network == "pipe"
}

// checkUser returns an error if a Unix socket's peer is another user.
func (s *socket) checkUser() error {
	if s.raw == nil {
		return nil
	}
	var user uint32
	var err error
	controlErr := s.raw.Control(func(fd uintptr) {
		user, err = peerUser(int(fd))
	})
	if err := errors.Join(controlErr, err); err != nil {
		return fmt.Errorf("identify the local peer: %w", err)
	}
	if int(user) != os.Geteuid() {
		return fmt.Errorf("the local peer is user %d, not %d", user, os.Geteuid())
	}
	return nil
}

// startTLS shakes hands as side, which is tls.Client or tls.Server. It takes config over.
func (s *socket) startTLS(side func(net.Conn, *tls.Config) *tls.Conn, config *tls.Config) error {
	// Once the peer's certificate is verified, the handshake awaits no answer to what it writes.
	// So the client's last records can wait, and leave in one packet with its greeting.
	config.VerifyConnection = func(tls.ConnectionState) error {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.collecting = true
		return nil
	}
	s.secure = side(s, config)
	return s.secure.Handshake()
}

// guard returns an error if the peer's certificate is revoked, and otherwise has the socket closed when it is.
func (s *socket) guard(own *pki.Credential) error {
	if s.secure == nil {
		return nil
	}
	s.guardedBy.Store(own)
	return own.Admit(s, pki.PeerIdentity(s.secure.ConnectionState()))
}

// Close may be called more than once, and from any goroutine.
func (s *socket) Close() error {
	if own := s.guardedBy.Load(); own != nil {
		own.Release(s)
	}
	return s.Conn.Close()
}

// reset is Close that drops whatever is unsent. After an ordinary close the kernel goes on sending that for
// minutes, so a call that was given up would run once a partition had healed. It also takes fewer packets.
func (s *socket) reset() {
	if s.raw != nil {
		_ = s.raw.Control(func(fd uintptr) {
			_ = unix.SetsockoptLinger(int(fd), unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1}) // An ordinary close will do.
		})
	}
	s.Close()
}

// Write is for the TLS layer alone.
func (s *socket) Write(p []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.collecting {
		return s.Conn.Write(p)
	}
	s.records = buffer.Append(s.records, p)
	return len(p), nil
}

// path is rawsock.Conn.Path.
func (s *socket) path() (roundTrip time.Duration, segmentSize int) {
	if conn, ok := s.Conn.(*rawsock.Conn); ok {
		return conn.Path()
	}
	return 0, 0
}

func (s *socket) frames() *frameReader {
	if s.secure != nil {
		return &frameReader{from: s.secure}
	}
	return &frameReader{from: s.Conn}
}

// seal trades frames for the bytes that carry them on this link.
func (s *socket) seal(frames []byte) ([]byte, error) {
	if s.secure == nil {
		return frames, nil
	}
	s.sealed += uint64(len(frames))
	_, err := s.secure.Write(frames)
	s.mu.Lock()
	defer s.mu.Unlock()
	sealed := s.records
	s.records = trimmed(frames)
	return sealed, err
}

// tryWrite writes as much of p as the socket takes at once.
func (s *socket) tryWrite(p []byte) int {
	if conn, ok := s.Conn.(*rawsock.Conn); ok {
		return conn.TryWrite(p)
	}
	return 0
}

// writeFrame writes one frame, before the connection has a sender.
func (s *socket) writeFrame(h header, payload []byte) error {
	sealed, err := s.seal(appendFrame(nil, h, payload))
	if err == nil {
		_, err = s.Conn.Write(sealed)
	}
	return err
}
