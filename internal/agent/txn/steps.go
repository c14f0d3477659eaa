package txn

import (
	"context"
	"errors"
	"slices"

	"github.com/placewell/placewell/internal/agent/goroutine"
	"github.com/placewell/placewell/internal/store/kv"
)

// A usedKey is what a branch has done to one key.
type usedKey struct {
	kv.Read
	sharing
	// read says that the Mark must be checked. Locked is set as soon as a lock is asked for.
	read, locked bool
	// firstWrite says that the latest operation is the transaction's first write of the record.
	// WrittenByCaller says that such a write of an earlier branch may still be under way.
	firstWrite, writtenByCaller bool
	// last is closed when the latest operation on the key has ended, and is nil after that.
	last chan struct{}
}

// An Op takes the steps of one operation on one key. The operations on a key run in the order in which they were started.
// A step's error has broken the transaction, unless the step says otherwise.
type Op struct {
	scope  *Scope
	ctx    context.Context
	by     kv.Writer
	key    kv.Key
	place  int // in branch.keys
	before chan struct{}
	done   chan struct{}
	// swaps is set if it writes its record once, and no other key. FirstWrite is set if a call may overtake it.
	swaps, firstWrite bool
	// shared is set if another process may be at work in the transaction as it starts. Commutes is set for a take that nobody waits for.
	shared, commutes bool
	// Found is the record to which its first step has lost, as a rider. It is a guess.
	Found kv.Record
	// access is noted as it ends if it is awaited, and otherwise at once. That of a counter has no usage.
	access access
}

// Do runs an operation, and returns its error.
func (s *Scope) Do(ctx context.Context, by kv.Writer, key kv.Key, run func(*Op) error) error {
	op := &Op{scope: s, ctx: ctx, by: by, key: key}
	if err := op.queue(true); err != nil {
		return err
	}
	defer op.finish(true, nil)
	return op.run(run)
}

// Start is Do for a write that nobody waits for. Its error fails the transaction.
func (s *Scope) Start(ctx context.Context, by kv.Writer, key kv.Key, run func(*Op) error) error {
	op := &Op{scope: s, ctx: s.ctx, by: by, key: key}
	if err := op.queue(false); err != nil {
		return err
	}
	go op.complete(run)
	op.awaitIfShared(ctx)
	return nil
}

// complete is the goroutine of an operation that nobody waits for.
func (op *Op) complete(run func(*Op) error) {
	goroutine.GrowStack[goroutine.ForStep]()
	err := op.run(run)
	if err != nil && op.firstWrite {
		op.rewrite()
	}
	op.finish(false, err)
	if err != nil {
		op.scope.send() // It may have taken no step.
	}
}

// Flush waits for the operations that the process has started. It returns why the transaction
// is broken, or else why the work of s has failed.
func (s *Scope) Flush(ctx context.Context) error {
	s.mu.Lock()
	s.release(ownWrite)
	s.mu.Unlock()
	if err := s.await(ctx, true); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if err := s.usable(); err != nil {
		return err
	}
	return s.failed
}

func (b *branch) await(ctx context.Context, firstWritesToo bool) error {
	b.send()
	b.mu.Lock()
	defer b.mu.Unlock()
	for i := range len(b.keys) {
		last := b.keys[i].last
		if last == nil || b.broken != nil || b.keys[i].firstWrite && !firstWritesToo {
			continue
		}
		b.mu.Unlock()
		select {
		case <-last:
		case <-ctx.Done():
			_ = b.abort(ctx.Err()) // It is returned below.
		}
		b.mu.Lock()
	}
	return b.broken
}

