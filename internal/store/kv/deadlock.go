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
// waits, so each is noted in its transaction's row. A suspect is aborted only if those notes lead from its key only into cycles.
// It need not lie on the cycle itself: the transactions behind a deadlock hold locks too, and sparing them feeds the next one.

// CommittedStage marks the row of a transaction that has committed. Its keys are then its locks, and until then the one that it waits for.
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
	found := isStuck(ctx, s, key)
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
	err = Clear(ctx, s, locks)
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

// awaitedBy returns the key for which t has last waited long, if it has.
func awaitedBy(ctx context.Context, s Store, t Txn) []Key {
	row, err := Peek(ctx, s, t.Key())
	in := field.Read(row.Value)
	if ReadTxn(&in); err != nil || !in.More() || in.Int(CommittedStage) == CommittedStage {
		return nil
	}
	return ReadKeys(&in)
}

// isStuck goes from a key to those that its holders wait for, and so on. It reports whether they all wait. One that
// does not may yet free them, even if the others wait for each other at a counter. What it cannot read is left to the next search.
func isStuck(ctx context.Context, s Store, first Key) bool {
	reached := []Key{first}
	for i := 0; i < min(len(reached), maxChain); i++ {
		held, _ := locksOn(ctx, s, reached[i])
		if len(held) == 0 {
			return false
		}
		for _, awaited := range fanout.Answers(held, func(l Lock) ([]Key, error) { return awaitedBy(ctx, s, l.Txn), nil }) {
			if len(awaited) == 0 || len(held) == 1 && awaited[0] == reached[i] { // A sole holder's wait for the key itself is over.
				return false
			}
			if !slices.Contains(reached, awaited[0]) {
				reached = append(reached, awaited[0])
			}
		}
	}
	return true
}
