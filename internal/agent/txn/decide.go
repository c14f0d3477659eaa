package txn

import (
	"context"
	"errors"
	"fmt"

	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/store/kv"
)

// Close ends the first scope of a branch, once the writes that it has started are in place.
// A function whose context has ended may have stopped halfway, whatever it reports.
func (s *Scope) Close() {
	_ = s.abort(s.functionCtx.Err()) // The reason stays in the branch.
	s.mu.Lock()
	_ = s.usable() // This breaks a transaction whose time is up.
	s.end()
	s.mu.Unlock()
	_ = s.await(s.ctx, true) // The reason stays in the branch.
}

// Decision returns what to commit for a closed transaction, given whether its body has succeeded.
// After an error it must be aborted instead, which frees the decision's Keys.
func (s *Scope) Decision(succeeded bool) (kv.Decision, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	d := kv.Decision{Discard: !succeeded, Keys: make([]kv.Key, 0, len(s.keys))}
	for _, k := range s.keys[:min(len(s.keys), MaxKeys)] {
		if k.locked {
			d.Keys = append(d.Keys, k.Key)
		}
		if k.read {
			d.Reads = append(d.Reads, k.Read)
		}
	}
	if s.broken == nil && s.failed != nil && succeeded {
		return d, fmt.Errorf("the transaction wrote nothing, because a part of it failed: %w", s.failed)
	}
	return d, s.broken
}

// Commit decides a closed transaction that New started. It returns nil if the body's result stands: then the writes
// are applied if it has succeeded, and dropped otherwise. Only an error that matches outcome.ErrUnknown leaves that open.
func (s *Scope) Commit(ctx context.Context, by kv.Writer, succeeded bool) error {
	d, failure := s.Decision(succeeded)
	begun, broken := s.standing()
	if !begun {
		return failure
	}
	if broken != nil {
		return s.Abort(broken)
	}
	// A failure is something that the body has found, such as a shortage, so its reads are checked too.
	d.Writer, d.Discard = by, d.Discard || failure != nil
	switch err := s.id.Commit(ctx, &s.store, d); {
	case err == nil:
		return failure
	case errors.Is(err, outcome.ErrUnknown) && !d.Discard:
		return fmt.Errorf("committing the transaction: %w", err)
	default:
		return aborted(err)
	}
}

// Abort ends a transaction that New started, and frees its locks. It returns why the transaction is broken.
func (s *Scope) Abort(cause error) error {
	broken := s.abort(cause)
	if begun, _ := s.standing(); !begun {
		return broken
	}
	d, _ := s.Decision(false)
	s.id.GiveUp(s.ctx, &s.store, d.Keys)
	return broken
}

func (b *branch) standing() (begun bool, broken error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.begun, b.broken
}
