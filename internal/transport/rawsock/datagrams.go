package rawsock

import (
	"net"
	"syscall"
)

// receiveBuffer is what a socket asks for, to outlast a stall of its process. Linux gives at most net.core.rmem_max.
const receiveBuffer = 4 << 20

// Datagrams is a UDP socket whose reads and writes do not wake the monitor.
type Datagrams struct {
	conn *net.UDPConn
	raw  syscall.RawConn
}

// ListenDatagrams opens a socket.
func ListenDatagrams(address *net.UDPAddr) (*Datagrams, error) {
	conn, err := net.ListenUDP("udp", address)
	if err != nil {
		return nil, err
	}
	_ = conn.SetReadBuffer(receiveBuffer) // with a smaller one, a stall loses more
	raw, err := conn.SyscallConn()
	if err == nil {
		err = raw.Control(forbidFragments)
	}
	return &Datagrams{conn, raw}, err
}

// Port returns the socket's port.
func (d *Datagrams) Port() uint16 { return d.conn.LocalAddr().(*net.UDPAddr).AddrPort().Port() }

// Close closes the socket, and ends Receive.
func (d *Datagrams) Close() { d.conn.Close() }
