package txn

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"github.com/placewell/placewell/internal/store/kv"
)

// A write that nobody waits for, and that any process can make from its description, is deferred: it goes to the store with the
// commit, as kv.Txn.Finish describes. It is released, and made like any other, as soon as the transaction uses its key again,
// waits for the store anyway, or may be at work in two places at once.
//
// A call that is the transaction's only work takes the deferred writes along. Its method makes one if it uses the key, may defer
// more, and reports both. The caller keeps its copies, since a goroutine that it does not know of may need them meanwhile.
//
// Invariant: a transaction is broken if two processes have made one deferred write, or if one may have missed it; see shared.go.

var errMadeTwice = aborted(errors.New("a call and work that ran beside it both used a key whose write was deferred"))

// A deferredWrite is the only operation on its key that has not ended, unless a call has brought it back.
type deferredWrite struct {
	kv.Rider
	by kv.Writer
	// scope is the one that fails with it. That of a caller's write is one of branch.borrowed.
	scope *Scope
	// beside is set for a write of Op.Beside.
	beside bool
}

// A borrowedWrite is a deferred write of the branch's caller. Its scope only keeps its failure, which is the caller's.
type borrowedWrite struct {
	key   kv.Key
	scope *Scope
}

// calmCalls is how many calls of a method must have had their transactions to themselves before any takes deferred writes along.
const calmCalls = 16

// A Habit remembers whether the calls of a method run beside other work of their transactions. Once one has, none takes deferred writes
// along again. So the aborts of the invariant above cannot become a program's habit. The zero value is ready.
type Habit struct{ calm atomic.Int32 }

func (h *Habit) isCalm() bool { return h != nil && h.calm.Load() >= calmCalls }

func (h *Habit) note(alone bool) {
	switch calm := h.calm.Load(); {
	case !alone:
		h.calm.Store(-1)
	case 0 <= calm && calm < calmCalls:
		h.calm.CompareAndSwap(calm, calm+1)
	}
}

// Tables is what a branch needs of the program's tables, for a deferred Put. That is the write of a new record.
type Tables interface {
	// Put makes it, whether or not there is a record.
	Put(op *Op, fresh kv.Write) error
	// ExpectsNew counts it, and reports whether the process expects it to find none.
	ExpectsNew(key kv.Key) bool
}

// Using gives a new branch its tables, and returns s. Without them it must meet no deferred Put.
func (s *Scope) Using(tables Tables) *Scope {
	s.tables = tables
	return s
}

// Make makes a write that another branch had deferred, and waits for it.
func (s *Scope) Make(ctx context.Context, by kv.Writer, r kv.Rider) error {
	return s.Do(ctx, by, r.Key, func(op *Op) error { return op.make(r) })
}

// Write starts a write that needs nothing but its description, and returns at once.
func (s *Scope) Write(ctx context.Context, by kv.Writer, r kv.Rider) error {
	if deferred, err := s.Defer(by, r); deferred || err != nil {
		return err
	}
	return s.StartWith(ctx, by, r, func(op *Op) error { return op.make(r) })
}

// Overwrite is Write for a write or a deletion that does not depend on the record.
func (s *Scope) Overwrite(ctx context.Context, by kv.Writer, key kv.Key, value []byte) error {
	return s.Write(ctx, by, kv.Rider{Kind: kv.StepSwap, Write: kv.Write{Key: key, Always: true, Value: value, Delete: value == nil}})
}

func (op *Op) make(r kv.Rider) (err error) {
	switch amount := int64(r.Number); {
	case r.IsPut():
		return op.scope.tables.Put(op, r.Write)
	case r.Kind == kv.StepTake:
		var taken bool
		taken, err = op.Take(amount)
		return r.Key.TakeError(amount, taken, err)
	case r.Kind == kv.StepGive:
		return r.Key.CounterError(op.Give(amount))
	default:
		_, _, err = op.Swap(r.Write)
		return err
	}
}

