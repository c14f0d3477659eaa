package manager

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/cluster/probe"
	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/manager/rollout"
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

// rejectedSettings names the kept settings that a rollback's binary will not start with. It returns nil if the nodes cannot tell.
func (r *leaderState) rejectedSettings(rollback rollout.Rollout) []string {
	tried, earlier := r.release(rollback.Build.Origin), r.release(rollback.Target)
	if tried == nil || earlier == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(r.ctx, showTime)
	defer cancel()
	rejected := fewestToPutBack(admin.Differing(tried.Config, earlier.Config, earlier.Program.Settings), func(back []string) bool {
		text, err := admin.PutBack(tried.Config, earlier.Config, back)
		return err == nil && r.askNodes(ctx, probe.Question{Binary: tried.Binary, Source: r.Address, Settings: text}) == nil
	})
	if ctx.Err() != nil {
		return nil
	}
	return rejected
}

// fewestToPutBack returns as few of the changed settings as it finds to suffice, or nil if none or no choice does.
func fewestToPutBack(changed []string, suffices func(back []string) bool) []string {
	if len(changed) < 2 || suffices(nil) || !suffices(changed) {
		return nil
	}
	// One at a time comes first, since two that are only valid together, such as a key and its name, cannot be kept one by one.
	for _, name := range changed {
		if suffices([]string{name}) {
			return []string{name}
		}
	}
	back := changed
	for _, name := range changed {
		if fewer := slices.DeleteFunc(slices.Clone(back), func(other string) bool { return other == name }); suffices(fewer) {
			back = fewer
		}
	}
	return back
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
