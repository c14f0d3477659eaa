package txn

import (
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/placewell/placewell/internal/agent/goroutine"
	"github.com/placewell/placewell/internal/store/kv"
)

// Beside makes unconditional writes to keys that belong to op's own, such as its index entries. Only operations on op's key write them.
//
// No program can read them in its transaction, and they cannot fail by themselves. So the first branch defers
// them until its commit or its next remote call, whatever else it waits for. No method ever gets one to make.
func (op *Op) Beside(writes []kv.Write) error {
	s, mayDefer := op.scope, kv.MayDefer(op.scope.store.Store)
	var group errgroup.Group
	for _, w := range writes {
		other, err := op.queueBeside(w, mayDefer)
		if err != nil {
			_ = group.Wait() // The transaction is broken.
			return err
		}
		if other == nil {
			continue
		}
		group.Go(func() error {
			goroutine.GrowStack[goroutine.ForStep]()
			defer other.finish(false, nil)
			if other.before != nil {
				s.send()
				<-other.before
			}
			_, _, err := other.Swap(w)
			return err
		})
	}
	return group.Wait()
}

// queueBeside defers a write, or else returns the operation that must make it.
func (op *Op) queueBeside(w kv.Write, mayDefer bool) (other *Op, _ error) {
	s, r := op.scope, kv.Rider{Kind: kv.StepSwap, Write: w}
	s.mu.Lock()
	defer s.mu.Unlock()
	place := s.use(w.Key)
	if s.broken != nil {
		return nil, s.broken
	}
	s.deferred = slices.DeleteFunc(s.deferred, func(earlier deferredWrite) bool { return earlier.Key == w.Key })
	if k := &s.keys[place]; mayDefer && !s.called && !k.locked && k.last == nil && s.hasRoomToDefer(&r) {
		s.deferred = append(s.deferred, deferredWrite{Rider: r, by: op.by, scope: s, beside: true})
		return nil, nil
	}
	other = &Op{scope: s, ctx: op.ctx, by: op.by, key: w.Key, place: place}
	other.enqueue()
	return other, nil
}

// Spread reports whether another process may be at work in the transaction.
func (op *Op) Spread() bool { return op.scope.spread.Load() }
