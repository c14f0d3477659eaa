package finder

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// standbyGap is the longest pause between the dials of idle connections. It spreads
// out a fleet's handshakes with a manager that has just started.
const standbyGap = 5 * time.Second

// opPing is served by no manager, so each refuses it at once, which shows that it answers.
// OpLeader would not do, since it ends the session on its connection.
const opPing = rpc.Op[struct{}, struct{}](99)

// links holds at most one connection to each manager.
type links struct {
	Finder
	mu         sync.Mutex
	conns      map[string]*rpc.Conn // nil once closed
	handshakes map[string]int
}

func newLinks(f Finder) *links {
	return &links{Finder: f, conns: map[string]*rpc.Conn{}, handshakes: map[string]int{}}
}

// get returns the connection to address, which it opens if the last has ended.
func (l *links) get(ctx context.Context, address string) (*rpc.Conn, error) {
	if conn := l.held(address); conn != nil {
		return conn, nil
	}
	conn, err := l.dial(ctx, address)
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

func (l *links) dial(ctx context.Context, address string) (*rpc.Conn, error) {
	reached, err := l.Dialer.Reach(ctx, address)
	if err != nil {
		return nil, err
	}
	l.addHandshakes(address, 1)
	defer l.addHandshakes(address, -1)
	return l.Dialer.Connect(ctx, reached, l.Target)
}

// addHandshakes changes the count of those under way with a manager, and returns it.
func (l *links) addHandshakes(address string, n int) int {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.handshakes[address] += n
	return l.handshakes[address]
}

func (l *links) held(address string) *rpc.Conn {
	l.mu.Lock()
	defer l.mu.Unlock()
	if conn := l.conns[address]; open(conn) {
		return conn
	}
	return nil
}

// others returns the responsive connections to all but one manager, in order of address.
func (l *links) others(except string) (conns []*rpc.Conn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, address := range slices.Sorted(maps.Keys(l.conns)) {
		if conn := l.conns[address]; address != except && conn.Responsive() {
			conns = append(conns, conn)
		}
	}
	return conns
}

// reachesMost counts a refused connection as an answer, since the host that refused it was reached.
func (l *links) reachesMost(ctx context.Context, managers []string) bool {
	answers := make(chan bool, len(managers))
	for _, address := range managers {
		go func() {
			conn, err := l.get(ctx, address)
			if err == nil {
				_, _ = opPing.Call(ctx, conn, struct{}{})
				err = cmp.Or(ctx.Err(), conn.Err())
			}
			answers <- err == nil || errors.Is(err, syscall.ECONNREFUSED)
		}()
	}
	reached := 0
	for range managers {
		if <-answers {
			reached++
		}
		if 2*reached > len(managers) {
			return true
		}
	}
	return len(managers) == 0
}

func open(conn *rpc.Conn) bool { return conn != nil && conn.Err() == nil }

// standBy opens a connection to every manager, one at a time, until ctx ends. A new leader
// then has no handshakes between it and the leases.
//
// It also pings them in turn. Requests are held while a follower answers the countdown to a cut,
// so that must not be the call that finds it dead, or that waits for a forgotten path to be resolved.
func (l *links) standBy(ctx context.Context) {
	for turn := 0; sleep.For(ctx, rand.N(standbyGap)); turn++ {
		managers := l.Managers()
		missing := slices.DeleteFunc(slices.Clone(managers), func(address string) bool { return l.held(address) != nil })
		if len(missing) > 0 {
			limited, cancel := context.WithTimeout(ctx, probeTimeout)
			_, _ = l.get(limited, missing[rand.N(len(missing))]) // a later turn tries again
			cancel()
		}
		if len(managers) > 0 {
			go l.ping(ctx, managers[turn%len(managers)])
		}
	}
}

// ping lets the connection to a manager, if there is one, find out whether it is answered.
func (l *links) ping(ctx context.Context, address string) {
	if conn := l.held(address); conn != nil {
		_, _ = opPing.Call(ctx, conn, struct{}{})
	}
}

// release gives up a connection, which is closed a little later.
func (l *links) release(conn *rpc.Conn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	maps.DeleteFunc(l.conns, func(_ string, held *rpc.Conn) bool { return held == conn })
	time.AfterFunc(overlap, func() { conn.Close() })
}

// close ends every connection but those kept.
func (l *links) close(kept ...*rpc.Conn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, conn := range l.conns {
		if !slices.Contains(kept, conn) {
			conn.Close()
		}
	}
	l.conns = nil
}
