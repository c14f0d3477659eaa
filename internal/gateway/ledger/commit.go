package ledger

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/placewell/placewell/internal/base/field"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/transport/relay"
)

// MakeAtomic has the claim of a new attempt begin a transaction. The caller must then end the attempt with Commit, Fail, Abort or Release.
func (a *Attempt) MakeAtomic() {
	a.goal.attempt |= 1
	a.goal.number, a.goal.answer = uint64(kv.MaxTxnTime), abortedAnswer
	a.txn = kv.NewTxn(a.key.Slot(), a.goal.attempt)
}

// Invariant: a gateway says that a request has aborted only once the store has ended its transaction, as it says that one
// is done only once the store has its answer. Until then a retry could find the transaction pending, since a shard's
// clock stands still while the shard is down. So what a key has been told never goes back, whatever any clock says.

// Commit is Settle for an atomic attempt. It stores the answer in the write that decides the
// transaction. An error matches either outcome.ErrAborted or outcome.ErrUnknown, or else ErrWriteFailed, and is then stored as Fail stores a cause.
func (l *Ledger) Commit(a *Attempt, decision []byte, version uint64, answer []byte, links ...Digest) error {
	ctx := l.newWriteContext(&l.life, storeRetryTimeout)
	defer ctx.finish()
	d, err := parseDecision(l.store, decision)
	if err != nil {
		return l.learnDecision(ctx, a, nil, fmt.Errorf("its decision has %w", err))
	}
	a.settle(version, answer, links...)
	d.Version, d.Writes = version, []kv.Write{a.next()}
	if a.answerPosted {
		// Perhaps only a receipt was late, as all are when a shard stalls. A Get would queue for a staged commit's lock on the claim.
		if r, err := kv.Peek(ctx, l.store, a.key); err == nil && a.commitError(r, outcome.ErrUnknown) == nil {
			return nil
		}
	}
	e := kv.Ending{Decision: d}
	if err := l.end(ctx, a, &e); err != nil {
		return err
	}
	return e.Failure
}

// Fail ends an atomic attempt that a new key would not help, and stores an answer that says so. That holds only if
// its reads do. Otherwise the error matches outcome.ErrAborted, and the claim's own answer stands. Any other matches outcome.ErrUnknown.
func (l *Ledger) Fail(a *Attempt, decision []byte, version uint64, cause string) error {
	ctx := l.newWriteContext(&l.life, storeRetryTimeout)
	defer ctx.finish()
	d, _ := parseDecision(l.store, decision) // A request that failed before its handler has none.
	d.Version = version
	return l.end(ctx, a, &kv.Ending{Decision: d, Failure: errors.New(cause)})
}

// end is kv.Txn.End for an attempt. It returns nil once the store has the answer, or the failure's.
func (l *Ledger) end(ctx context.Context, a *Attempt, e *kv.Ending) error {
	e.Finish = a.finish
	e.Make = func(ctx context.Context, d *kv.Decision, missing []kv.Rider) (failure, _ error) {
		return l.makeMissing(ctx, a, d, missing)
	}
	e.Record = func(failure error) []kv.Write {
		a.settle(e.Version, (&relay.Answer{Result: relay.Result{Outcome: relay.Aborted, Cause: failure.Error()}}).Append(nil))
		return []kv.Write{a.next()}
	}
	if err := a.txn.End(ctx, l.store, e); err != nil {
		return l.learnDecision(ctx, a, e.Keys, err)
	}
	return nil
}

// Recall aborts an atomic attempt whose claim was posted and whose process was lost, since that may yet post its commit.
// Unless it reports success, the outcome is unknown. An abort would do nothing before the claim had landed.
func (l *Ledger) Recall(a *Attempt) (aborted bool) {
	ctx := l.newWriteContext(&l.life, storeRetryTimeout)
	defer ctx.finish()
	if !errors.Is(l.readDecision(ctx, a), outcome.ErrAborted) {
		return false
	}
	return errors.Is(l.learnDecision(ctx, a, nil, outcome.ErrUnknown), outcome.ErrAborted)
}

