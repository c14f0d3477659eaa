package ledger

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"

	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/store/kv"
)

// Begin is Claim for an Atomic route. The caller must end the attempt with Commit, Abort or Release.
func (l *Ledger) Begin(ctx context.Context, key kv.Key, fingerprint Fingerprint) (*Attempt, Verdict, error) {
	id := rand.Uint64() | 1
	a := newAttempt(key, fingerprint, id, kv.MaxTxnTime, l.retention)
	a.txn, a.goal.answer = kv.NewTxn(key.Slot(), id), abortedAnswer
	return l.ClaimFor(ctx, a)
}

// Commit is Settle for an attempt from Begin. It stores the answer in the write that decides the
// transaction. An error matches either outcome.ErrAborted or outcome.ErrUnknown.
func (l *Ledger) Commit(a *Attempt, decision []byte, version uint64, answer []byte, links ...Digest) error {
	d, err := l.parseDecision(decision)
	if err != nil {
		return fmt.Errorf("%w: its decision has %w", outcome.ErrAborted, err)
	}
	a.settle(version, answer, links...)
	d.Version, d.Writes = version, []kv.Write{a.next()}
	ctx := l.newWriteContext(&l.life, storeRetryTimeout)
	defer ctx.finish()
	switch err := a.txn.Commit(ctx, l.store, d); {
	case err == nil:
		return nil
	case errors.Is(err, outcome.ErrUnknown):
		return l.learnDecision(ctx, a, err)
	default:
		return fmt.Errorf("%w: %s", outcome.ErrAborted, err.Error())
	}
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

// Abort ends an attempt from Begin that will not be committed. It frees the keys of the decision, which may be nil,
// and stores an answer that says why. If that fails, the transaction expires, and the claim's own answer stands.
func (l *Ledger) Abort(a *Attempt, decision []byte, version uint64, answer []byte) {
	d, _ := l.parseDecision(decision) // A key that is not locked does no harm.
	a.settle(version, answer)
	ctx := l.newWriteContext(&l.life, releaseWait)
	defer ctx.finish()
	_ = a.txn.Commit(ctx, l.store, kv.Decision{Keys: d.Keys, Writes: []kv.Write{a.next()}, Discard: true})
}
