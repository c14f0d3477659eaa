package manager

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/placewell/placewell/internal/base/release"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/cluster/probe"
	"github.com/placewell/placewell/internal/manager/admin"
)

// A build with the library of v0.5.0 lists no settings, and reads only the ledger's first format.

const (
	// probeTime bounds a rollback's wait to learn which settings one binary knows.
	probeTime = 5 * time.Second
	// probedNodes is how many nodes are asked at once, so that a slow one holds nothing up.
	probedNodes = 3
)

// A carrier is admin.CarrySettings for one rollback command.
type carrier func(serving, earlier *control.Release) (text []byte, kept []string, err error)

// newCarrier returns a carrier that first asks each binary which of the other build's settings it
// knows, unless it lists them. Only that tells a setting that the operator removed from one that the
// code lost. It asks once, since a rollback is aimed again while no other decision can be made.
func (r *leaderState) newCarrier(ctx context.Context) carrier {
	type answer struct {
		listed *control.Release
		err    error
	}
	answers := map[[2]control.Version]answer{}
	list := func(own, other *control.Release) answer {
		pair := [2]control.Version{own.Version, other.Version}
		if _, asked := answers[pair]; !asked {
			listed, err := r.listSettings(ctx, own, other)
			answers[pair] = answer{listed, err}
		}
		return answers[pair]
	}
	return func(serving, earlier *control.Release) ([]byte, []string, error) {
		now := list(serving, earlier)
		if now.err != nil {
			return nil, nil, fmt.Errorf("%w; pass --with-settings to restore all the settings of version %d, or deploy its binary", now.err, earlier.Version)
		}
		// If the earlier binary cannot be asked, it gets only settings that it has had, and the command names those that it loses.
		return admin.CarrySettings(now.listed, list(earlier, serving).listed)
	}
}

// listSettings returns own, listing those of other's settings that its binary knows. After an error it lists no more than it did.
func (r *leaderState) listSettings(ctx context.Context, own, other *control.Release) (*control.Release, error) {
	q := probe.Question{Binary: own.Binary, Source: r.Address, Own: own.Config, Other: other.Config}
	if !own.Program.BuiltWithV05() || !r.upgraded() || len(q.Unsure()) == 0 {
		return own, nil
	}
	known, err := r.askNodes(ctx, q)
	if err != nil {
		return own, fmt.Errorf("the rollback could bring back settings that were removed on purpose, since the binary of version %d does not list its own: %w",
			own.Version, err)
	}
	listed := *own
	listed.Program.Settings = known
	return &listed, nil
}

// askNodes returns the first answer that a node gives.
func (r *leaderState) askNodes(ctx context.Context, q probe.Question) ([]string, error) {
	ctx, cancel := context.WithTimeout(ctx, probeTime)
	defer cancel()
	var addresses []string
	for _, n := range r.fleet.Snapshot().Nodes {
		if n.Up && n.Machine.Release >= release.Current && len(addresses) < probedNodes {
			addresses = append(addresses, n.Machine.Address)
		}
	}
	type result struct {
		known []string
		err   error
	}
	results := make(chan result, len(addresses))
	for _, address := range addresses {
		go func() {
			known, err := probe.Ask(ctx, r.Dialer, address, q)
			results <- result{known, err}
		}()
	}
	last := result{err: errors.New("no upgraded node is up to ask it")}
	for range addresses {
		if last = <-results; last.err == nil {
			break
		}
	}
	return last.known, last.err
}

// settleFunction is in a binary's table of functions just when its program can call Settle.
const settleFunction = "placewell/internal/gateway/ledger.SettleLater"

// checkSettle refuses a build of v0.5.0 that calls Settle, once gateways have stopped writing the only
// format that it reads. It would take their keys for closed. A dry run may lack the binary, and then passes.
func (r *leaderState) checkSettle(d admin.Deploy) error {
	r.mu.Lock()
	stopped := len(r.releases) > 0
	for _, kept := range r.releases {
		stopped = stopped && !kept.Program.BuiltWithV05()
	}
	r.mu.Unlock()
	path, absent := r.blobs.Path(d.Release.Binary)
	if !stopped || !d.Release.Program.BuiltWithV05() || d.AllowBreaking || absent != nil {
		return nil
	}
	binary, err := os.ReadFile(path)
	if err == nil && bytes.Contains(binary, []byte(settleFunction)) {
		err = fmt.Errorf("it has the library of %s, whose Settle would return false for every key that is stored now; "+
			"build it with %s, or pass --allow-breaking", release.Previous, release.Current)
	}
	return err
}
