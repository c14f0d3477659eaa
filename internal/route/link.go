package route

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/placewell/placewell/internal/control"
	"github.com/placewell/placewell/internal/pki"
	"github.com/placewell/placewell/internal/rpc"
	"github.com/placewell/placewell/internal/sleep"
)

const (
	// dialGap spaces out new connections, since a burst of handshakes on a small
	// machine delays the requests that it is serving.
	dialGap     = 15 * time.Millisecond
	dialTimeout = 3 * time.Second
	longestWait = time.Second
)

// link keeps one connection to a peer open, from one goroutine, until it is retired.
type link struct {
	router      *Router
	peer        control.Peer
	sameMachine bool
	// rank places it among the owners of a key. It depends on the machine alone,
	// so that a key stays there through restarts.
	rank   uint64
	conn   atomic.Pointer[rpc.Conn]
	silent atomic.Bool
	urgent chan struct{}
	retire context.CancelFunc
}

func (r *Router) newLink(peer control.Peer, delay time.Duration) *link {
	ctx, cancel := context.WithCancel(context.Background())
	l := &link{
		router: r, peer: peer, sameMachine: peer.Machine == r.config.Machine,
		rank: xxhash.Sum64String(peer.Machine), urgent: make(chan struct{}, 1), retire: cancel,
	}
	if l.sameMachine {
		delay = 0
	}
	go l.keep(ctx, delay)
	return l
}

// usable returns the connection if the peer is answering, or else nil.
func (l *link) usable() *rpc.Conn {
	conn := l.conn.Load()
	if conn == nil {
		return nil
	}
	responsive := conn.Responsive()
	if l.silent.Load() == responsive && l.silent.CompareAndSwap(responsive, !responsive) {
		l.router.tellOwner()
	}
	if !responsive {
		return nil
	}
	return conn
}

// hurry makes a first dial that is waiting for its turn start now.
func (l *link) hurry() {
	sleep.Wake(l.urgent)
}

func (l *link) keep(ctx context.Context, delay time.Duration) {
	urgent := l.urgent
	for {
		if !sleep.AtMost(ctx, delay, urgent) {
			return
		}
		if urgent != nil {
			urgent, delay = nil, 0
		}
		if conn, err := l.dial(ctx); err == nil {
			l.hold(ctx, conn)
			delay = 0
		} else if ctx.Err() == nil && !l.silent.Swap(true) {
			l.router.tellOwner()
		}
		delay = min(2*delay+10*time.Millisecond+rand.N(10*time.Millisecond), longestWait)
	}
}

func (l *link) dial(ctx context.Context) (*rpc.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	address := l.peer.Address
	if l.sameMachine {
		address = LocalAddress(l.peer.Incarnation)
	}
	config := l.router.config
	return config.Dialer.Dial(ctx, address, rpc.Target{Role: pki.Process, Service: Service, Version: config.Version, Incarnation: l.peer.Incarnation})
}

// hold offers conn to callers until it breaks or the link is retired.
func (l *link) hold(ctx context.Context, conn *rpc.Conn) {
	l.conn.Store(conn)
	l.silent.Store(false)
	l.router.announce()
	select {
	case <-conn.Done():
	case <-ctx.Done():
	}
	l.conn.Store(nil)
	conn.Retire()
	l.router.tellOwner()
}