// abort breaks the transaction, unless cause is nil.
func (b *branch) abort(cause error) error {
	if cause == nil {
		return nil
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.breakOff(aborted(cause))
	return b.broken
}

// begin returns once the transaction has its pending row.
func (b *branch) begin(ctx context.Context, by kv.Writer) error {
	b.beginning.Lock()
	defer b.beginning.Unlock()
	b.mu.Lock()
	begun, broken := b.begun, b.broken
	b.begun = true
	b.mu.Unlock()
	if begun || broken != nil {
		return broken
	}
	return b.abort(b.id.Begin(ctx, &b.store, by))
}

// use returns the place of a key in b.keys. The caller holds mu.
func (b *branch) use(key kv.Key) int {
	if i := slices.IndexFunc(b.keys, func(k usedKey) bool { return k.Key == key }); i >= 0 {
		return i
	}
	if len(b.keys) >= MaxKeys {
		b.breakOff(errTooManyKeys)
	}
	b.keys = append(slices.Grow(b.keys, 4), usedKey{Read: kv.Read{Key: key}})
	return len(b.keys) - 1
}

// noteRead adds something to check at the commit. The caller holds mu.
func (b *branch) noteRead(place int, mark uint64) {
	switch k := &b.keys[place]; {
	case !k.read:
		k.read, k.Mark = true, mark
	case k.Key.IsCounter(), k.Mark != 0 && mark != 0: // A later revision may be only a sweep's. The commit checks the earlier.
		k.Mark = min(k.Mark, mark)
	case k.Mark != mark:
		b.breakOff(aborted(kv.ErrConflict))
	}
}

// addBytes counts written bytes. The caller holds mu.
func (b *branch) addBytes(n int) {
	b.bytes += n
	if b.bytes > MaxBytes {
		b.breakOff(errTooManyBytes)
	}
}

func (op *Op) queue(awaited bool) error {
	s := op.scope
	s.mu.Lock()
	defer s.mu.Unlock()
	if err := op.admit(awaited); err != nil {
		return err
	}
	s.release(func(w *deferredWrite) bool { return w.Key == op.key || awaited && s.remoteCalls == 0 && ownWrite(w) })
	op.enqueue()
	return nil
}

// enqueue puts op after the other operations on its key. The caller holds mu.
func (op *Op) enqueue() {
	s := op.scope
	k := &s.keys[op.place]
	op.shared = s.called || s.remoteCalls > 0
	op.firstWrite = op.swaps && !op.shared && !k.locked && k.last == nil
	k.firstWrite = op.firstWrite
	op.before, op.done = k.last, make(chan struct{})
	k.last = op.done
}

// admit counts op as work of its scope. The caller holds mu.
func (op *Op) admit(awaited bool) error {
	s := op.scope
	if err := s.usable(); err != nil {
		return err
	}
	op.place = s.use(op.key)
	if s.broken != nil {
		return s.broken
	}
	k := &s.keys[op.place]
	k.usedAt, k.ordered = s.tick(), k.ordered || !op.commutes
	if !op.key.IsCounter() {
		op.access = s.startAccess()
		op.access.place = op.place
	}
	if awaited {
		s.running++
		return nil
	}
	s.noteWrite()
	if !op.key.IsCounter() {
		op.access.usage = changedValue | replacedValue
		s.noteAccess(op.access)
	}
	return nil
}

func (op *Op) run(run func(*Op) error) error {
	if op.before != nil {
		op.scope.send()
		<-op.before
	}
	if err := op.scope.begin(op.ctx, op.by); err != nil {
		return err
	}
	if err := op.awaitCallersWrite(); err != nil {
		return err
	}
	return run(op)
}

func (op *Op) finish(awaited bool, failure error) {
	s := op.scope
	s.mu.Lock()
	defer s.mu.Unlock()
	if awaited {
		s.running--
		s.noteAccess(op.access)
	}
	if failure != nil {
		s.fail(failure)
	}
	if failure != nil && op.firstWrite && s.broken != nil && s.remoteCalls > 0 {
		go func() { _ = s.Abort(failure) }() // A method may be waiting for the write.
	}
	if k := &s.keys[op.place]; k.last == op.done {
		k.last, k.blocked = nil, false
	}
	close(op.done)
}

// note changes the branch under its lock, and returns why it is broken.
func (op *Op) note(change func(*Scope)) error {
	s := op.scope
	s.mu.Lock()
	defer s.mu.Unlock()
	change(s)
	return s.broken
}

// willLock comes before each step that may lock the key, so that an abort frees it.
func (op *Op) willLock(bytes int) error {
	return op.note(func(s *Scope) {
		s.keys[op.place].locked = true
		s.addBytes(bytes)
	})
}

// Get reads the record without locking it.
func (op *Op) Get() (kv.Record, error) {
	s := op.scope
	op.access.usage |= sawValue | gotValue
	record, locked, err := s.id.Get(op.ctx, &s.carrier, op.key)
	if err != nil || locked {
		return record, s.abort(err)
	}
	return record, op.note(func(s *Scope) { s.noteRead(op.place, record.Revision) })
}

// Guess reads the record for a Swap that follows. Nothing else may depend on it, since it is not checked.
func (op *Op) Guess() (kv.Record, error) {
	s := op.scope
	record, _, err := s.id.Get(op.ctx, &s.carrier, op.key)
	return record, s.abort(err)
}

// Lock locks and reads the record.
func (op *Op) Lock() (kv.Record, error) {
	if err := op.willLock(0); err != nil {
		return kv.Record{}, err
	}
	s := op.scope
	op.access.usage |= sawValue
	record, err := s.id.Lock(op.ctx, &s.carrier, op.by, op.key)
	return record, s.abort(err)
}

// Swap locks and writes the record if it has the revision w.If. Otherwise it returns the record, as Guess does.
// A winner may not learn its revision.
func (op *Op) Swap(w kv.Write) (_ kv.Record, won bool, _ error) {
	if err := op.willLock(len(w.Value)); err != nil {
		return kv.Record{}, false, err
	}
	s := op.scope
	w.Key, w.Version, w.Holder = op.key, op.by.Version, op.by.Holder
	record, won, _, err := s.id.Swap(op.ctx, &s.carrier, w)
	switch {
	case err != nil:
		return record, false, s.abort(err)
	case won:
		op.access.usage |= sawValue | changedValue
		return record, true, op.note((*Scope).noteWrite)
	case w.Always: // Only the commands for a line of tasks can lose so.
		return record, false, op.note(func(s *Scope) { s.breakOff(errTooManyCommands) })
	}
	return record, false, op.willLock(-len(w.Value))
}

// Take holds an amount of the counter, if it has enough.
func (op *Op) Take(amount int64) (taken bool, _ error) {
	if err := op.willLock(0); err != nil {
		return false, err
	}
	s := op.scope
	taken, short, err := s.id.Take(op.ctx, &s.carrier, op.by, op.key, amount)
	switch {
	case err != nil:
		return false, s.abort(err)
	case taken:
		return true, op.note((*Scope).noteWrite)
	}
	return false, op.note(func(s *Scope) { s.noteRead(op.place, short.Mark) })
}

// Give adds an amount to the counter. Its kv.ErrOverflow does not break the transaction.
func (op *Op) Give(amount int64) error {
	if err := op.willLock(0); err != nil {
		return err
	}
	s := op.scope
	err := s.id.Give(op.ctx, &s.carrier, op.by, op.key, amount)
	if errors.Is(err, kv.ErrOverflow) {
		return err
	}
	return s.abort(err)
}

// Count is kv.Txn.Count.
func (op *Op) Count() (least, most int64, _ error) {
	s := op.scope
	least, most, err := s.id.Count(op.ctx, &s.carrier, op.key)
	return least, most, s.abort(err)
}
