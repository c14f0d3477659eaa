package manager

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/placewell/placewell/internal/base/release"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/cluster/probe"
	"github.com/placewell/placewell/internal/transport/rpc"
)

const (
	// probedNodes is how many nodes are asked at once, so that a slow one holds nothing up.
	probedNodes = 3
	// showTime bounds a dry run's wait for a node to fetch and run a binary.
	showTime = 30 * time.Second
)

// checkCarried has a node show an earlier binary the settings that a rollback would carry to it.
// Only a dry run waits for that, since a rollback that starts soon learns the same.
func (r *leaderState) checkCarried(ctx context.Context, carried control.Release) error {
	q := probe.Question{Binary: carried.Binary, Source: r.Address, Other: carried.Config}
	if _, err := askNodes(ctx, r, showTime, probe.Accepts, q); err != nil {
		return fmt.Errorf("the binary of version %d has not accepted the serving settings: %w; --with-settings restores its own", carried.Version, err)
	}
	return nil
}

// askNodes returns the first answer that a node gives, or else the first error.
func askNodes[A any](ctx context.Context, r *leaderState, limit time.Duration, op rpc.Op[probe.Question, A], q probe.Question) (none A, _ error) {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	var addresses []string
	for _, n := range r.fleet.Snapshot().Nodes {
		if n.Up && n.Machine.Release >= release.Current && len(addresses) < probedNodes {
			addresses = append(addresses, n.Machine.Address)
		}
	}
	type result struct {
		answer A
		err    error
	}
	results := make(chan result, len(addresses))
	for _, address := range addresses {
		go func() {
			answer, err := probe.Ask(ctx, r.Dialer, address, op, q)
			results <- result{answer, err}
		}()
	}
	var first error
	for range addresses {
		next := <-results
		if next.err == nil {
			return next.answer, nil
		}
		first = cmp.Or(first, next.err)
	}
	return none, cmp.Or(first, errors.New("no upgraded node is up to ask it"))
}
