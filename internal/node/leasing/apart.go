package leasing

import (
	"context"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/cluster/lease"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// Each dial waits for a random time between dialAfter and twice that. So a new leader
// has renewed the fleet's leases in their sessions before it meets these handshakes.
const dialAfter, dialTimeout = 2 * time.Second, 10 * time.Second

// Apart renews a Keeper's lease on a connection that carries nothing else, and that outlasts sessions.
//
// A node that is behind with its packets finds its leader silent, and begins a session by another path. That gives up the
// renewals under way, and takes several round trips, each of seconds. Nor does a grant here wait behind large orders.
type Apart struct {
	Keeper *Keeper
	// Machine is the node's name, and Dial connects to a manager.
	Machine string
	Dial    func(ctx context.Context, address string) (*rpc.Conn, error)

	leader  string
	stop    context.CancelFunc
	stopped chan struct{}
}

// Follow names the leader that has just accepted a session. Renewals go to it until ctx ends, it
// refuses them, or another is named. No earlier leader's grant is taken once Follow returns. It is not safe for concurrent use.
func (a *Apart) Follow(ctx context.Context, leader string) {
	if a.stop != nil {
		select {
		case <-a.stopped:
		default:
			if leader == a.leader {
				return
			}
		}
		a.stop()
		<-a.stopped
	}
	ctx, a.stop = context.WithCancel(ctx)
	a.leader, a.stopped = leader, make(chan struct{})
	go func() {
		defer close(a.stopped)
		for sleep.For(ctx, dialAfter+rand.N(dialAfter)) && !a.renew(ctx, leader) {
			continue
		}
	}()
}

// renew uses one connection until a renewal fails. It reports whether the leader refused the first, so that no other connection would do better.
func (a *Apart) renew(ctx context.Context, leader string) (refused bool) {
	limited, cancel := context.WithTimeout(ctx, dialTimeout)
	conn, err := a.Dial(limited, leader)
	if cancel(); err != nil {
		return false
	}
	defer conn.Close()
	k, p := a.Keeper, &path{conn: conn}
	calls, ctx := errgroup.WithContext(ctx)
	p.send = func(request lease.Request) {
		calls.Go(func() error {
			if request.Countdown != 0 {
				k.count(ctx, conn, request)
				return nil
			}
			err := k.takeGrant(lease.RenewApart.Call(ctx, conn, lease.NamedRequest{Machine: a.Machine, Request: request}))
			if err == nil {
				p.proven.Store(true)
			}
			return err
		})
	}
	k.use(ctx, &k.apart, p)
	_ = calls.Wait() // The session reports what is wrong with the leader.
	return conn.Err() == nil && !p.proven.Load()
}
