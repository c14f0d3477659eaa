// Package leasing gives a node's lease.Holder its clock and its connections.
package leasing

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/cluster/lease"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// Keeper keeps one node's lease. It is safe for concurrent use.
type Keeper struct {
	// publish is called with mu held, so that rights arrive in order.
	publish func(lease.Rights)
	// news rings when the holder may have become due sooner.
	news sleep.Bell

	mu     sync.Mutex
	holder *lease.Holder
	// recall is the last of which the holder was given notice.
	recall lease.Recall
	// Each path is nil while there is none.
	session, apart *path
}

// New returns a keeper without rights, which calls publish whenever they may have changed.
func New(self control.Incarnation, publish func(lease.Rights)) *Keeper {
	return &Keeper{publish: publish, holder: lease.NewHolder(self)}
}

// A path is a connection to the leader on which the lease may be renewed.
type path struct {
	conn *rpc.Conn
	// send is called with mu held, and must not wait for the reply.
	send func(lease.Request)
	// proven is set once the path apart has brought a grant.
	proven atomic.Bool
}

// Renew renews the lease on a session's connection, whenever an Apart cannot, until ctx ends. Each request runs in calls,
// so that none waits for an earlier reply. Followers returns the open connections to the other managers.
func (k *Keeper) Renew(ctx context.Context, leader *rpc.Conn, followers func() []*rpc.Conn, calls *errgroup.Group) error {
	turn := rand.Uint()
	k.use(ctx, &k.session, &path{conn: leader, send: func(request lease.Request) {
		if turn++; request.Countdown == 0 {
			calls.Go(func() error { return k.takeGrant(lease.Renew.Call(ctx, leader, request)) })
			return
		}
		// Each goes to another follower than the last, so one that has failed costs little.
		asked := leader
		if others := followers(); k.holder.Delegates() && len(others) > 0 {
			asked = others[turn%uint(len(others))]
		}
		calls.Go(func() error { k.count(ctx, asked, request); return nil })
	}})
	return ctx.Err()
}

// use keeps p in its slot until ctx ends. It asks at once, and then whenever the holder is due.
func (k *Keeper) use(ctx context.Context, slot **path, p *path) {
	k.mu.Lock()
	defer k.mu.Unlock()
	*slot = p
	p.send(k.holder.Ask(clock.Now()))
	for ctx.Err() == nil {
		news, left := k.news.Next(), k.holder.Due().Sub(clock.Now())
		if left <= 0 {
			k.ask()
			continue
		}
		k.mu.Unlock()
		sleep.AtMost(ctx, left, news)
		k.mu.Lock()
	}
	*slot = nil
}

// ask sends a request apart, and also in the session unless that is sure to be needless.
// Only a session knows the followers, who answer countdowns. The caller holds mu.
func (k *Keeper) ask() {
	request := k.holder.Ask(clock.Now())
	if k.apart != nil && (request.Countdown == 0 || k.session == nil) {
		if k.apart.send(request); k.apart.proven.Load() && k.apart.conn.Responsive() {
			return
		}
	}
	if k.session != nil {
		k.session.send(request)
	}
}

func (k *Keeper) takeGrant(grant lease.Grant, err error) error {
	if err == nil {
		k.take(func(now clock.Time) { k.holder.Take(now, grant) })
	}
	return err
}

// count ends no session if it fails, since that only lengthens a hold.
func (k *Keeper) count(ctx context.Context, manager *rpc.Conn, request lease.Request) {
	countdown, err := lease.Count.Call(ctx, manager, request.Countdown)
	if err == nil {
		k.take(func(now clock.Time) { k.holder.Tighten(now, request, countdown) })
	}
}

// take runs change, which gives the holder a reply.
func (k *Keeper) take(change func(now clock.Time)) {
	k.mu.Lock()
	defer k.mu.Unlock()
	change(clock.Now())
	k.publish(k.holder.Rights())
	k.news.Ring()
}

// Notice makes the holder ask at once, if the recall is new.
func (k *Keeper) Notice(recall lease.Recall) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if recall != k.recall {
		k.recall = recall
		k.holder.Notice(recall)
		k.news.Ring()
	}
}

// Live reports whether the node holds a lease.
func (k *Keeper) Live() bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	return clock.Now() < k.holder.Rights().Until
}
