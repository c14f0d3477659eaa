package kv

import (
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

// validate shows that there was one moment, after the last lock was taken, at which all the reads held.
//
// A revision that is unchanged has held ever since it was read. An absence has not, since a record may
// have come and gone. So the moment is that at which one absence is checked. The other
// absent keys are locked before it, and everything else is checked after it.
func (t Txn) validate(ctx context.Context, s Store, d *Decision) error {
	if count := len(d.Keys) + len(d.Reads) + len(d.Writes); count > MaxTxnKeys {
		return fmt.Errorf("%w: a transaction with %d reads and writes is over the limit of %d", ErrInvalid, count, MaxTxnKeys)
	}
	var first, toLock, rest []Read
	for _, r := range d.Reads {
		switch {
		case r.Mark != 0 || r.Key.IsCounter() || slices.Contains(d.Keys, r.Key):
			rest = append(rest, r)
		case first == nil || first[0] == r:
			first = []Read{r}
		default:
			toLock, rest = append(toLock, r), append(rest, r)
			d.Keys = append(slices.Clip(d.Keys), r.Key)
		}
	}
	if err := t.stepAll(ctx, s, d.Writer, StepLock, toLock); err != nil {
		return err
	}
	if err := t.stepAll(ctx, s, Writer{}, StepCheck, first); err != nil {
		return err
	}
	return t.stepAll(ctx, s, Writer{}, StepCheck, rest)
}

// stepAll takes a step for each of the reads, all at once.
func (t Txn) stepAll(ctx context.Context, s Store, by Writer, kind StepKind, reads []Read) error {
	if len(reads) == 0 {
		return nil
	}
	var group errgroup.Group
	for _, r := range reads {
		group.Go(func() error {
			return conflictIfLost(s.Step(ctx, by.write(r.Key), Step{Kind: kind, Txn: t, Number: r.Mark}))
		})
	}
	return group.Wait()
}

func conflictIfLost(answer Answer, err error) error {
	if err == nil && answer.Status == Lost {
		return ErrConflict
	}
	return err
}
