package ledger

import (
	"context"
	"errors"
	"fmt"

	"github.com/placewell/placewell/internal/base/field"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/transport/relay"
)

// The claim of an Atomic route begins a transaction, whose ID is the attempt's.
//
// Invariant: only the write that decides the transaction replaces the claim, with an answer or a tombstone. So a claim
// that outlasts its transaction proves that nothing was written, and that nothing will be. The claim carries the answer for
// that case. A store that loses writes trims it off like any other, since the lost writes may include the commit.
var abortedAnswer = (&relay.Answer{Result: relay.Result{Outcome: relay.Aborted, Retryable: true}}).Append(nil)

func (e entry) isAtomicClaim() bool { return e.state == running && len(e.answer) > 0 }

// AppendTransaction appends what txn.Join needs, if the attempt has begun a transaction. The attempt may be nil.
// A build of release.OldestBuild must not be told that it may defer writes.
func (l *Ledger) AppendTransaction(buf []byte, a *Attempt, mayDefer bool) []byte {
	if a == nil || a.txn.ID == 0 {
		return buf
	}
	buf = field.AppendUints(a.txn.Append(buf), uint64(kv.MaxTxnTime), uint64(kv.ClockOf(l.store).Instant()))
	if mayDefer {
		buf = field.AppendUints(buf, 1)
	}
	return buf
}

// AppendDecision encodes the keys, reads and deferred writes of a decision that a process has reached, for its gateway.
// It adds the instant of the process's store, so that the commit comes after the locks.
func AppendDecision(buf []byte, store kv.Store, d *kv.Decision) []byte {
	buf = kv.AppendKeys(field.AppendUints(buf, field.Flags(d.Discard), uint64(kv.ClockOf(store).Instant())), d.Keys)
	buf = field.AppendUints(buf, uint64(len(d.Reads)))
	for _, r := range d.Reads {
		buf = field.AppendUints(r.Key.Append(buf), r.Mark)
	}
	if len(d.Deferred) > 0 {
		buf = kv.AppendRiders(buf, d.Deferred)
	}
	return buf
}

func parseDecision(store kv.Store, encoded []byte) (d kv.Decision, _ error) {
	in := field.Read(encoded)
	in.Flags(&d.Discard)
	kv.ClockOf(store).Witness(kv.Instant(in.Uint()))
	d.Keys = kv.ReadKeys(&in)
	for range in.Int(kv.MaxTxnKeys) {
		d.Reads = append(d.Reads, kv.Read{Key: kv.ReadKey(&in), Mark: in.Uint()})
	}
	if in.More() {
		d.Deferred = kv.ReadRiders(&in)
	}
	return d, in.End()
}

// commitError says what became of a commit that has given an error, given the record from after the transaction's end.
func (a *Attempt) commitError(r kv.Record, cause error) error {
	found, _ := decodeEntry(r.Value) // One that cannot be read is no attempt's.
	switch {
	case found.attempt != a.goal.attempt, len(found.answer) == 0:
		return asUnknown(cause)
	case found.isAtomicClaim():
		return fmt.Errorf("%w: %s", outcome.ErrAborted, cause.Error())
	}
	return nil
}

// write is Store.Swap of the attempt's next write.
func (a *Attempt) write(ctx context.Context, store kv.Store) (kv.Record, bool, error) {
	switch {
	case a.txn.ID != 0 && a.goal.state == running:
		return a.txn.BeginWith(ctx, store, a.next())
	case a.txn.ID != 0 && a.sawClaim:
		err := a.txn.Commit(ctx, store, kv.Decision{Writes: []kv.Write{a.next()}, Discard: true})
		if errors.Is(err, kv.ErrAborted) || errors.Is(err, kv.ErrConflict) {
			return kv.Record{}, false, nil
		}
		return kv.Record{}, err == nil, err
	}
	return store.Swap(ctx, a.next())
}

func (v Verdict) stillRunning(fingerprint Fingerprint) Verdict {
	return Verdict{found: v.found}.For(fingerprint)
}

// conclude replaces a verdict that is about the claim of an Atomic route by one about its transaction.
func conclude(ctx context.Context, store kv.Store, key kv.Key, v Verdict, fingerprint Fingerprint) (Verdict, error) {
	if !v.found.isAtomicClaim() {
		return v, nil
	}
	stillRunning := v.stillRunning(fingerprint)
	pending, err := kv.Txn{Slot: key.Slot(), ID: v.found.attempt}.Pending(ctx, store)
	if pending || err != nil {
		return stillRunning, err
	}
	r, err := store.Get(ctx, key)
	if err != nil {
		return stillRunning, err
	}
	now := judge(r, fingerprint)
	switch {
	case now.Standing == Free, now.found.attempt != v.found.attempt: // It has just been released, so the next try can claim it.
		return stillRunning, nil
	case now.found.isAtomicClaim():
		now.found.state, now.found.number = settled, 0
	}
	return now.For(fingerprint), nil
}
