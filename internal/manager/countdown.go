package manager

import (
	"context"
	"sync"
	"time"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/cluster/lease"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// countdownService is where followers ask the leader for the countdown to a cut.
const countdownService = "countdown"

// countdown answers a node, whether this manager leads or follows.
func (m *manager) countdown(ctx context.Context, green control.Version) (lease.Countdown, error) {
	if m.leaderState.Load() != nil {
		return m.ownCountdown(ctx, green)
	}
	return m.countdowns.join(ctx, green)
}

// ownCountdown needs no quorum round, since the cut has committed.
func (m *manager) ownCountdown(_ context.Context, green control.Version) (lease.Countdown, error) {
	r, err := m.leading()
	if err != nil {
		return lease.Countdown{}, err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	countdown, ok := r.driver.Leases.Countdown(clock.Now(), green)
	if !ok {
		return countdown, outcome.Refused("manager %s has not just cut to version %d", m.Address, green)
	}
	return countdown, nil
}

// countdownBatcher passes the leader's countdowns on. A batch answers only the requests that
// came before it began, so the leader's clock is read between each one's send and its receipt.
type countdownBatcher struct {
	leaders *rpc.Pool
	leader  func() string

	mu sync.Mutex
	// next holds the batches that have yet to begin, and latest is when the last of them will.
	next   map[control.Version]*countdownBatch
	latest time.Time
}

type countdownBatch struct {
	done      chan struct{}
	countdown lease.Countdown
	err       error
}

func (c *countdownBatcher) join(ctx context.Context, green control.Version) (lease.Countdown, error) {
	c.mu.Lock()
	batch := c.next[green]
	if batch == nil {
		batch = &countdownBatch{done: make(chan struct{})}
		wait := min(max(time.Until(c.latest)+lease.RoundEvery, 0), lease.RoundEvery)
		c.next[green], c.latest = batch, time.Now().Add(wait)
		time.AfterFunc(wait, func() { c.run(batch, green) })
	}
	c.mu.Unlock()
	select {
	case <-batch.done:
		return batch.countdown, batch.err
	case <-ctx.Done():
		return lease.Countdown{}, outcome.Refused("%w", ctx.Err())
	}
}

func (c *countdownBatcher) run(batch *countdownBatch, green control.Version) {
	defer close(batch.done)
	c.mu.Lock()
	delete(c.next, green)
	c.mu.Unlock()
	ctx, cancel := context.WithTimeout(context.Background(), lease.Lead)
	defer cancel()
	batch.countdown, batch.err = lease.Count.CallPooled(ctx, c.leaders, c.leader(), green)
}
