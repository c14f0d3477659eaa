package txn

import (
	"golang.org/x/sync/errgroup"

	"github.com/placewell/placewell/internal/store/kv"
)

// Beside makes unconditional writes to keys that belong to op's own, such as its index entries.
// Only operations on op's key write them, so they need no queue of their own.
func (op *Op) Beside(writes []kv.Write) error {
	var group errgroup.Group
	for _, w := range writes {
		group.Go(func() error {
			GrowStack(0)
			other := &Op{scope: op.scope, ctx: op.ctx, by: op.by, key: w.Key}
			err := other.note(func(s *Scope) { other.place = s.use(w.Key) })
			if err == nil {
				_, _, err = other.Swap(w)
			}
			return err
		})
	}
	return group.Wait()
}

// Spread reports whether another process may be at work in the transaction.
func (op *Op) Spread() bool { return op.scope.spread.Load() }
