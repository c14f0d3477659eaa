// Package leasing gives a node's lease.Holder its clock and its connections.
package leasing

import (
	"context"
	"math/rand/v2"
	"sync"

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
	granted chan struct{}

	mu     sync.Mutex
	holder *lease.Holder
	// recall is the last of which the holder was given notice.
	recall lease.Recall
}

// New returns a keeper without rights, which calls publish whenever they may have changed.
func New(self control.Incarnation, publish func(lease.Rights)) *Keeper {
	return &Keeper{publish: publish, granted: make(chan struct{}, 1), holder: lease.NewHolder(self)}
}

// Renew asks at once, and then whenever the holder is due. Each request runs in calls, so that
// none waits for an earlier reply. Followers returns the open connections to the other managers.
func (k *Keeper) Renew(ctx context.Context, leader *rpc.Conn, followers func() []*rpc.Conn, calls *errgroup.Group) error {
	for turn := rand.Uint(); ctx.Err() == nil; turn++ {
		k.mu.Lock()
		request, delegates := k.holder.Ask(clock.Now()), k.holder.Delegates()
		k.mu.Unlock()
		if request.Countdown == 0 {
			calls.Go(func() error { return k.renew(ctx, leader, request) })
		} else {
			// Each goes to another follower than the last, so one that has failed costs little.
			asked := leader
			if others := followers(); delegates && len(others) > 0 {
				asked = others[turn%uint(len(others))]
			}
			calls.Go(func() error { k.count(ctx, asked, request); return nil })
		}
		k.awaitDue(ctx)
	}
	return ctx.Err()
}

func (k *Keeper) renew(ctx context.Context, leader *rpc.Conn, request lease.Request) error {
	grant, err := lease.Renew.Call(ctx, leader, request)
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
	sleep.Wake(k.granted)
}

// Notice makes the holder ask at once, if the recall is new.
func (k *Keeper) Notice(recall lease.Recall) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if recall != k.recall {
		k.recall = recall
		k.holder.Notice(recall)
		sleep.Wake(k.granted)
	}
}

// Live reports whether the node holds a lease.
func (k *Keeper) Live() bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	return clock.Now() < k.holder.Rights().Until
}

func (k *Keeper) awaitDue(ctx context.Context) {
	for ctx.Err() == nil {
		k.mu.Lock()
		left := k.holder.Due().Sub(clock.Now())
		k.mu.Unlock()
		if left <= 0 {
			return
		}
		sleep.AtMost(ctx, left, k.granted)
	}
}
