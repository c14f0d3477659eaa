package shard

import "github.com/placewell/placewell/internal/store/kv"

// instantFormat is the first in which the head has an instant.
const instantFormat = 3

// Instant returns that of the last commit, or in a Batch its own. It is 0 while the rows have an older format.
func (v *View) Instant() kv.Instant { return v.head.instant }

// After puts the batch's instant above earlier.
func (b *Batch) After(earlier kv.Instant) {
	if b.head.format >= instantFormat {
		b.head.instant = max(b.head.instant, earlier+1)
	}
}

// Previous returns the instant of the commit before the batch, and whether that was made in another term.
func (b *Batch) Previous() (_ kv.Instant, inAnotherTerm bool) {
	return b.previous, b.last.Clock != b.reading.Clock
}
