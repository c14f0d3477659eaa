package rawsock

import (
	"net"
	"sync"
	"syscall"
)

// receiveBuffer is what a socket asks for, to outlast a stall of its process. Linux gives at most net.core.rmem_max.
const receiveBuffer = 4 << 20

// Datagrams is a UDP socket whose reads and writes do not wake the monitor.
type Datagrams struct {
	conn *net.UDPConn
	raw  syscall.RawConn

	// A write never waits, so it goes round Go's poller. It holds mu while it uses fd, which is valid until closed is set.
	mu       sync.RWMutex
	fd       uintptr
	closed   bool
	segments bool // canSegment
}

// ListenDatagrams opens a socket.
func ListenDatagrams(address *net.UDPAddr) (*Datagrams, error) {
	conn, err := net.ListenUDP("udp", address)
	if err != nil {
		return nil, err
	}
	_ = conn.SetReadBuffer(receiveBuffer) // with a smaller one, a stall loses more
	raw, err := conn.SyscallConn()
	d := &Datagrams{conn: conn, raw: raw}
	if err == nil {
		err = raw.Control(func(fd uintptr) {
			forbidFragments(fd)
			d.fd, d.segments = fd, canSegment(fd)
		})
	}
	return d, err
}

// Port returns the socket's port.
func (d *Datagrams) Port() uint16 { return d.conn.LocalAddr().(*net.UDPAddr).AddrPort().Port() }

// Close closes the socket, and ends Receive.
func (d *Datagrams) Close() {
	d.mu.Lock()
	d.closed = true
	d.mu.Unlock()
	d.conn.Close()
}
