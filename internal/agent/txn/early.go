package txn

import (
	"cmp"
	"slices"
	"time"

	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/store/kv"
)

// A method must see the writes that came before its call, but it seldom uses their keys. So a call need not wait
// for a record's first write. It names the key instead, and a process that does use it asks the shard until the write is there.
// That would not tell one write from another. Only the transaction's first branch can know that a write is the first,
// and only while no other process is at work in the transaction.
//
// A first write that fails must end the wait too. It writes the record as it was, or else aborts the transaction.

// noteDeparture counts a call that leaves the process. It returns the keys that the call names, and any deferred writes that it takes along.
func (s *Scope) noteDeparture(habit *Habit) (underWay []kv.Key, lends bool, lent []deferredWrite) {
	mayDefer := habit.isCalm() && kv.MayDefer(s.store.Store)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.remoteCalls == 0 && s.isOnlyWork() {
		s.habit, s.departedAt, lends = habit, s.clock, mayDefer && s.defers
	}
	s.release(func(w *deferredWrite) bool { return !lends || w.beside || s.mayRunBeside(w) })
	s.departed = true
	s.remoteCalls++
	for _, k := range s.keys {
		if k.writtenByCaller || k.firstWrite && k.last != nil {
			underWay = append(underWay, k.Key)
		}
	}
	return underWay, lends, slices.Clone(s.deferred)
}

// rewrite takes the place of a first write that has failed. That fails the transaction, so this is never applied.
func (op *Op) rewrite() {
	if record, err := op.Lock(); err == nil {
		_, _, _ = op.Swap(kv.Write{Always: true, Value: record.Value, Delete: record.Revision == 0}) // An error stays in the branch.
	}
}

// awaitCallersWrite returns once the key has the write that was under way when the branch was called, if there was one.
func (op *Op) awaitCallersWrite() error {
	var underWay bool
	err := op.note(func(s *Scope) { underWay = s.keys[op.place].writtenByCaller })
	if err != nil || !underWay {
		return err
	}
	if err := op.pollUntilWritten(); err != nil {
		return op.scope.abort(err)
	}
	return op.note(func(s *Scope) { s.keys[op.place].writtenByCaller = false })
}

func (op *Op) pollUntilWritten() error {
	s, backoff := op.scope, sleep.Backoff{First: time.Millisecond, Longest: 8 * time.Millisecond}
	for lastPending := time.Now(); time.Now().Before(s.deadline); {
		if written, err := s.id.Wrote(op.ctx, &s.carrier, op.key); written || err != nil {
			return err
		}
		if time.Since(lastPending) >= kv.WoundAfter { // The question costs the deciding shard a write.
			s.NoteBlocked(op.key, nil) // The caller's write has presumably met a lock.
			if pending, err := s.id.Pending(op.ctx, s.store.Store); !pending || err != nil {
				return cmp.Or(err, kv.ErrAborted)
			}
			lastPending = time.Now()
		}
		if !sleep.For(op.ctx, backoff.Next()) {
			break
		}
	}
	return kv.ErrAborted
}
