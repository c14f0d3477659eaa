package node

import (
	"context"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/cluster/lease"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// leaseKeeper gives a lease.Holder its clock and its connection.
type leaseKeeper struct {
	// publish is called with mu held, so that rights arrive in order.
	publish func(lease.Rights)
	granted chan struct{}

	mu     sync.Mutex
	holder *lease.Holder
	// recall is the last of which the holder was given notice.
	recall lease.Recall
}

func newLeaseKeeper(self control.Incarnation, publish func(lease.Rights)) *leaseKeeper {
	return &leaseKeeper{publish: publish, granted: make(chan struct{}, 1), holder: lease.NewHolder(self)}
}

// renew asks at once, and then whenever the holder is due. Each request runs in
// calls, so that none waits for an earlier reply.
func (k *leaseKeeper) renew(ctx context.Context, conn *rpc.Conn, calls *errgroup.Group) error {
	for ctx.Err() == nil {
		k.mu.Lock()
		request := k.holder.Ask(clock.Now())
		k.mu.Unlock()
		calls.Go(func() error {
			grant, err := lease.Renew.Call(ctx, conn, request)
			if err == nil {
				k.take(grant)
			}
			return err
		})
		k.awaitDue(ctx)
	}
	return ctx.Err()
}

func (k *leaseKeeper) take(grant lease.Grant) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.holder.Take(clock.Now(), grant)
	k.publish(k.holder.Rights())
	sleep.Wake(k.granted)
}

// notice makes the holder ask at once, if the recall is new.
func (k *leaseKeeper) notice(recall lease.Recall) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if recall != k.recall {
		k.recall = recall
		k.holder.Notice(recall)
		sleep.Wake(k.granted)
	}
}

// live reports whether the node holds a lease.
func (k *leaseKeeper) live() bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	return clock.Now() < k.holder.Rights().Until
}

func (k *leaseKeeper) awaitDue(ctx context.Context) {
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
