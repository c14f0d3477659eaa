package kv

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/placewell/placewell/internal/base/fanout"
	"github.com/placewell/placewell/internal/base/field"
)

// Every deadlock has a transaction that waits, and that an older one waits for. Such a one is a suspect. No server sees all the
// waits, so each is noted in its transaction's row. A suspect is aborted only if those notes lead from its key into a cycle.
// It need not lie on the cycle itself: the transactions behind a deadlock hold locks too, and sparing them feeds the next one.

// CommittedStage marks the row of a transaction that has committed, and the next number one that is staged. Its keys are then its locks, and until then the one that it waits for.
const CommittedStage = 3

// maxChain is how many keys a search for a cycle follows, before it takes their waits for one.
const maxChain = 64

// stormLasts is how long after a deadlock every suspect is aborted. Where deadlocks are common, chains that are spared soon close into the next.
const stormLasts = time.Second

// Deadlocks is what one server remembers of them. The zero value is ready.
type Deadlocks struct{ last atomic.Pointer[time.Time] }

func (d *Deadlocks) mayInvolve(ctx context.Context, s Store, key Key) bool {
	if last := d.last.Load(); last != nil && time.Since(*last) < stormLasts {
		return true
	}
	found := cycleSearch{s, map[Key]bool{}}.finds(ctx, key)
	if found {
		d.last.Store(new(time.Now()))
	}
	return found
}

// Unblock clears the locks on a key, and breaks any deadlock of the given transactions, which have waited long
// for it. It returns those of them that are no longer pending.
func (d *Deadlocks) Unblock(ctx context.Context, s Store, key Key, waiters []Txn) (aborted []Txn, _ error) {
	held, err := locksOn(ctx, s, key)
	if err != nil {
		return nil, err
	}
	waiters = slices.DeleteFunc(waiters, func(t Txn) bool { return t.ID == 0 })
	slices.SortFunc(waiters, Txn.Compare)
	// The waiters come first. One of them may have got the lock since, and must not be aborted for a wait that is over.
	var locks, suspects []Lock
	for _, t := range waiters {
		locks = append(locks, Lock{Txn: t, Key: key, Fate: Open, Waiting: true})
	}
	for _, l := range held {
		l.Wounded = len(waiters) > 0 && waiters[0].Compare(l.Txn) < 0
		locks = append(locks, l)
	}
	err = ClearEnded(ctx, s, locks)
	for _, l := range locks {
		if l.Fate == Suspect {
			suspects = append(suspects, Lock{Txn: l.Txn, Key: key, Waiting: true})
		}
	}
	if len(suspects) > 0 && d.mayInvolve(ctx, s, key) {
		err = cmp.Or(Ask(ctx, s, suspects), err)
	}
	for _, l := range slices.Concat(locks, suspects) {
		if l.Waiting && l.hasEnded() {
			aborted = append(aborted, l.Txn)
		}
	}
	return aborted, err
}

func locksOn(ctx context.Context, s Store, key Key) ([]Lock, error) {
	answer, err := s.Step(ctx, Write{Key: key}, Step{Kind: StepLocks})
	if err != nil {
		return nil, err
	}
	return readLocks(new(field.Read(answer.Value))), nil
}

// ReadPast reads a record without waiting for its lock. It returns ErrBlocked unless that is of a transaction which is still pending.
func ReadPast(ctx context.Context, s Store, key Key) (Record, error) {
	held, err := locksOn(ctx, s, key)
	if err != nil {
		return Record{}, err
	}
	record, err := Peek(ctx, s, key)
	// A transaction that is pending now has had its lock all the while, and the record has been as it was read.
	if err = cmp.Or(err, Ask(ctx, s, held)); err == nil && slices.ContainsFunc(held, func(l Lock) bool { return l.Fate != Open }) {
		err = ErrBlocked
	}
	return record, err
}

// EndWait deletes the note that the transaction of r waits for its key, once r has waited so long and has its answer.
// Otherwise the wait could later seem to close a cycle. A transaction that now has a record's lock cannot be waiting for it.
func (r *Request) EndWait(ctx context.Context, s Store, waited time.Duration) {
	if r.Txn().ID != 0 && waited >= WoundAfter && r.Step.Kind != StepLock {
		_ = Ask(ctx, s, []Lock{{Txn: r.Txn(), Key: r.Key, Served: true}}) // The note ends with its transaction anyway.
	}
}

// awaitedBy returns the key for which t has last waited long, if it has.
func awaitedBy(ctx context.Context, s Store, t Txn) []Key {
	row, err := Peek(ctx, s, t.Key())
	in := field.Read(row.Value)
	if ReadTxn(&in); err != nil || !in.More() || in.Uint() >= CommittedStage {
		return nil
	}
	return ReadKeys(&in)
}

// A cycleSearch goes from each key to those that its holders wait for. What it cannot read is left to the next search.
type cycleSearch struct {
	store Store
	// onPath has each key that it has reached.
	onPath map[Key]bool
}

func (c cycleSearch) finds(ctx context.Context, key Key) bool {
	if onPath, reached := c.onPath[key]; reached || len(c.onPath) == maxChain {
		return onPath || !reached
	}
	c.onPath[key] = true
	held, _ := locksOn(ctx, c.store, key)
	var awaited []Key
	for _, keys := range fanout.Answers(held, func(l Lock) ([]Key, error) { return awaitedBy(ctx, c.store, l.Txn), nil }) {
		awaited = append(awaited, keys...)
	}
	// No holder waits for itself, so it takes two of them to lead straight back to the key.
	if i := slices.Index(awaited, key); i >= 0 {
		awaited = slices.Delete(awaited, i, i+1)
	}
	if slices.ContainsFunc(awaited, func(next Key) bool { return c.finds(ctx, next) }) {
		return true
	}
	c.onPath[key] = false
	return false
}
