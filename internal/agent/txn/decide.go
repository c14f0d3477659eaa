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
	switch begun, broken := s.standing(); {
	case broken != nil:
		return s.Abort(broken)
	case !begun && len(d.Deferred) == 0:
		return failure
	}
	var broken error
	d.Writer = by
	e := kv.Ending{Decision: d, Failure: failure, Finish: s.finish}
	e.Make = func(ctx context.Context, d *kv.Decision, missing []kv.Rider) (failure, _ error) {
		s.makeMissing(ctx, missing)
		*d, failure = s.Decision(true)
		d.Writer = by
		_, broken = s.standing()
		return failure, broken
	}
	switch err := s.id.End(ctx, &s.store, &e); {
	case err == nil:
		return e.Failure
	case broken != nil:
		return s.Abort(broken)
	case errors.Is(err, outcome.ErrUnknown) && !e.Discard:
		return fmt.Errorf("committing the transaction: %w", err)
	default:
		return aborted(err)
	}
}

// finish is the scope's kv.Ending.Finish. The writes of a transaction that has not begun may need no decision.
func (s *Scope) finish(ctx context.Context, store kv.Store, d *kv.Decision) (committed bool, missing []kv.Rider, err error) {
	if begun, _ := s.standing(); !begun && kv.ShareAShard(store, d.Deferred) {
		committed, err = kv.ApplyAtOnce(ctx, store, d.Writer, d.Deferred)
	} else if s.begin(ctx, d.Writer) == nil {
		return s.id.Finish(ctx, store, d)
	}
	return committed, d.Deferred, err
}

// makeMissing makes some deferred writes as ordinary ones. The others have landed.
func (s *Scope) makeMissing(ctx context.Context, missing []kv.Rider) {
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
