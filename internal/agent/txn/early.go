package txn

import (
	"time"

	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/store/kv"
)

// A method must see the writes that came before its call, but it seldom uses their keys. So a call need not wait
// for a record's first write. It names the key instead, and a process that does use it asks the shard until the write is there.
// That would not tell one write from another, and only the transaction's first branch knows that a write is the first.

const askEvery = time.Millisecond

// keysUnderWay returns those that a call names.
func (b *branch) keysUnderWay() (keys []kv.Key) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, k := range b.keys {
		if k.writtenByCaller || k.firstWrite && k.last != nil {
			keys = append(keys, k.Key)
		}
	}
	return keys
}

// awaitCallersWrite returns once the key has the write that was under way when the branch was called, if there was one.
func (op *Op) awaitCallersWrite() error {
	for written := false; ; {
		var missing bool
		err := op.note(func(s *Scope) {
			missing = s.keys[op.place].writtenByCaller && !written
			s.keys[op.place].writtenByCaller = missing
		})
		if err != nil || !missing {
			return err
		}
		s := op.scope
		written, err = s.id.Wrote(op.ctx, &s.carrier, op.key)
		if err != nil {
			return s.abort(err)
		}
		if !written && (!sleep.For(op.ctx, askEvery) || time.Now().After(s.deadline)) {
			return s.abort(kv.ErrLongWait)
		}
	}
}
