package ledger

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/placewell/placewell/internal/store/kv"
)

// ErrWriteFailed is the cause of an abort that a new key would meet again: a deferred write has failed, as a take does that falls short.
var ErrWriteFailed = errors.New("the transaction wrote nothing, because a part of it failed")

// commit is kv.Txn.Commit for a decision that may have deferred writes. It leaves the transaction pending after ErrWriteFailed.
func (l *Ledger) commit(ctx context.Context, a *Attempt, d *kv.Decision) error {
	if len(d.Deferred) > 0 || !a.answerPosted && d.NeedsFinish(l.store) {
		finish := a.txn.Finish
		if a.answerPosted {
			finish = a.txn.Resume
		}
		committed, missing, err := finish(ctx, l.store, d)
		if d.Keys, d.Deferred = d.AllKeys(), nil; committed || err != nil {
			return err
		}
		var writes errgroup.Group
		for _, r := range missing {
			writes.Go(func() error { return l.makeDeferred(ctx, a, d.Writer, r) })
		}
		if err := writes.Wait(); err != nil {
			return err
		}
	}
	return a.txn.Commit(ctx, l.store, *d)
}

// makeDeferred makes a write as an ordinary step, which waits for any lock.
func (l *Ledger) makeDeferred(ctx context.Context, a *Attempt, by kv.Writer, r kv.Rider) error {
	r.Version = by.Version
	switch answer, err := l.store.Step(ctx, r.Write, r.Step(a.txn)); {
	case errors.Is(err, kv.ErrOverflow):
		return fmt.Errorf("%w: %w", ErrWriteFailed, r.Key.CounterError(err))
	case err == nil && answer.Status != kv.OK && r.IsPut():
		return l.remake(ctx, a, by, r)
	case err == nil && answer.Status != kv.OK:
		return fmt.Errorf("%w: %w", ErrWriteFailed, r.Key.TakeError(int64(r.Number), false, nil))
	default:
		return err
	}
}