// Defer defers a write if it can, and reports whether it did.
func (s *Scope) Defer(by kv.Writer, r kv.Rider) (deferred bool, _ error) {
	if !r.Deferrable() || !kv.MayDefer(s.store.Store) {
		return false, nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.hasRoomToDefer(&r) {
		return false, nil
	}
	if slices.ContainsFunc(s.keys, func(k usedKey) bool { return k.Key == r.Key }) || s.placeOfDeferred(r.Key) >= 0 {
		return false, nil
	}
	op := s.newOp(by, &r)
	if err := op.admit(false); err != nil {
		return false, err
	}
	if s.called {
		s.keys[op.place].earlyAt = s.tick()
	}
	s.deferred = append(s.deferred, deferredWrite{Rider: r, by: by, scope: s})
	s.addBytes(len(r.Value))
	return true, nil
}

// The functions below need branch.mu.

func (b *branch) hasRoomToDefer(r *kv.Rider) bool {
	size := len(r.Value)
	for i := range b.deferred {
		size += len(b.deferred[i].Value)
	}
	return b.defers && b.remoteCalls == 0 && len(b.deferred) < kv.MaxRiders && size <= kv.MaxRiderBytes
}

func (b *branch) placeOfDeferred(key kv.Key) int {
	return slices.IndexFunc(b.deferred, func(w deferredWrite) bool { return w.Key == key })
}

func (w *deferredWrite) isBorrowed() bool { return w.scope.parent == nil && w.scope != &w.scope.root }

// ownWrite reports whether the branch's own program has asked for w.
func ownWrite(w *deferredWrite) bool { return !w.isBorrowed() && !w.beside }

// release starts the chosen deferred writes.
func (b *branch) release(chosen func(*deferredWrite) bool) {
	b.deferred = slices.DeleteFunc(b.deferred, func(w deferredWrite) bool {
		if !chosen(&w) {
			return false
		}
		op := w.scope.newOp(w.by, &w.Rider)
		op.place, op.swaps = b.use(w.Key), op.swaps && !w.beside // A call must not overtake it, since Op.Beside would not wait there.
		op.enqueue()
		b.bytes -= len(w.Value)
		op.dispatch(w.Rider, func(op *Op) error { return op.make(w.Rider) })
		return true
	})
}

// releaseForCommit starts the deferred writes of the first branch that cannot go with its commit.
// Only this process learns that another's Put has found a record, so it has a say in that. Reads are checked only once every write is in place, unless one shard has them all. And a staged commit keeps its locks longer, which a key with a queue cannot afford.
func (b *branch) releaseForCommit() {
	if len(b.deferred) == 0 {
		return
	}
	stages := slices.ContainsFunc(b.deferred, func(w deferredWrite) bool { return b.isAway(w.Key) })
	all := stages && b.waited || slices.ContainsFunc(b.keys, func(k usedKey) bool { return k.read && (stages || b.isAway(k.Key)) })
	b.release(func(w *deferredWrite) bool {
		k := &b.keys[b.use(w.Key)]
		return all || k.locked || k.last != nil || w.IsPut() && w.scope.departed && !b.tables.ExpectsNew(w.Key)
	})
}

// isAway reports whether a key lies on another shard than the one that decides.
func (b *branch) isAway(key kv.Key) bool {
	return kv.LikelyOwner(b.store.Store, key.Slot()) != kv.LikelyOwner(b.store.Store, b.id.Slot)
}

// mayRunBeside reports whether a write had better run beside a call than go with the commit, which would then wait for one more shard.
func (b *branch) mayRunBeside(w *deferredWrite) bool {
	return w.Kind == kv.StepSwap && !b.called && !b.keys[b.use(w.Key)].locked && b.isAway(w.Key)
}

// isOnlyWork reports whether the functions that led to the call of s have each made it themselves, and have nothing else running.
func (s *Scope) isOnlyWork() bool {
	for ; s.parent != nil; s = s.parent {
		if s.call.by != ownStrand || s.parent.running > 1 {
			return false
		}
	}
	return true
}

// takeBack is given a deferred write that the method of s has made, with its failure.
func (s *Scope) takeBack(key kv.Key, failure error) {
	at := s.placeOfDeferred(key)
	if at < 0 {
		s.breakOff(errMadeTwice)
		return
	}
	s.deferred[at].scope.fail(failure)
	s.deferred = slices.Delete(s.deferred, at, at+1)
}
