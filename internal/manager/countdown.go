package manager

import (
	"context"
	"sync"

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
	return m.countdowns.answer(ctx, green)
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

// countdownFollower gives a lease.Follower its clock and its connection to the leader.
type countdownFollower struct {
	leaders *rpc.Pool
	leader  func() string

	mu     sync.Mutex
	bounds lease.Follower
}

// answer waits for the leader only if it has no bounds on green's cut.
func (c *countdownFollower) answer(ctx context.Context, green control.Version) (lease.Countdown, error) {
	c.mu.Lock()
	now := clock.Now()
	countdown, known := c.bounds.Countdown(now, green)
	due := c.bounds.Ask(now)
	c.mu.Unlock()
	if !known {
		return c.askLeader(ctx, green)
	}
	if due {
		// A failure only leaves the bounds as loose as they are.
		go func() { _, _ = c.askLeader(context.Background(), green) }()
	}
	return countdown, nil
}

func (c *countdownFollower) askLeader(ctx context.Context, green control.Version) (lease.Countdown, error) {
	ctx, cancel := context.WithTimeout(ctx, lease.Lead)
	defer cancel()
	sent := clock.Now()
	countdown, err := lease.Count.CallPooled(ctx, c.leaders, c.leader(), green)
	if err != nil {
		return lease.Countdown{}, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.bounds.Take(sent, clock.Now(), green, countdown)
	return countdown, nil
}
