package admin

import (
	"context"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// standbyGap is the longest pause between the dials of idle connections. It spreads
// out a fleet's handshakes with a manager that has just started.
const standbyGap = 5 * time.Second

// links holds at most one connection to each manager.
type links struct {
	Finder
	mu    sync.Mutex
	conns map[string]*rpc.Conn // nil once closed
}

func newLinks(f Finder) *links { return &links{Finder: f, conns: map[string]*rpc.Conn{}} }

// get returns the connection to address, which it opens if the last has ended.
func (l *links) get(ctx context.Context, address string) (*rpc.Conn, error) {
	if conn := l.held(address); conn != nil {
		return conn, nil
	}
	conn, err := l.Dialer.Dial(ctx, address, l.Target)
	if err != nil {
		return nil, err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.conns == nil {
		conn.Close()
		return nil, net.ErrClosed
	}
	if first := l.conns[address]; open(first) {
		conn.Close()
		return first, nil
	}
	l.conns[address] = conn
	return conn, nil
}

func (l *links) held(address string) *rpc.Conn {
	l.mu.Lock()
	defer l.mu.Unlock()
	if conn := l.conns[address]; open(conn) {
		return conn
	}
	return nil
}

func open(conn *rpc.Conn) bool { return conn != nil && conn.Err() == nil }

// standBy opens a connection to every manager, one at a time, until ctx ends. Idle,
// they send nothing, and a new leader then has no handshakes between it and the leases.
func (l *links) standBy(ctx context.Context) {
	for sleep.For(ctx, rand.N(standbyGap)) {
		missing := slices.DeleteFunc(slices.Clone(l.Managers()), func(address string) bool { return l.held(address) != nil })
		if len(missing) > 0 {
			limited, cancel := context.WithTimeout(ctx, probeTimeout)
			_, _ = l.get(limited, missing[rand.N(len(missing))]) // a later turn tries again
			cancel()
		}
	}
}

// close ends every connection but kept, which may be nil.
func (l *links) close(kept *rpc.Conn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, conn := range l.conns {
		if conn != kept {
			conn.Close()
		}
	}
	l.conns = nil
}
