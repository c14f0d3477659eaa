// Package rawsock reads and writes sockets without waking Go's monitor thread.
//
// The monitor sleeps while a process is idle. An ordinary system call wakes it,
// and it then polls every 20 µs until the process is idle again. A server that
// goes idle between messages pays for that on each one, and on a single core the
// monitor takes the core from the very work that it watches. A socket in Go never
// blocks, so its calls do not need the monitor at all.
//
// The monitor is also what preempts a goroutine that computes for long. It sleeps
// no longer than until the next timer, so one is kept near while sockets are busy.
package rawsock

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/placewell/placewell/internal/transport/batchpoll"
)

// acknowledgedAfter is how long Linux waits for an answer to carry an acknowledgement, less a margin.
const acknowledgedAfter = 35 * time.Millisecond

var start = time.Now()

// socket is what TCP and Unix connections have in common, apart from Read and Write.
type socket interface {
	io.Closer
	syscall.Conn
	CloseWrite() error
	LocalAddr() net.Addr
	RemoteAddr() net.Addr
	SetDeadline(time.Time) error
	SetReadDeadline(time.Time) error
	SetWriteDeadline(time.Time) error
}

// Conn is a connection whose reads and writes do not wake the monitor.
type Conn struct {
	socket
	raw     syscall.RawConn
	in, out transfer
	// direct is the descriptor, or -1 once Close has begun. Its mutex is held while it is in use.
	direct struct {
		sync.Mutex
		fd int
	}
	// readAt is when a read last brought bytes, as a time since start, or 0 once they are answered.
	readAt atomic.Int64
}

// transfer holds the state of one direction, so that a call allocates nothing.
type transfer struct {
	mu    sync.Mutex
	step  func(fd uintptr) (finished bool)
	bytes []byte
	done  int
	errno syscall.Errno
}

// Wrap returns conn as a *Conn if it is a socket, and otherwise as it is. Only
// the result may be used or closed afterwards.
func Wrap(conn net.Conn) net.Conn {
	s, ok := conn.(socket)
	if !ok {
		return conn
	}
	s = unpolled(s)
	raw, err := s.SyscallConn()
	if err != nil {
		return conn
	}
	c := &Conn{socket: s, raw: raw}
	if raw.Control(func(fd uintptr) { c.direct.fd = int(fd) }) != nil {
		c.direct.fd = -1
	}
	c.in.step, c.out.step = c.in.readStep, c.out.writeStep
	return c
}

// NetConn returns the TCP connection behind c, for its options, or else nil.
// Whoever closes that, and not c, must not use TryWrite afterwards.
func (c *Conn) NetConn() net.Conn {
	conn, _ := c.socket.(net.Conn)
	return conn
}

func (t *transfer) readStep(fd uintptr) bool {
	for t.errno = syscall.EINTR; t.errno == syscall.EINTR; {
		t.done, t.errno = read(fd, t.bytes)
	}
	return t.errno != syscall.EAGAIN
}

func (t *transfer) writeStep(fd uintptr) bool {
	for t.errno = 0; t.done < len(t.bytes) && (t.errno == 0 || t.errno == syscall.EINTR); {
		var n int
		n, t.errno = write(fd, t.bytes[t.done:])
		t.done += n
	}
	return t.errno != syscall.EAGAIN
}

func (c *Conn) Read(p []byte) (int, error) {
	if len(p) == 0 {
		return 0, nil
	}
	t := &c.in
	t.mu.Lock()
	defer t.mu.Unlock()
	t.bytes, t.done, t.errno = p, 0, 0
	err := c.raw.Read(t.step)
	t.bytes = nil
	if err == nil && t.errno == 0 && t.done == 0 {
		return 0, io.EOF
	}
	stayPreemptible()
	if t.done > 0 {
		batchpoll.NoteRead()
		c.readAt.Store(int64(time.Since(start)))
	}
	return t.done, c.explain("read", err, t.errno)
}

func (c *Conn) Write(p []byte) (int, error) {
	t := &c.out
	t.mu.Lock()
	defer t.mu.Unlock()
	t.bytes, t.done, t.errno = p, 0, 0
	err := c.raw.Write(t.step)
	t.bytes = nil
	c.noteAnswered()
	return t.done, c.explain("write", err, t.errno)
}

// TryWrite writes as much of p as the socket takes at once. Since it never waits, it
// goes round Go's poller and heeds no deadline. It must not overlap another write.
func (c *Conn) TryWrite(p []byte) (n int) {
	c.direct.Lock()
	if c.direct.fd >= 0 && len(p) > 0 {
		n, _ = write(uintptr(c.direct.fd), p) // the next Write meets an error too
	}
	c.direct.Unlock()
	c.noteAnswered()
	return n
}

func (c *Conn) noteAnswered() {
	batchpoll.NoteWrite()
	at := c.readAt.Swap(0)
	if at != 0 && time.Since(start)-time.Duration(at) > acknowledgedAfter {
		_ = c.raw.Control(delayAcknowledgements) // it fails only once closed
	}
}

// DelayFirstAcknowledgements has a TCP socket that is about to connect, or the connections of one that
// listens, acknowledge each step of their opening with the next. Linux would send a packet for each.
func DelayFirstAcknowledgements(socket syscall.RawConn) {
	_ = socket.Control(delayAcknowledgements) // it fails only once closed
}

// Close waits for a TryWrite, whose descriptor might otherwise be another socket's by the time that it is used.
func (c *Conn) Close() error {
	c.direct.Lock()
	c.direct.fd = -1
	c.direct.Unlock()
	return c.socket.Close()
}

// explain gives an error the form that it has in package net, on which net/http relies.
func (c *Conn) explain(op string, err error, errno syscall.Errno) error {
	if err == nil && errno == 0 {
		return nil
	}
	if failure, ok := errors.AsType[*net.OpError](err); ok {
		failure.Op = op
		return failure
	}
	local := c.LocalAddr()
	return &net.OpError{Op: op, Net: local.Network(), Source: local, Addr: c.RemoteAddr(), Err: os.NewSyscallError(op, errno)}
}

// Listener wraps each connection that it accepts.
type Listener struct{ net.Listener }

// Accept implements net.Listener.
func (l Listener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return Wrap(conn), nil
}
