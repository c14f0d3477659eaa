package embedded

import (
	"slices"
	"sync/atomic"

	"github.com/placewell/placewell/internal/store/engine"
)

// recentBytes is the size of each generation of a chain's recent rows.
const recentBytes = 4 << 20

// A chain is a leader's picture of the state after its own proposals. It is right
// for as long as they all succeed and nobody else makes one. If it is wrong, so
// is its stamp, and the next proposal fails.
type chain struct {
	term    uint64
	stamp   []byte
	pending []*proposal // oldest first

	// The rows lately read or written, absent ones too. Most reads are of those:
	// the shard's own rows, sessions, hot keys, and the claim that an answer replaces.
	young, old map[string][]byte
	size       int // of young
}

// A proposal is a transaction that is being committed.
type proposal struct {
	rows            []engine.Row
	applied, failed atomic.Bool
}

func (c *chain) extend(next *command) *proposal {
	p := &proposal{rows: next.Rows}
	c.stamp, c.pending = next.stamp, append(c.pending, p)
	for _, row := range p.rows {
		c.put(row.Key, row.Value)
	}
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
			c.pending = slices.Delete(c.pending, 0, i+1)
			break
		}
	}
	return true
}

func (c *chain) get(key string) (value []byte, found bool) {
	if value, found = c.young[key]; !found {
		value, found = c.old[key]
	}
	return value, found
}

func (c *chain) put(key string, value []byte) {
	if c.young == nil || c.size > recentBytes {
		c.young, c.old, c.size = c.old, c.young, 0
		if clear(c.young); c.young == nil {
			c.young = map[string][]byte{}
		}
	}
	c.young[key] = value
	c.size += len(key) + len(value) + 64
}
