package kv

import (
	"cmp"
	"context"
	"encoding/binary"
	"time"

	"github.com/placewell/placewell/internal/base/outcome"
)

// The limits on a transaction.
const (
	// MaxTxnTime is how long it may stay pending, by the clock of its deciding shard, which is never fast.
	MaxTxnTime = 5 * time.Second
	// WoundAfter is how long transactions wait for each other before that is taken for a deadlock.
	WoundAfter = 50 * time.Millisecond
	// MaxLockWait is how long one of its steps waits for a lock. The oldest waiter goes first, so without
	// this limit a long queue would give every turn to a transaction that has no time left to commit.
	MaxLockWait = 3 * time.Second
	// maxClaimWait is how long a retry's claim waits for a staged commit. A longer wait means that a shard is slow, and
	// a crowd of retries that waited for it would load the others with questions.
	maxClaimWait = 250 * time.Millisecond
	// MaxTxnKeys bounds the Keys, Reads and Writes of its Decision together.
	MaxTxnKeys = 256
)

const (
	// abortTimeout bounds the wait in GiveUp.
	abortTimeout = time.Second
	// longestAbortPause is the most time between two tries of an abort that waits for a staged commit.
	longestAbortPause = time.Second
)

// TxnSpace is the pinned space with a row for each transaction that is pending, or committed and not yet resolved.
const TxnSpace = "@txn"

// Causes of a transaction's failure. Each also matches outcome.ErrRefused.
var (
	// ErrConflict says that something which the transaction read has changed.
	ErrConflict = outcome.Refused("the transaction conflicted with another write, and wrote nothing")
	// ErrAborted says that the transaction is no longer pending.
	ErrAborted = outcome.Refused("the transaction took over %v, may have deadlocked or was interrupted by a recovery, and wrote nothing", MaxTxnTime)
	// ErrLongWait ends a step that has waited for MaxLockWait.
	ErrLongWait = outcome.Refused("other transactions have kept the key locked for %v", MaxLockWait)
	// ErrOldFormat refuses an operation at a shard whose rows are not yet in the format that it needs.
	ErrOldFormat = outcome.Refused("this operation must wait until the managers have raised the format of the shard's rows; see `placewell status`")
)

// A Txn names a transaction. It is a plain value, so any process that is given it can act for the transaction.
//
// A transaction begins with a pending row. It then locks each key that it writes: a record by an
// intent, and a counter by a hold. One write to the pending row decides it, and the shards resolve the locks.
// Any operation that meets another transaction's intent waits for that, in or outside a transaction.
//
// Transactions are strictly serializable if the caller keeps these rules:
//
//   - Begin has succeeded before any other call.
//   - Commit comes after every other call has returned, and no call follows it.
//   - Commit is given every key that was locked, and every Read.
//   - After an error that matches outcome.ErrUnknown, the transaction is not committed.
//
// Calls that overlap take effect in some order. Every error matches outcome.ErrUnknown or outcome.ErrRefused,
// which means that the call added no write to the transaction. A call that has to wait may fail with ErrAborted.
type Txn struct {
	// Slot holds the pending row. Its owner is the deciding shard.
	Slot int
	// ID is random and not 0, and is never used again.
	ID uint64
	// Born is the Unix time of its start in microseconds. A deadlock aborts a younger transaction.
	Born uint64
}

// NewTxn names a transaction that starts now.
func NewTxn(slot int, id uint64) Txn { return Txn{slot, id, uint64(time.Now().UnixMicro())} }

// Key returns the key of t's row.
func (t Txn) Key() Key {
	return Pin(TxnSpace, t.Slot, string(binary.BigEndian.AppendUint64(make([]byte, 0, 8), t.ID)))
}

// Compare orders transactions from the oldest to the youngest.
func (t Txn) Compare(other Txn) int {
	return cmp.Or(cmp.Compare(t.Born, other.Born), cmp.Compare(t.ID, other.ID))
}

// A Writer is the Version and the Holder of a Write, for the calls that take no Write.
type Writer struct{ Version, Holder uint64 }

func (by Writer) write(key Key) Write { return Write{Key: key, Version: by.Version, Holder: by.Holder} }

