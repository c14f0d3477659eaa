package txn

import (
	"context"
	"slices"
	"time"

	"github.com/placewell/placewell/internal/store/kv"
)

// A write that nobody waits for stays unsent until the branch takes a step or waits, or for sendAfter.
// A step carries those that are for its shard, so a run of writes costs one operation for each shard.

const sendAfter = 250 * time.Microsecond

// StartWith is Start for an operation whose first step is known. If that
// step rides with another and is applied, the operation is over, and run is not called.
func (s *Scope) StartWith(ctx context.Context, by kv.Writer, first kv.Rider, run func(*Op) error) error {
	op := s.newOp(by, &first)
	if err := op.queue(false); err != nil {
		return err
	}
	defer op.awaitIfShared(ctx)
	s.mu.Lock()
	defer s.mu.Unlock()
	op.dispatch(first, run)
	return nil
}

func (s *Scope) newOp(by kv.Writer, first *kv.Rider) *Op {
	return &Op{scope: s, ctx: s.ctx, by: by, key: first.Key, swaps: first.Kind == kv.StepSwap, commutes: first.Kind == kv.StepTake}
}

// dispatch starts an operation that has been queued, or leaves it for a step to carry. The caller holds mu.
func (op *Op) dispatch(first kv.Rider, run func(*Op) error) {
	s := op.scope
	if op.shared || op.before != nil || s.keys[op.place].writtenByCaller || len(first.Value) > kv.MaxRiderBytes {
		go op.complete(run)
		return
	}
	if len(s.unsent) == 0 {
		s.overdue = time.AfterFunc(sendAfter, s.send)
	}
	s.unsent = append(slices.Grow(s.unsent, 4), unsentWrite{op, first, run})
}

type unsentWrite struct {
	op    *Op
	first kv.Rider
	run   func(*Op) error
}

// send starts the oldest unsent write. Its step carries some of the others, and calls send for the rest.
func (b *branch) send() {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.unsent) > 0 {
		go b.unsent[0].op.complete(b.unsent[0].run)
		b.unsent = b.unsent[1:]
	}
	if len(b.unsent) == 0 && b.overdue != nil {
		b.overdue.Stop()
	}
}

// A carrier is a branch's store, as its operations use it.
type carrier struct {
	*queuedStore
	branch *branch
}

func (c *carrier) Step(ctx context.Context, w kv.Write, step kv.Step) (kv.Answer, error) {
	step.Watcher = c.branch
	riding := c.branch.board(kv.Writer{Version: w.Version, Holder: w.Holder}, w.Key, &step)
	c.branch.send()
	if len(riding) == 0 {
		return c.queuedStore.Step(ctx, w, step)
	}
	answers, err := kv.Carry(ctx, c.queuedStore, w, step)
	for i, u := range riding {
		switch {
		case err != nil:
			u.op.finish(false, c.branch.abort(err))
		case answers[1+i].Status == kv.OK:
			u.op.finish(false, u.op.willLock(len(u.first.Value)))
		default:
			u.op.Found = answers[1+i].Record
			go u.op.complete(u.run)
		}
	}
	switch {
	case err != nil:
		return kv.Answer{}, err
	case answers[0].Status == kv.Blocked:
		step.Riders = nil
		return c.queuedStore.Step(ctx, w, step)
	}
	return answers[0], nil
}

// board gives a step on key its riders, and returns their writes. Their keys count as locked from now on, so that an abort frees them.
func (b *branch) board(by kv.Writer, key kv.Key, step *kv.Step) (riding []unsentWrite) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.unsent) == 0 || !step.Kind.Rides() {
		return nil
	}
	shard := kv.LikelyOwner(b.store.Store, key.Slot())
	riding, step.Riders = make([]unsentWrite, 0, len(b.unsent)), make([]kv.Rider, 0, len(b.unsent))
	b.unsent = slices.DeleteFunc(b.unsent, func(u unsentWrite) bool {
		if len(riding) == kv.MaxRiders || u.op.by != by || kv.LikelyOwner(b.store.Store, u.op.key.Slot()) != shard {
			return false
		}
		riding, step.Riders = append(riding, u), append(step.Riders, u.first)
		b.keys[u.op.place].locked = true
		return true
	})
	return riding
}
