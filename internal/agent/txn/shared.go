package txn

import (
	"context"
	"errors"

	"github.com/placewell/placewell/internal/store/kv"
)

// Another process does not have this branch's queues. So while one may be at work in the transaction, a write that nobody
// waits for returns only once its shard has it. But it must not wait for another transaction, which may need a mutex that
// its caller holds. It then returns early, as it does when its context ends.
//
// Invariant: a transaction is broken if another process may have used a key between the early return of a write and its arrival.
// A call departs, and a method replies, only after such writes have arrived. So that takes a call which overlaps the write, or the call that made it.

var errMayHaveMissed = aborted(errors.New("a write had to wait for a lock, and a call that ran beside it used the same key"))

// A sharing is what a branch knows of the order in which processes have used a key.
type sharing struct {
	// usedAt and earlyAt are the latest use and the latest early return, by branch.clock, or 0. Those of a call count as it replies.
	usedAt, earlyAt int
	// ordered is set unless every use was a take that nobody waited for. Those have one result in any order.
	ordered bool
	// blocked is set from when an operation on the key has met a lock until its queue is empty. Setting it closes metLock, which may be nil.
	blocked bool
	metLock chan struct{}
}

// awaitIfShared is called by the goroutine that has started op.
func (op *Op) awaitIfShared(ctx context.Context) {
	if !op.shared {
		return
	}
	s := op.scope
	s.mu.Lock()
	defer s.mu.Unlock()
	if k := &s.keys[op.place]; !k.blocked {
		if k.metLock == nil {
			k.metLock = make(chan struct{})
		}
		metLock := k.metLock
		s.mu.Unlock()
		select {
		case <-op.done:
		case <-metLock:
		case <-ctx.Done():
		}
		s.mu.Lock()
	}
	select {
	case <-op.done:
	default:
		s.keys[op.place].earlyAt = s.tick()
	}
}

// NoteBlocked implements kv.LockWatcher. The riders wait with their step.
func (b *branch) NoteBlocked(key kv.Key, riders []kv.Rider) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.waited = true
	b.keys[b.use(key)].block()
	for i := range riders {
		b.keys[b.use(riders[i].Key)].block()
	}
}

// The functions below need branch.mu.

func (k *sharing) block() {
	if k.metLock != nil {
		close(k.metLock)
	}
	k.blocked, k.metLock = true, nil
}

func (b *branch) tick() int {
	b.clock++
	return b.clock
}

// noteRemoteUse takes what the reply to the call of s says of a key.
func (s *Scope) noteRemoteUse(k *sharing, early, ordered bool) {
	k.ordered = k.ordered || ordered
	if k.ordered && (k.earlyAt > s.call.start || early && k.usedAt > s.call.start) {
		s.breakOff(errMayHaveMissed)
	}
	if k.usedAt = s.tick(); early {
		k.earlyAt = k.usedAt
	}
}
