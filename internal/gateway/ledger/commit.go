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
)

// MakeAtomic has the claim of a new attempt begin a transaction. The caller must then end the attempt with Commit, Abort or Release.
func (a *Attempt) MakeAtomic() {
	a.goal.attempt |= 1
	a.goal.number, a.goal.answer = uint64(kv.MaxTxnTime), abortedAnswer
	a.txn = kv.NewTxn(a.key.Slot(), a.goal.attempt)
}

// Commit is Settle for an atomic attempt. It stores the answer in the write that decides the
// transaction. An error matches either outcome.ErrAborted or outcome.ErrUnknown.
func (l *Ledger) Commit(a *Attempt, decision []byte, version uint64, answer []byte, links ...Digest) error {
	d, err := parseDecision(l.store, decision)
	if err != nil {
		return fmt.Errorf("%w: its decision has %w", outcome.ErrAborted, err)
	}
	a.settle(version, answer, links...)
	d.Version, d.Writes = version, []kv.Write{a.next()}
	ctx := l.newWriteContext(&l.life, storeRetryTimeout)
	defer ctx.finish()
	if a.answerPosted && l.readDecision(ctx, a) == nil {
		return nil // Only the receipt was late, as all are when a shard stalls.
	}
	switch err := a.txn.Commit(ctx, l.store, d); {
	case err == nil:
		return nil
	case errors.Is(err, outcome.ErrUnknown):
		return l.learnDecision(ctx, a, err)
	case a.answerPosted:
		return l.learnDecision(ctx, a, outcome.Unknown("%s", err.Error()))
	default:
		return fmt.Errorf("%w: %s", outcome.ErrAborted, err.Error())
	}
}

// Recall aborts an atomic attempt whose claim was posted and whose process was lost, since that may yet post its commit.
// Unless it reports success, the outcome is unknown. An abort would do nothing before the claim had landed.
func (l *Ledger) Recall(a *Attempt) (aborted bool) {
	ctx := l.newWriteContext(&l.life, storeRetryTimeout)
	defer ctx.finish()
	if !errors.Is(l.readDecision(ctx, a), outcome.ErrAborted) {
		return false
	}
	return errors.Is(l.learnDecision(ctx, a, outcome.ErrUnknown), outcome.ErrAborted)
}

// readDecision is commitError for the record as it is now. An error is final only once the transaction has ended.
func (l *Ledger) readDecision(ctx context.Context, a *Attempt) error {
	r, err := l.store.Get(ctx, a.key)
	if err != nil {
		return outcome.ErrUnknown
	}
	return a.commitError(r, outcome.ErrUnknown)
}

// learnDecision finds out what became of a commit whose outcome was unknown. Once it has aborted the transaction, the record is final.
func (l *Ledger) learnDecision(ctx context.Context, a *Attempt, cause error) error {
	for backoff := newBackoff(); sleep.For(ctx, backoff.Next()); {
		if a.txn.Abort(ctx, l.store, nil) != nil {
			continue
		}
		if r, err := l.store.Get(ctx, a.key); err == nil {
			return a.commitError(r, cause)
		}
	}
	return cause
}

// Abort ends an atomic attempt that will not be committed. It frees the keys of the decision, which may be nil,
// and stores an answer that says why. If the store stays out of reach, the transaction expires, and the claim's own answer stands.
func (l *Ledger) Abort(a *Attempt, decision []byte, version uint64, answer []byte) {
	d, _ := parseDecision(l.store, decision) // A key that is not locked does no harm.
	a.settle(version, answer)
	discard := kv.Decision{Keys: d.Keys, Writes: []kv.Write{a.next()}, Discard: true}
	// The client is told only once the abort is stored, or a retry would find the transaction overdue. The last second is for the gateways' clocks.
	left := min(max(timeLeft(a.txn), 0), kv.MaxTxnTime)
	l.endBehind(left+releaseWait, func(limit time.Duration) {
		ctx := l.newWriteContext(&l.life, limit)
		defer ctx.finish()
		for backoff := newBackoff(); ; {
			err := a.txn.Commit(ctx, l.store, discard)
			if err == nil || errors.Is(err, kv.ErrAborted) || !sleep.For(ctx, backoff.Next()) {
				return
			}
		}
	})
}

func timeLeft(t kv.Txn) time.Duration {
	return kv.MaxTxnTime - time.Since(time.UnixMicro(int64(t.Born)))
}

// abortIfOverdue ends a claim's transaction once its time is up by the wall clock, since its client may have been told
// that it aborted. The shard's own clock stands still while the shard is down. A wrong clock can only cost an abort.
func abortIfOverdue(ctx context.Context, store kv.Store, key kv.Key, found entry) error {
	if !found.isAtomicClaim() {
		return nil
	}
	row, err := store.Get(ctx, kv.Txn{Slot: key.Slot(), ID: found.attempt}.Key())
	if t := kv.ReadTxn(new(field.Read(row.Value))); err == nil && t.ID == found.attempt && timeLeft(t) < 0 {
		return t.Abort(ctx, store, nil)
	}
	return err
}
