package txn

import (
	"context"
	"errors"
	"fmt"
	"slices"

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
	if !s.called {
		s.releaseForCommit()
	}
	s.mu.Unlock()
	_ = s.await(s.ctx, true) // The reason stays in the branch.
}

// Prepare comes before the Decision of a closed transaction whose body has succeeded. It makes the deferred writes that cannot go with a commit by the writer.
func (s *Scope) Prepare(by kv.Writer) {
	for released := true; released; {
		s.mu.Lock()
		before := len(s.deferred)
		if s.broken == nil && s.failed == nil {
			s.release(func(w *deferredWrite) bool { return w.by != by })
			s.releaseForCommit()
		}
		released = len(s.deferred) < before
		s.mu.Unlock()
		_ = s.await(s.ctx, true) // The reason stays in the branch.
	}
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
	if s.broken == nil && succeeded {
		for i := range s.deferred {
			d.Deferred = append(d.Deferred, s.deferred[i].Rider)
		}
	}
	return d, s.broken
}

// Commit decides a closed transaction that New started. It returns nil if the body's result stands: then the writes
// are applied if it has succeeded, and dropped otherwise. Only an error that matches outcome.ErrUnknown leaves that open.
func (s *Scope) Commit(ctx context.Context, by kv.Writer, succeeded bool) error {
	if succeeded {
		s.Prepare(by)
	}
	d, failure := s.Decision(succeeded)
	if d.Writer = by; succeeded && failure == nil && d.NeedsFinish(s.store.Store) {
		switch committed, err := s.finish(ctx, &d); {
		case committed:
			return nil
		case errors.Is(err, outcome.ErrUnknown):
			return fmt.Errorf("committing the transaction: %w", err)
		case err != nil:
			return aborted(err)
		}
		d, failure = s.Decision(true)
	}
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

// finish tries to commit with the deferred writes. Unless it does so or fails, it makes them as ordinary ones.
func (s *Scope) finish(ctx context.Context, d *kv.Decision) (committed bool, err error) {
	missing := d.Deferred
	begun, _ := s.standing()
	if !begun && kv.ShareAShard(s.store.Store, d.Deferred) {
		committed, err = kv.ApplyAtOnce(ctx, &s.store, d.Writer, d.Deferred)
	} else if s.begin(ctx, d.Writer) == nil {
		committed, missing, err = s.id.Finish(ctx, &s.store, d)
	}
	if committed || err != nil {
		return committed, err
	}
	s.mu.Lock()
	s.release(func(w *deferredWrite) bool {
		return slices.ContainsFunc(missing, func(r kv.Rider) bool { return r.Key == w.Key })
	})
	for i := range s.deferred {
		s.keys[s.use(s.deferred[i].Key)].locked = true
	}
	s.deferred = nil
	s.mu.Unlock()
	_ = s.await(ctx, true) // The reason stays in the branch.
	return false, nil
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
