package supervisor

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/transport/pki"
)

// fetch gets a version's binary, trying again for as long as the version is wanted.
func (s *Supervisor) fetch(v *version, hash string) {
	s.mu.Lock()
	refusal := v.orders.Release.Program.CheckLibrary()
	s.mu.Unlock()
	if refusal != nil {
		s.change(func() { v.problem = "the build is refused, since " + refusal.Error() })
		return
	}
	s.prune()
	s.obtain(v.ctx, v, hash)
}

// obtain returns once a whole copy of a version's binary is here, or with false if ctx ends first.
func (s *Supervisor) obtain(ctx context.Context, v *version, hash string) bool {
	if s.config.Blobs.Verify(hash) != nil {
		s.change(func() { v.binary = "" }) // The manager names sources only for a machine that lacks it.
	}
	backoff := sleep.Backoff{First: 50 * time.Millisecond, Longest: time.Second}
	for {
		err := s.fetchOnce(v, hash)
		if path, absent := s.config.Blobs.Path(hash); absent == nil {
			s.change(func() { v.binary, v.problem = path, "" })
			return ctx.Err() == nil
		}
		// A source that lacks the binary or is away is no problem of this machine's.
		if err != nil && !errors.Is(err, outcome.ErrRefused) && !errors.Is(err, outcome.ErrUnknown) {
			s.change(func() { v.problem = err.Error() })
		}
		if pause := backoff.Next(); !sleep.AtMost(ctx, pause+rand.N(pause), v.newSources) {
			return false
		}
	}
}

// fetchOnce tries each source. It returns the first error.
func (s *Supervisor) fetchOnce(v *version, hash string) (first error) {
	s.mu.Lock()
	sources, managers, base := v.orders.Sources, s.orders.Managers, s.servingBinary()
	s.mu.Unlock()
	for _, source := range sources {
		role := pki.Node
		if slices.Contains(managers, source) {
			role = pki.Manager
		}
		err := s.config.Blobs.FetchOver(v.ctx, s.config.Dialer, role, hash, base, []string{source})
		if err == nil {
			return nil
		}
		if first == nil {
			first = err
		}
	}
	return first
}

// servingBinary returns the hash of the serving version's binary, or "". The caller holds mu.
func (s *Supervisor) servingBinary() string {
	for _, v := range s.orders.Versions {
		if (v.Stage == control.Serving || v.Stage == control.Alone) && v.Release != nil {
			return v.Release.Binary
		}
	}
	return ""
}

// prune deletes the binaries of versions that are no longer here.
func (s *Supervisor) prune() {
	s.mu.Lock()
	var wanted []string
	for _, v := range s.versions {
		wanted = append(wanted, v.orders.Release.Binary)
	}
	s.mu.Unlock()
	if err := s.config.Blobs.KeepOnly(wanted); err != nil {
		slog.Warn("cannot delete old binaries", "cause", err)
	}
}
