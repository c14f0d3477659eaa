package embedded

import (
	"slices"
	"sync/atomic"

	"github.com/placewell/placewell/internal/store/engine"
)

// A chain is a leader's picture of the state after its own proposals. It is right
// for as long as they all succeed and nobody else makes one. If it is wrong, so
// is its stamp, and the next proposal fails.
type chain struct {
	term    uint64
	stamp   []byte
	pending []*proposal // oldest first
	// proven is set once one of its proposals has been applied. Each later one
	// follows the one before it in the log, so it is applied if it commits.
	proven bool
}

// A proposal is a transaction that is being committed.
type proposal struct {
	rows            []engine.Row
	drops           []keyRange // they come before its rows
	applied, failed atomic.Bool
}

func (c *chain) extend(next *command) *proposal {
	p := &proposal{rows: next.Rows}
	if next.DropFrom < next.DropTo {
		p.drops = []keyRange{{next.DropFrom, next.DropTo}}
	}
	c.stamp, c.pending = next.stamp, append(c.pending, p)
	return p
}

// prune forgets the proposals that the applied state shows, and reports whether
// the chain still holds.
func (c *chain) prune() bool {
	for i, p := range slices.Backward(c.pending) {
		if p.failed.Load() {
			return false
		}
		if p.applied.Load() {
			c.pending, c.proven = slices.Delete(c.pending, 0, i+1), true
			break
		}
	}
	return true
}
