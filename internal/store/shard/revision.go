package shard

import (
	"crypto/sha256"
	"encoding/binary"
	"math"
)

// A revision never names two writes of a key, even if the shard has lost some of
// its history. Clients outlive a recovery, a restore or a promotion, and still hold
// revisions from the lost part, which a counter that went on by ones would repeat.
//
// A shard cannot tell that it has lost anything. But it goes back only together
// with a change of the engine's clock, or by loading records. So on either it
// skips a random distance. A stale write then wins only if that distance is the one
// that makes the record's present revision equal to its own.

const (
	// maxRevision leaves the top bit to guesses.
	maxRevision = math.MaxInt64
	// skipShare is the inverse of the share of the unused revisions that a skip may
	// take. So they never run out, and there are 2^43 distances at first, and
	// over 2^42 after a million skips.
	skipShare = 1 << 20
	// uncounted is no revision, so a batch that has it in counted must skip.
	uncounted = math.MaxUint64
)

// nextID returns a number above all that the shard's rows hold.
func (b *Batch) nextID() uint64 {
	b.skipIfInherited()
	b.head.revision++
	b.counted = b.head.revision
	return b.head.revision
}

// skipIfInherited skips unless the counter got where it is under the present
// clock, by counting. The clock's name is unique, and so serves as the seed.
func (b *Batch) skipIfInherited() {
	h := &b.head
	if h.revision == b.counted {
		return
	}
	random := sha256.Sum256([]byte(numberedKey("", h.reading.Clock, h.revision)))
	distances := (maxRevision-min(h.revision, maxRevision))/skipShare + 1
	h.revision += binary.BigEndian.Uint64(random[:]) % distances
	b.counted = h.revision
}