// A Read is something that a transaction saw without locking it. Commit checks that it still holds.
type Read struct {
	Key Key
	// Mark is the revision of a record. For a counter it says how much may be given before a Take would have sufficed.
	Mark uint64
}

// Begin writes t's pending row.
func (t Txn) Begin(ctx context.Context, s Store, by Writer) error {
	_, _, err := t.BeginWith(ctx, s, by.write(t.Key()))
	return err
}

// BeginWith is Store.Swap of a claim, whose key must lie in t.Slot. If that wins, the same write
// begins t. The claim is an ordinary record, which an abort leaves as it is. After an unknown
// outcome the call may be repeated, provided that the claim is conditional and so wins only once.
func (t Txn) BeginWith(ctx context.Context, s Store, claim Write) (Record, bool, error) {
	return won(s.Step(ctx, claim, Step{Kind: StepBegin, Txn: t}))
}

// Get reads a record as t has left it. Unless t has locked the key, Commit needs Read{key, r.Revision}.
func (t Txn) Get(ctx context.Context, s Store, key Key) (r Record, locked bool, _ error) {
	answer, err := s.Step(ctx, Write{Key: key}, Step{Kind: StepGet, Txn: t})
	return answer.Record, answer.Status == Own, err
}

// Lock locks a key, whether or not it has a record, and returns the record as t has left it.
func (t Txn) Lock(ctx context.Context, s Store, by Writer, key Key) (Record, error) {
	answer, err := s.Step(ctx, by.write(key), Step{Kind: StepLock, Txn: t})
	return answer.Record, err
}

// Swap is Store.Swap on the record as t has left it. A winner locks the key, and its write takes
// effect if t commits, with the revision that is returned now. A loser locks nothing, and is as
// good as a Get: unless t had locked the key, Commit needs its Read. The write may have
// no Expiry, Queue or Guess, and may not be made on a guess.
func (t Txn) Swap(ctx context.Context, s Store, w Write) (r Record, won, locked bool, _ error) {
	answer, err := s.Step(ctx, w, Step{Kind: StepSwap, Txn: t})
	return answer.Record, err == nil && answer.Status == OK, err == nil && answer.Status != Lost, err
}

// Abort ends t unless it has committed, and frees the given keys. It is harmless to repeat, and is never
// refused for the floor, a dismissal or a full disk. Any other lock of t is freed once somebody meets it.
func (t Txn) Abort(ctx context.Context, s Store, keys []Key) error {
	_, err := s.Step(ctx, Write{Key: t.Key()}, Step{Kind: StepAbort, Txn: t, Keys: keys[:min(len(keys), MaxTxnKeys)]})
	return err
}

// GiveUp tries to Abort, even if ctx has ended, which is a common reason to give up. Otherwise t expires.
func (t Txn) GiveUp(ctx context.Context, s Store, keys []Key) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), abortTimeout)
	defer cancel()
	_ = t.Abort(ctx, s, keys) // It only frees the locks sooner.
}

// Pending reports whether t, which has begun, may still commit. It does not wait, and needs no Born.
// Once it has said no, a Get of a key among the Writes of t's Decision shows whether t committed.
func (t Txn) Pending(ctx context.Context, s Store) (bool, error) {
	own := []Lock{{Txn: t, Key: t.Key()}}
	err := Ask(ctx, s, own)
	return own[0].Fate == Open || own[0].Fate == Staged, err
}

// Wrote reports whether a Swap of t has won the key. It does not wait.
func (t Txn) Wrote(ctx context.Context, s Store, key Key) (bool, error) {
	answer, err := s.Step(ctx, Write{Key: key}, Step{Kind: StepPeek, Txn: t})
	return answer.Status == Own, err
}

// Peek returns a record without waiting for its intent. So it may miss a transaction that has just committed.
func Peek(ctx context.Context, s Store, key Key) (Record, error) {
	answer, err := s.Step(ctx, Write{Key: key}, Step{Kind: StepPeek})
	return answer.Record, err
}

func won(answer Answer, err error) (Record, bool, error) {
	return answer.Record, err == nil && answer.Status == OK, err
}
