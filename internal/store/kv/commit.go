package kv

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/placewell/placewell/internal/base/outcome"
)

// A Decision is all that a transaction's commit needs.
type Decision struct {
	Writer
	// Keys are those that Lock, Swap, Take or Give has locked, each once, and no others.
	Keys []Key
	// Reads must still hold, including those of keys that were locked afterwards.
	Reads []Read
	// Writes are applied by the write that decides, such as a stored answer. They lie in the transaction's
	// Slot, have different keys, none of which it has locked, and hold at most MaxValue bytes together.
	// If one would lose, or meets an intent, that is a conflict. They are not locked while the Reads are
	// checked, so if there are Reads, they may only be to keys that no other transaction reads.
	Writes []Write
	// Deferred are writes that have not been made, for Finish. They are at most MaxRiders, Deferrable,
	// and to different keys, for none of which the transaction has asked for a lock.
	Deferred []Rider
	// Discard drops the intents and holds instead of applying them. The Reads are still checked,
	// and the Writes applied. It is for a transaction that ends in an error.
	Discard bool
}

// Commit checks the reads and decides t. If it returns nil, every operation that starts later sees all of t's
// writes. After a refusal, such as ErrConflict, ErrAborted or ErrFenced, nothing of t is ever applied, and
// Commit has tried to Abort it. After an unknown outcome either all or nothing is.
func (t Txn) Commit(ctx context.Context, s Store, d Decision) error {
	err := t.validate(ctx, s, &d)
	if errors.Is(err, outcome.ErrUnknown) {
		err = outcome.Refused("%s", err.Error()) // Only a lock is in doubt.
	}
	if err == nil {
		w, step := t.Deciding(&d)
		err = conflictIfLost(s.Step(ctx, w, step))
	}
	// A deciding step that ctx has cut short is not sent again, so it may never arrive.
	if errors.Is(err, outcome.ErrRefused) || err != nil && ctx.Err() != nil {
		t.GiveUp(ctx, s, d.Keys)
	}
	return err
}

// Deciding returns the last step of Commit, which is its only one if d has no Reads. Its answer has a Revision if it is OK.
func (t Txn) Deciding(d *Decision) (Write, Step) {
	step := Step{Kind: StepCommit, Txn: t, Keys: d.Keys, Writes: d.Writes}
	if d.Discard {
		step.Kind = StepDiscard
	}
	return d.write(t.Key()), step
}

// absenceRounds is how often a commit checks its absent keys before it resorts to locking them.
const absenceRounds = 4

// validate shows that there was one moment, after the last write was made, at which all the reads held.
//
// A revision that is unchanged has held ever since it was read. An absence has not, since a record may
// have come and gone. So the moment is one at which all the absences held, and everything else is checked after it.
func (t Txn) validate(ctx context.Context, s Store, d *Decision) error {
	if count := len(d.Keys) + len(d.Reads) + len(d.Writes); count > MaxTxnKeys {
		return fmt.Errorf("%w: a transaction with %d reads and writes is over the limit of %d", ErrInvalid, count, MaxTxnKeys)
	}
	var absent, rest []Read
	for _, r := range d.Reads {
		if r.Mark != 0 || r.Key.IsCounter() || slices.Contains(d.Keys, r.Key) {
			rest = append(rest, r)
		} else if !slices.Contains(absent, r) {
			absent = append(absent, r)
		}
	}
	coincided, err := t.watchAbsences(ctx, s, absent)
	if err == nil && !coincided {
		err = t.lockAbsences(ctx, s, d, absent)
	}
	if err == nil {
		_, err = t.checkAll(ctx, s, rest)
	}
	return err
}

// watchAbsences reports whether the keys were all absent between two rounds of checks, as equal proofs show.
// A proof also changes when some other keys are deleted, and a shard in the format of v0.7.0 gives none.
func (t Txn) watchAbsences(ctx context.Context, s Store, absent []Read) (coincided bool, _ error) {
	var before []string
	for range absenceRounds {
		proofs, err := t.checkAll(ctx, s, absent)
		switch {
		case err != nil:
			return false, err
		case len(absent) <= 1, slices.Equal(proofs, before):
			return true, nil
		case slices.Contains(proofs, ""):
			return false, nil
		}
		before = proofs
	}
	return false, nil
}

// lockAbsences locks all the keys but one, and then checks that one. Every commit takes the locks in the same order, so readers cannot deadlock.
func (t Txn) lockAbsences(ctx context.Context, s Store, d *Decision, absent []Read) error {
	slices.SortFunc(absent, func(a, b Read) int {
		return cmp.Or(cmp.Compare(a.Key.Space, b.Key.Space), cmp.Compare(a.Key.Name, b.Key.Name))
	})
	for _, r := range absent[1:] {
		d.Keys = append(slices.Clip(d.Keys), r.Key)
		if record, err := t.Lock(ctx, s, d.Writer, r.Key); err != nil || record.Revision != 0 {
			return cmp.Or(err, ErrConflict)
		}
	}
	_, err := t.checkAll(ctx, s, absent[:1])
	return err
}

// checkAll checks the reads, all at once. It returns the shards' proofs of the absences.
func (t Txn) checkAll(ctx context.Context, s Store, reads []Read) (proofs []string, _ error) {
	if len(reads) == 0 {
		return nil, nil
	}
	proofs = make([]string, len(reads))
	var group errgroup.Group
	for i, r := range reads {
		group.Go(func() error {
			answer, err := s.Step(ctx, Write{Key: r.Key}, Step{Kind: StepCheck, Txn: t, Number: r.Mark})
			proofs[i] = string(answer.Value)
			return conflictIfLost(answer, err)
		})
	}
	return proofs, group.Wait()
}

func conflictIfLost(answer Answer, err error) error {
	if err == nil && answer.Status == Lost {
		return ErrConflict
	}
	return err
}
