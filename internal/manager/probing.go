package manager

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/cluster/probe"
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
	q := probe.Question{Binary: carried.Binary, Source: r.Address, Settings: carried.Config}
	if err := r.askNodes(ctx, q); err != nil {
		return fmt.Errorf("the binary of version %d has not accepted the serving settings: %w; --with-settings restores its own", carried.Version, err)
	}
	return nil
}

// askNodes returns nil as soon as a node does, or else the first error.
func (r *leaderState) askNodes(ctx context.Context, q probe.Question) error {
	ctx, cancel := context.WithTimeout(ctx, showTime)
	defer cancel()
	var addresses []string
	for _, n := range r.fleet.Snapshot().Nodes {
		if n.Up && len(addresses) < probedNodes {
			addresses = append(addresses, n.Machine.Address)
		}
	}
	results := make(chan error, len(addresses))
	for _, address := range addresses {
		go func() { results <- probe.Ask(ctx, r.Dialer, address, q) }()
	}
	var first error
	for range addresses {
		err := <-results
		if err == nil {
			return nil
		}
		first = cmp.Or(first, err)
	}
	return cmp.Or(first, errors.New("no node is up to ask it"))
}