// readDecision is commitError for the record as it is now. An error is final only once the transaction has ended.
func (l *Ledger) readDecision(ctx context.Context, a *Attempt) error {
	r, err := l.store.Get(ctx, a.key)
	if err != nil {
		return outcome.ErrUnknown
	}
	return a.commitError(r, outcome.ErrUnknown)
}

// learnDecision finds out what became of a commit that has given an error. Once it has aborted the transaction, the record is final.
func (l *Ledger) learnDecision(ctx context.Context, a *Attempt, locked []kv.Key, cause error) error {
	for backoff := newBackoff(); ; {
		if a.txn.Abort(ctx, l.store, locked) == nil {
			if r, err := l.store.Get(ctx, a.key); err == nil {
				return a.commitError(r, cause)
			}
		}
		if !sleep.For(ctx, backoff.Next()) {
			return l.abortBehind(a, locked, cause)
		}
	}
}

// abortBehind returns an unknown outcome, and goes on trying to end the transaction, so that its locks do not outlast the outage.
func (l *Ledger) abortBehind(a *Attempt, locked []kv.Key, cause error) error {
	l.endBehind(0, func(limit time.Duration) {
		ctx := l.newWriteContext(&l.life, limit)
		defer ctx.finish()
		for backoff := newBackoff(); sleep.For(ctx, backoff.Next()); {
			if a.txn.Abort(ctx, l.store, locked) == nil {
				return
			}
		}
	})
	return asUnknown(cause)
}

// asUnknown keeps only the text of a cause that is not unknown already, since that may be a refusal.
func asUnknown(cause error) error {
	if errors.Is(cause, outcome.ErrUnknown) {
		return cause
	}
	return outcome.Unknown("%s", cause.Error())
}

// Abort ends an atomic attempt that has met a conflict or a fault. It frees the keys of the decision, which may be nil, and tries to
// store an answer that says why. Otherwise the claim's own answer stands. An error matches outcome.ErrUnknown.
func (l *Ledger) Abort(a *Attempt, decision []byte, version uint64, answer []byte) error {
	ctx := l.newWriteContext(&l.life, storeRetryTimeout)
	defer ctx.finish()
	d, _ := parseDecision(l.store, decision) // A key that is not locked does no harm.
	d.Keys = d.AllKeys()
	a.settle(version, answer)
	discard := kv.Decision{Keys: d.Keys, Writes: []kv.Write{a.next()}, Discard: true}
	for backoff := newBackoff(); ; {
		err := a.txn.Commit(ctx, l.store, discard)
		if err == nil || a.txn.Abort(ctx, l.store, d.Keys) == nil {
			return nil
		}
		if !sleep.For(ctx, backoff.Next()) {
			return l.abortBehind(a, d.Keys, fmt.Errorf("store the abort: %w", err))
		}
	}
}

// abortIfOverdue ends a claim's transaction once its time is up by the wall clock, so that a retry after an outage need not
// wait for the shard's clock. No answer depends on it, and a wrong clock can only cost an abort.
// It reports whether the transaction is still open, which spares a slow shard the write that would ask that.
func abortIfOverdue(ctx context.Context, store kv.Store, key kv.Key, found entry) (open bool, _ error) {
	if !found.isAtomicClaim() {
		return false, nil
	}
	row, err := store.Get(ctx, kv.Txn{Slot: key.Slot(), ID: found.attempt}.Key())
	in := field.Read(row.Value)
	switch t := kv.ReadTxn(&in); {
	case err != nil || t.ID != found.attempt:
		return false, err
	case time.Since(time.UnixMicro(int64(t.Born))) > kv.MaxTxnTime:
		return false, t.Abort(ctx, store, nil)
	}
	return in.More() && in.Uint() < kv.CommittedStage, nil
}
