package store

import (
	"context"
	"time"

	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/replica"
	"github.com/placewell/placewell/internal/store/manage"
)

// A leader that hardly runs cannot answer the managers in time to be told to hand over. No election deposes it either, if the
// third server is as starved, since that one has just heard from it whenever it runs. So the follower that is well asks for the lead.

const (
	// A follower asks if it has lost its leader leastLosses times while it measured it, the leader was
	// stalled for starvedShare of that time, and the follower itself never for ownStall.
	leastLosses  = 2
	starvedShare = 0.75
	ownStall     = 150 * time.Millisecond
	// reliefTimeout bounds the measurement and the request.
	reliefTimeout = 10 * time.Second
)

// A relief is a follower's means to take over from a starved leader.
type relief struct {
	watch    func() (replica.Status, <-chan struct{})
	usage    func(ctx context.Context, address string) (manage.Usage, error)
	handOver func(ctx context.Context, leader, successor string) error
}

func (s *server) runRelief(ctx context.Context) {
	group, ok := s.engine.(interface {
		Watch() (replica.Status, <-chan struct{})
	})
	if ok {
		relief{group.Watch, s.peers.Usage, func(ctx context.Context, leader, successor string) error {
			err := s.peers.HandOver(ctx, leader, successor)
			s.log.Warn("asked for the lead, since the leader's host is starved", "leader", leader, "refusal", err)
			return err
		}}.run(ctx)
	}
}

// run looks into each loss of another leader, until ctx ends.
func (r relief) run(ctx context.Context) {
	for leader := ""; ctx.Err() == nil; {
		status, changed := r.watch()
		if status.Leader == "" && leader != "" && leader != status.Address {
			r.relieve(ctx, leader, status.Address)
		}
		leader = status.Leader
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

// relieve follows the loss of a leader.
func (r relief) relieve(ctx context.Context, leader, self string) {
	ctx, cancel := context.WithTimeout(ctx, reliefTimeout)
	defer cancel()
	measured := make(chan manage.Usage, 1)
	go func() {
		usage, _ := r.usage(ctx, leader) // One that fails does not lead.
		measured <- usage
	}()
	losses := 1
	for last := ""; len(measured) == 0; {
		began := time.Now()
		status, _ := r.watch()
		if !sleep.For(ctx, ownStall/6) || time.Since(began) > ownStall {
			return
		}
		if status.Leader == "" && last != "" {
			losses++
		}
		if last = status.Leader; last != "" && last != leader {
			return
		}
	}
	if usage := <-measured; losses >= leastLosses && usage.Leading && usage.Stalled >= starvedShare {
		_ = r.handOver(ctx, leader, self) // The next loss brings another try.
	}
}
