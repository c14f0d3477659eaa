package finder

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"time"

	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/cluster/tunnel"
	"github.com/placewell/placewell/internal/transport/rpc"
)

const (
	// directTime is how long a leader has to answer before its path is doubted, and
	// acceptTime how long its host then has to accept a connection.
	directTime, acceptTime = 200 * time.Millisecond, 300 * time.Millisecond
	// A leader whose host does accept is likely to be only busy, and a tunnel from each node would
	// cost it a handshake more. It has at least busyTime to end a silence, and probeTimeout to shake hands.
	busyTime = 3 * time.Second
	// tunnelEvery is the pause between tries of one tunnel.
	tunnelEvery = 500 * time.Millisecond
)

// probeThrough tries again and again to reach a leader through a follower that has named it.
// Silent says that the leader has stopped answering on a connection that worked.
func (l *links) probeThrough(ctx context.Context, follower, leader string, silent bool, answers chan<- answer) {
	if !sleep.For(ctx, directTime) {
		return
	}
	if l.accepts(ctx, leader) {
		patience := probeTimeout
		if silent {
			patience = busyTime
		}
		sleep.For(ctx, patience+rand.N(patience/3))
	}
	for ctx.Err() == nil {
		a := answer{address: leader, via: follower}
		a.conn, a.carrier, a.err = l.openThrough(ctx, follower, leader)
		select {
		case answers <- a:
		case <-ctx.Done():
			if a.conn != nil {
				a.conn.Close()
			}
		}
		if a.conn != nil || !sleep.For(ctx, tunnelEvery) {
			return
		}
	}
}

// accepts reports whether packets pass both ways. The kernel answers, however busy the manager is.
func (l *links) accepts(ctx context.Context, address string) bool {
	const tries = 3
	for range tries {
		if l.addHandshakes(address, 0) > 0 {
			break
		}
		began := time.Now()
		limited, cancel := context.WithTimeout(ctx, acceptTime)
		conn, err := l.Dialer.Reach(limited, address)
		if cancel(); err == nil {
			conn.Close()
			break
		}
		// A timeout that was noticed late may only show that this process is short of CPU.
		if time.Since(began) < acceptTime*4/3 {
			return l.addHandshakes(address, 0) > 0
		}
	}
	return true
}

// openThrough returns a connection to a manager that has just said that it leads, and the one that carries it.
func (l *links) openThrough(ctx context.Context, follower, leader string) (conn, carrier *rpc.Conn, err error) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	if carrier, err = l.get(ctx, follower); err == nil {
		conn, err = through(l.Dialer, carrier, leader).Dial(ctx, leader, l.Target)
	}
	if err == nil {
		if err = l.leads(ctx, conn); err != nil {
			conn.Close()
		}
	}
	if err != nil {
		return nil, nil, fmt.Errorf("through %s: %w", follower, err)
	}
	return conn, carrier, nil
}

// leads asks a manager whether it leads, which also lets a new session begin on conn.
func (l *links) leads(ctx context.Context, conn *rpc.Conn) error {
	said, err := OpLeader.Call(ctx, conn, Leadership{Leading: true})
	if err != nil {
		return err
	}
	if !said.Leading {
		return errors.New("does not lead")
	}
	return l.meet(said)
}

// through returns a dialer that reaches the leader over carrier, and all others as d does.
func through(d *rpc.Dialer, carrier *rpc.Conn, leader string) *rpc.Dialer {
	indirect := *d
	indirect.Network = func(ctx context.Context, _, address string) (net.Conn, error) {
		if address == leader {
			return tunnel.Dial(ctx, carrier, leader)
		}
		return d.Reach(ctx, address)
	}
	return &indirect
}

// direct returns a link to the leader without a tunnel, if standBy has since opened one that works.
func (l *links) direct(ctx context.Context, leader string) answer {
	ctx, cancel := context.WithTimeout(ctx, directTime+acceptTime)
	defer cancel()
	if conn := l.held(leader); conn != nil && conn.Responsive() && l.leads(ctx, conn) == nil {
		return answer{address: leader, conn: conn}
	}
	return answer{}
}
