package kv

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/placewell/placewell/internal/base/outcome"
)

// A transaction may defer a write that nobody waits for, and send it with its commit. It then waits for the store once.
//
// If all such writes lie on the deciding shard, one step makes them and commits, and checks any reads too if those lie there.
// Otherwise, and if there are no reads, that step stages the commit, which
// names the writes that go beside it to the other shards. The transaction has committed as soon as all those steps have been
// applied, although no shard knows it yet. The deciding shard then looks for each named write, and records the decision.
//
// Invariant: a staged commit is withdrawn only once one of its writes can never land. Whoever looks for a write and misses it
// therefore bars it in the same step. A withdrawn transaction is pending again, and may make that write and commit as any other.
// sim/testdata/staged_commit.pml is a model of these rules.

// FinishFormat is the first whose shards take deferred writes.
const FinishFormat = 5

// maxStagedBytes bounds the Writes of a staged commit, which its row keeps until the decision.
const maxStagedBytes = 64 << 10

// A Deferrer is a Store that may take deferred writes.
type Deferrer interface {
	// MayDefer reports whether it does so now.
	MayDefer() bool
}

// MayDefer is that of a Deferrer, and false for any other store.
func MayDefer(s Store) bool {
	deferrer, ok := s.(Deferrer)
	return ok && deferrer.MayDefer()
}

// Deferrable reports whether r can be deferred. Such a write is sure to leave a lock.
func (r *Rider) Deferrable() bool {
	if r.Kind == StepSwap {
		return (r.Always || r.IsPut()) && len(r.Value) <= MaxRiderBytes
	}
	return r.Kind.Rides() && r.Number > 0 && !r.Delete
}

// IsPut reports whether r writes a record only if there is none.
func (r *Rider) IsPut() bool { return r.Kind == StepSwap && !r.Always && !r.Delete && r.If == 0 }

// A Leg is one of the steps that finish a transaction, which are sent at once.
type Leg struct {
	Write
	Step Step
}

// Legs returns the steps of Finish, with the deciding one last, or nil if d cannot be decided so.
// The transaction has committed if each is answered OK, with a Revision.
func (t Txn) Legs(s Store, d *Decision) []Leg {
	home := LikelyOwner(s, t.Slot)
	last := Step{Kind: StepFinish, Txn: t, Keys: slices.Clip(d.Keys), Writes: d.Writes}
	legs, owners := make([]Leg, 0, 2), make([]uint8, 0, MaxRiders)
	for _, r := range d.Deferred {
		owner := LikelyOwner(s, r.Key.Slot())
		if owner == home {
			last.Riders = append(last.Riders, r)
			continue
		}
		at := slices.Index(owners, owner)
		if at < 0 {
			at, owners, legs = len(legs), append(owners, owner), append(legs, Leg{d.write(r.Key), Step{Kind: StepApply, Txn: t}})
		}
		legs[at].Step.Riders = append(legs[at].Step.Riders, r)
		last.Keys, last.Number = append(last.Keys, r.Key), last.Number+1
	}
	for _, r := range d.Reads {
		if LikelyOwner(s, r.Key.Slot()) != home {
			return nil
		}
		last.Riders = append(last.Riders, Rider{Kind: StepCheck, Number: r.Mark, Write: Write{Key: r.Key}})
	}
	size := 0
	for i := range d.Writes {
		size += len(d.Writes[i].Value)
	}
	if last.Number > 0 && (size > maxStagedBytes || len(d.Reads) > 0) || len(last.Riders) > MaxRiders || d.Discard {
		return nil
	}
	return append(legs, Leg{d.write(t.Key()), last})
}

// Beside returns the keys whose writes go beside a StepFinish.
func (s *Step) Beside() []Key { return s.Keys[len(s.Keys)-int(s.Number):] }

// Finish tries to make the deferred writes of d and to commit, all at once. It waits for no lock.
// If it neither commits nor fails, t is still pending. The caller then makes the missing writes, and calls Commit
// with the keys of all. Errors are as for Commit.
func (t Txn) Finish(ctx context.Context, s Store, d *Decision) (committed bool, missing []Rider, _ error) {
	legs := t.Legs(s, d)
	fates := make([]Fate, len(legs))
	var others sync.WaitGroup
	for i := range legs {
		if i < len(legs)-1 {
			others.Go(func() { fates[i] = legs[i].take(ctx, s) })
		} else {
			fates[i] = legs[i].take(ctx, s)
		}
	}
	others.Wait()
	switch {
	case len(legs) == 0, len(legs) == 1 && fates[0] == Drop:
		return false, d.Deferred, nil
	case !slices.Contains(fates, Drop) && !slices.Contains(fates, Unheard):
		return true, nil, nil
	}
	writes := t.locksOf(d.Deferred)
	for i := range writes {
		isItsWrite := func(r Rider) bool { return r.Key == writes[i].Key }
		writes[i].Fate = fates[slices.IndexFunc(legs, func(l Leg) bool { return slices.ContainsFunc(l.Step.Riders, isItsWrite) })]
	}
	return t.resume(ctx, s, d, writes, slices.Contains(fates, Drop))
}

// take returns Apply if the leg was applied, Drop if it never will be, and otherwise Unheard.
func (l *Leg) take(ctx context.Context, s Store) Fate {
	switch answer, err := s.Step(ctx, l.Write, l.Step); {
	case errors.Is(err, outcome.ErrUnknown):
		return Unheard
	case err != nil, answer.Status != OK:
		return Drop
	}
	return Apply
}

// Resume is Finish for a caller that does not know what became of the Legs, which another may have sent.
// If t has ended meanwhile, the outcome is unknown, and the Writes of d show what it was.
func (t Txn) Resume(ctx context.Context, s Store, d *Decision) (committed bool, missing []Rider, _ error) {
	return t.resume(ctx, s, d, t.locksOf(d.Deferred), false)
}

