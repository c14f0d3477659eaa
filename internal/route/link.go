package route

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
)

const (
	dialTimeout = 3 * time.Second
	longestWait = time.Second
	// probeAfter is how long calls go unanswered before the peer is pinged. Shorter stalls are
	// common on virtual machines, and a busy link sees them as a backlog.
	probeAfter = 100 * time.Millisecond
)

// link keeps one connection to a peer open, from one goroutine, from when it is
// opened until it is retired.
type link struct {
	router      *Router
	peer        control.Peer
	sameMachine bool
	// rank places it among the owners of a key. It depends on the machine alone,
	// so that a key stays there through restarts.
	rank   uint64
	conn   atomic.Pointer[rpc.Conn]
	silent atomic.Bool
	// loads is by route + 1. Only calls of one route can be
	// compared: a few slow requests of another would outnumber any queue.
	loads    []load
	pressure lastPressure
	urgent   chan struct{}
	// opened is set once it is to be dialled, and dialled once the first dial has ended.
	opened, dialled atomic.Bool
	life            context.Context
	retire          context.CancelFunc
	// lingers is when it is retired, if it is among the router's dropped.
	lingers time.Time
}

func (r *Router) newLink(peer control.Peer) *link {
	ctx, cancel := context.WithCancel(context.Background())
	return &link{
		router: r, peer: peer, sameMachine: peer.Machine == r.config.Machine,
		rank: xxhash.Sum64String(peer.Machine), urgent: make(chan struct{}, 1), life: ctx, retire: cancel,
		loads: make([]load, len(r.config.Program.Routes)+1),
	}
}

// open dials after delay, and reports true, unless the link was opened before.
func (l *link) open(delay time.Duration) bool {
	first := !l.opened.Swap(true)
	if first {
		go l.keep(l.life, delay)
	}
	return first
}

// openInTurn is open after the router's earlier dials.
func (l *link) openInTurn() bool { return !l.opened.Load() && l.open(l.router.turn()) }

// usable returns the connection if the peer is answering, or else nil.
func (l *link) usable() *rpc.Conn {
	conn := l.conn.Load()
	if conn == nil {
		return nil
	}
	responsive := conn.Responsive()
	if l.silent.Load() == responsive && l.silent.CompareAndSwap(responsive, !responsive) {
		if !responsive {
			go l.router.standIn() // the caller may hold the router's lock
		}
		l.router.tellOwner()
	}
	if !responsive {
		return nil
	}
	return conn
}

// load counts the calls of one route that are under way on a link.
type load struct {
	calls atomic.Int32
	// usual is how many others a call has lately found, times usualScale. Lost updates only blur it.
	usual atomic.Int32
	// seen counts the calls that usual is the mean of, up to usualCalls.
	seen atomic.Int32
	// newUntil is a time.Duration since epoch, which the first call sets.
	newUntil atomic.Int64
}

const usualScale, usualCalls = 1 << 10, 1 << 7

// A link's first calls say little of what is usual, and at a cut every link has its first at once. If calls left their partners
// for that, the dials and packets would make a real backlog. So for newTime a link may have up to newMargin more under way.
const newTime, newMargin = time.Second, 8

func (l *load) enter() {
	usual, seen := l.usual.Load(), l.seen.Load()
	if seen == 0 {
		l.newUntil.Store(int64(time.Since(epoch) + newTime))
	}
	if seen < usualCalls {
		seen = l.seen.Add(1)
	}
	l.usual.Store(usual + ((l.calls.Add(1)-1)*usualScale-usual)/seen)
}

// backedUp reports whether clearly more calls are under way than usual, as when the peer has stalled.
func (l *load) backedUp() bool {
	excess := l.calls.Load() - (3*l.usual.Load()/usualScale/2 + 1)
	if excess <= 0 {
		return false
	}
	return excess > newMargin*(usualCalls-l.seen.Load())/usualCalls || time.Since(epoch) >= time.Duration(l.newUntil.Load())
}

func (l *link) load(route int) *load { return &l.loads[route+1] }

func (l *link) calls(route int) *atomic.Int32 { return &l.load(route).calls }

// carry counts a call for as long as send takes.
func (l *link) carry(route int, conn rpc.Coalescing, send func(rpc.Coalescing, bool) error) error {
	l.load(route).enter()
	defer l.calls(route).Add(-1)
	if err := send(conn, l.sameMachine); err != nil {
		return &peerError{err, l.peer.Machine}
	}
	l.pressure.note(conn.Pressure(), time.Since(epoch))
	return nil
}

// lagging reports whether a ping is overdue, though the peer has not been silent for long enough to be unusable.
func (l *link) lagging() bool {
	conn := l.conn.Load()
	return conn != nil && conn.Lagging()
}

// hurry makes a first dial that is waiting for its turn start now.
func (l *link) hurry() {
	if l.opened.Load() {
		sleep.Wake(l.urgent)
	}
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
		conn, err := l.dial(ctx)
		if l.dialled.Store(true); err == nil {
			if l.hold(ctx, conn); conn.ShutDown() {
				// No other process will have its incarnation.
				l.silent.Store(true)
				l.router.standIn()
				return
			}
			delay = 0
		} else if ctx.Err() == nil && !l.silent.Swap(true) {
			l.router.standIn()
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
	target := rpc.Target{Role: pki.Process, Service: Service, Version: l.router.version.Load(), Incarnation: l.peer.Incarnation}
	target.Patience.Probe = probeAfter
	return config.Dialer.Dial(ctx, address, target)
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
	l.router.forget(l, time.Now().Add(lingerTime)) // a dropped peer is not dialled again
	l.router.tellOwner()
}
