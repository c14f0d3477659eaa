package ledger

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/placewell/placewell/internal/store/kv"
)

// ErrWriteFailed is the cause of an abort that a new key would meet again: a deferred write has failed, as a take does that falls short.
var ErrWriteFailed = errors.New("the transaction wrote nothing, because a part of it failed")

// finish is the attempt's kv.Ending.Finish.
func (a *Attempt) finish(ctx context.Context, s kv.Store, d *kv.Decision) (committed bool, missing []kv.Rider, _ error) {
	switch {
	case !a.answerPosted:
		return a.txn.Finish(ctx, s, d)
	case len(d.Deferred) > 0:
		return a.txn.Resume(ctx, s, d)
	}
	return false, nil, nil
}

// makeMissing is an attempt's kv.Ending.Make.
func (l *Ledger) makeMissing(ctx context.Context, a *Attempt, d *kv.Decision, missing []kv.Rider) (failure, err error) {
	shortages, errs := make([][]kv.Read, len(missing)), make([]error, len(missing))
	var writes sync.WaitGroup
	for i, r := range missing {
		writes.Go(func() { shortages[i], errs[i] = l.makeDeferred(ctx, a, d.Writer, r) })
	}
	writes.Wait()
	d.Reads = append(d.Reads, slices.Concat(shortages...)...)
	for _, cause := range errs {
		if errors.Is(cause, ErrWriteFailed) {
			failure = cmp.Or(failure, cause)
		} else {
			err = cmp.Or(err, cause)
		}
	}
	return failure, err
}

// makeDeferred makes a write as an ordinary step, which waits for any lock. A take that falls short is a read.
func (l *Ledger) makeDeferred(ctx context.Context, a *Attempt, by kv.Writer, r kv.Rider) (shortage []kv.Read, _ error) {
	if amount := int64(r.Number); r.Kind == kv.StepTake {
		taken, short, err := a.txn.Take(ctx, l.store, by, r.Key, amount)
		if taken || err != nil {
			return nil, err
		}
		return []kv.Read{short}, fmt.Errorf("%w: %w", ErrWriteFailed, r.Key.TakeError(amount, false, nil))
	}
	r.Version = by.Version
	switch answer, err := l.store.Step(ctx, r.Write, r.Step(a.txn)); {
	case errors.Is(err, kv.ErrOverflow):
		return nil, fmt.Errorf("%w: %w", ErrWriteFailed, r.Key.CounterError(err))
	case err != nil || answer.Status == kv.OK:
		return nil, err
	case r.IsPut():
		return nil, l.remake(ctx, a, by, r)
	}
	return nil, kv.ErrConflict
}
