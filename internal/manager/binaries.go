package manager

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// binariesService is where the leader asks other managers to hold a binary.
const binariesService = "binaries"

var toHolder = rpc.Target{Role: pki.Manager, Service: binariesService, ByName: true}

// opHold returns once the manager has durably stored a binary.
const opHold = rpc.Op[holdRequest, struct{}](1)

type holdRequest struct{ Hash, Source string }

const (
	// keepEvery is how often a manager matches its binaries to its copy of the log.
	keepEvery = 2 * time.Second
	// lastCopies is how long the other managers may go on copying a binary once a
	// majority has it. They are mostly close behind, and would have to start again.
	lastCopies = time.Second
)

func (m *manager) binaryHolder() *rpc.Mux {
	mux := rpc.NewMux()
	opHold.Handle(mux, func(ctx context.Context, h holdRequest) (struct{}, error) {
		if m.blobs.Renew(h.Hash) == nil {
			return struct{}{}, nil
		}
		return struct{}{}, m.blobs.Fetch(ctx, m.Dialer, pki.Manager, h.Hash, []string{h.Source})
	})
	opHas.Handle(mux, func(_ context.Context, hash string) (bool, error) { return m.blobs.Has(hash), nil })
	return mux
}

// replicate returns once a majority of the managers hold a binary that this one
// has. Any that fall behind fetch it when they see it in the log.
func (m *manager) replicate(ctx context.Context, hash string) error {
	if m.blobs.Renew(hash) != nil {
		return outcome.Refused("the binary %q has not been uploaded to %s", hash, m.Address)
	}
	asking, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer time.AfterFunc(lastCopies, cancel)
	members := m.members()
	results := make(chan error, len(members))
	for _, address := range members {
		go func() { results <- m.askToHold(asking, address, hash) }()
	}
	var problems []error
	for held, answered := 0, 0; held <= len(members)/2; answered++ {
		if answered == len(members) {
			return outcome.Refused("only %d of %d managers hold the binary: %w", held, len(members), errors.Join(problems...))
		}
		select {
		case <-ctx.Done():
			return outcome.Refused("copying the binary to the managers: %w", ctx.Err())
		case err := <-results:
			if err != nil {
				problems = append(problems, err)
			} else {
				held++
			}
		}
	}
	return nil
}

func (m *manager) askToHold(ctx context.Context, address, hash string) error {
	if address == m.Address {
		return nil
	}
	if _, err := opHold.CallOnce(ctx, m.Dialer, address, toHolder, holdRequest{hash, m.Address}); err != nil {
		return fmt.Errorf("%s: %w", address, err)
	}
	return nil
}

// wantedBinaries returns the hashes that this manager's copy of the log names.
func (m *manager) wantedBinaries() ([]string, error) {
	state, err := rolloutsKey.Get(m.group.State())
	if state == nil {
		return nil, err
	}
	var hashes []string
	for _, build := range state.Builds() {
		hashes = append(hashes, build.Binary)
	}
	slices.Sort(hashes)
	return slices.Compact(hashes), err
}

// catchUp fetches every binary that the log names and this manager lacks, unless
// it is lost.
func (m *manager) catchUp(ctx context.Context, others []string) error {
	hashes, err := m.wantedBinaries()
	for _, hash := range hashes {
		missing := m.blobs.Fetch(ctx, m.Dialer, pki.Manager, hash, others)
		if missing != nil && !m.salvage(ctx, hash) && !m.lost(ctx, hash, others) {
			err = errors.Join(err, missing)
		}
	}
	return err
}

// keepBinaries fetches what is missing and deletes what is no longer needed.
func (m *manager) keepBinaries(ctx context.Context) error {
	for sleep.For(ctx, keepEvery) {
		// A log that is behind would not name the latest binaries.
		if status, _ := m.group.Status(); !status.Trusted || status.Leader == "" {
			continue
		}
		hashes, err := m.wantedBinaries()
		if err == nil {
			others := slices.DeleteFunc(m.members(), func(address string) bool { return address == m.Address })
			err = errors.Join(m.blobs.Keep(hashes), m.catchUp(ctx, others))
		}
		if err != nil && ctx.Err() == nil {
			m.Logger.Warn("keeping binaries", "cause", err)
		}
	}
	return nil
}
