package main

import (
	"context"
	"net"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

// A meter opens the clients' connections, and counts their packets.
type meter struct {
	mu    sync.Mutex
	conns map[syscall.RawConn]int64 // the packets of each, when it was last seen open
}

func (m *meter) dial(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	raw, err := conn.(*net.TCPConn).SyscallConn()
	m.mu.Lock()
	defer m.mu.Unlock()
	m.conns[raw] = 0
	return conn, err
}

// packets returns how many have been sent and received.
func (m *meter) packets() (total int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for raw := range m.conns {
		_ = raw.Control(func(fd uintptr) { // It fails only once closed.
			if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				m.conns[raw] = int64(info.Segs_in) + int64(info.Segs_out)
			}
		})
		total += m.conns[raw]
	}
	return total
}
