package manager

import (
	"context"
	"sync"
	"time"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/cluster/lease"
	"github.com/placewell/placewell/internal/cluster/outcome"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// countdownService is where followers ask the leader for the countdown to a cut.
const countdownService = "countdown"

// countdown answers a node, whether this manager leads or follows.
func (m *manager) countdown(ctx context.Context, green control.Version) (lease.Countdown, error) {
	if m.reign.Load() != nil {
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

// countdownRounds passes the leader's countdowns on. A round answers only the requests that
// came before it began, so the leader's clock is read between each one's send and its receipt.
type countdownRounds struct {
	leaders *rpc.Pool
	leader  func() string

	mu sync.Mutex
	// next holds the rounds that have yet to begin, and latest is when the last of them will.
	next   map[control.Version]*countdownRound
	latest time.Time
}

type countdownRound struct {
	done      chan struct{}
	countdown lease.Countdown
	err       error
}

func (c *countdownRounds) join(ctx context.Context, green control.Version) (lease.Countdown, error) {
	c.mu.Lock()
	round := c.next[green]
	if round == nil {
		round = &countdownRound{done: make(chan struct{})}
		wait := min(max(time.Until(c.latest)+lease.RoundEvery, 0), lease.RoundEvery)
		c.next[green], c.latest = round, time.Now().Add(wait)
		time.AfterFunc(wait, func() { c.run(round, green) })
	}
	c.mu.Unlock()
	select {
	case <-round.done:
		return round.countdown, round.err
	case <-ctx.Done():
		return lease.Countdown{}, outcome.Refused("%w", ctx.Err())
	}
}

func (c *countdownRounds) run(round *countdownRound, green control.Version) {
	defer close(round.done)
	c.mu.Lock()
	delete(c.next, green)
	c.mu.Unlock()
	ctx, cancel := context.WithTimeout(context.Background(), lease.Lead)
	defer cancel()
	conn, err := c.leaders.Get(ctx, c.leader())
	if err == nil {
		round.countdown, err = lease.Count.Call(ctx, conn, green)
	}
	round.err = err
}