func (t Txn) locksOf(deferred []Rider) []Lock {
	locks := make([]Lock, len(deferred))
	for i := range deferred {
		locks[i] = Lock{Txn: t, Key: deferred[i].Key}
	}
	return locks
}

// resume is given the known fate of each deferred write. Refused says that some leg will never be applied.
func (t Txn) resume(ctx context.Context, s Store, d *Decision, writes []Lock, refused bool) (committed bool, missing []Rider, _ error) {
	unverified := verify(ctx, s, writes)
	for i, l := range writes {
		if l.Fate == Drop {
			missing = append(missing, d.Deferred[i])
		}
	}
	verdict, err := Lock{Txn: t, Key: t.Key(), Fate: Apply}, unverified
	if refused || len(missing) > 0 {
		verdict.Fate, err = Drop, nil
	}
	if err == nil {
		var fates []Fate
		fates, err = scatter(ctx, s, StepDecide, []Lock{verdict}, Lock.home)
		verdict.Fate = fates[0]
	}
	switch {
	case err == nil && verdict.Fate == Apply:
		return true, nil, nil
	case err == nil && verdict.Fate == Open && unverified == nil:
		return false, missing, nil
	}
	if ended := err == nil && verdict.Fate == Drop; refused || !ended {
		t.GiveUp(ctx, s, d.AllKeys())
	}
	cause := cmp.Or(err, unverified, ErrAborted)
	// A write that seems to be missing may have been committed and resolved, so only these prove an abort.
	if refused || err == nil && verdict.Fate == Open {
		return false, nil, asRefusal(cause)
	}
	return false, nil, outcome.Unknown("%s", cause.Error())
}

// asRefusal keeps only the text of a cause that is no refusal.
func asRefusal(cause error) error {
	if errors.Is(cause, outcome.ErrRefused) {
		return cause
	}
	return outcome.Refused("%s", cause.Error())
}

// verify learns the fate of each deferred write that has none.
func verify(ctx context.Context, s Store, writes []Lock) error {
	asked := slices.DeleteFunc(slices.Clone(writes), Lock.hasEnded)
	for i := range asked {
		asked[i].Fate = Staged
	}
	fates, err := Resolve(ctx, s, asked)
	for i := range writes {
		if !writes[i].hasEnded() {
			writes[i].Fate, fates = fates[0], fates[1:]
		}
	}
	return err
}

// decideStaged has the deciding shards record what became of the staged commits among some locks, given what Resolve has found.
// It passes over those that are in decided, and adds the others.
func decideStaged(ctx context.Context, s Store, locks []Lock, found []Fate, decided map[Txn]bool) error {
	var verdicts []Lock
	for i, l := range locks {
		if l.Fate != Staged || decided[l.Txn] {
			continue
		}
		if len(verdicts) == 0 || verdicts[len(verdicts)-1].Txn != l.Txn {
			verdicts = append(verdicts, Lock{Txn: l.Txn, Key: l.Txn.Key(), Fate: Apply})
		}
		if verdict := &verdicts[len(verdicts)-1]; verdict.Fate != Drop && found[i] != Apply {
			verdict.Fate = found[i]
		}
	}
	verdicts = slices.DeleteFunc(verdicts, func(l Lock) bool { return !l.hasEnded() })
	for _, l := range verdicts {
		decided[l.Txn] = true
	}
	_, err := scatter(ctx, s, StepDecide, verdicts, Lock.home)
	return err
}

// ShareAShard reports whether some writes probably lie on one shard.
func ShareAShard(s Store, writes []Rider) bool {
	owner := LikelyOwner(s, writes[0].Key.Slot())
	return !slices.ContainsFunc(writes, func(r Rider) bool { return LikelyOwner(s, r.Key.Slot()) != owner })
}

// ApplyAtOnce makes the deferred writes of a transaction that has not begun, if one shard can make them all without
// waiting, and reports whether it did. They need no locks and no decision then, and may depend on revisions once the store has RefinedFormat.
func ApplyAtOnce(ctx context.Context, s Store, by Writer, deferred []Rider) (applied bool, _ error) {
	_, applied, err := won(s.Step(ctx, by.write(deferred[0].Key), Step{Kind: StepApply, Riders: deferred}))
	return applied, err
}

// NeedsFinish reports whether d has deferred writes, or reads that a Leg may be able to check.
func (d *Decision) NeedsFinish(s Store) bool {
	return len(d.Deferred) > 0 || len(d.Reads) > 0 && MayDefer(s)
}

// AllKeys returns the Keys of d, and those of its deferred writes.
func (d *Decision) AllKeys() []Key {
	keys := slices.Clip(d.Keys)
	for i := range d.Deferred {
		keys = append(keys, d.Deferred[i].Key)
	}
	return keys
}

func (s *Step) validateDeferred() error {
	for i := range s.Riders {
		r := &s.Riders[i]
		if r.Kind == StepCheck && s.Kind == StepFinish && s.Number == 0 {
			continue
		}
		possible := r.Deferrable() || r.Kind == StepSwap && s.Txn.ID == 0
		if !possible || slices.ContainsFunc(s.Riders[:i], func(other Rider) bool { return other.Key == r.Key }) {
			return fmt.Errorf("%w: deferred writes are to different keys, and depend on no revision or have an amount above 0", ErrInvalid)
		}
	}
	if s.Number > uint64(len(s.Keys)) {
		return fmt.Errorf("%w: a commit names %d writes among %d keys", ErrInvalid, s.Number, len(s.Keys))
	}
	return nil
}
