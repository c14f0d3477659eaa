package shard

import (
	"crypto/sha256"
	"encoding/binary"
	"math"
	"time"

	"github.com/placewell/placewell/internal/store/engine"
)

// A revision never names two writes of a key, even if the shard has lost some of
// its history. Clients outlive a recovery, a restore or a promotion, and still hold
// revisions from the lost part, which a counter that went on by ones would repeat.
//
// A shard cannot tell that it has lost anything, so the rule does not ask. The counter
// keeps pace with the engine's clock: each tick has a block of revisions of its own.
// Rows that are put back bring an old counter together with its old reading, so the next
// batch still lands in the block of the present tick, above every lost revision.
//
// Where two readings cannot be compared, or the counter came with loaded records, it
// skips a random distance instead. A stale write then wins only if that distance is the
// one that makes the record's present revision equal to its own.

const (
	// maxRevision leaves the top bit to guesses.
	maxRevision = math.MaxInt64
	// A block holds the ids of the largest batch, and no database commits twice in a tick.
	// At this pace the revisions last for over a thousand years.
	revisionTick  = 50 * time.Microsecond
	revisionBlock = 1 << 13
	// maxPaced is the longest interval that the counter follows. It keeps a clock that is
	// set far ahead from using up the revisions.
	maxPaced = time.Hour
	// skipShare is the inverse of the share of the unused revisions that a skip may
	// take. So they never run out, and there are 2^43 distances at first, and
	// over 2^42 after a million skips.
	skipShare = 1 << 20
	// uncounted is no revision, so a batch that has it in counted must skip.
	uncounted = math.MaxUint64
)

// paceRevisions moves the counter to the block of a new reading, or leaves the batch to
// skip. It must be called while the head still has the last batch's reading.
func (b *Batch) paceRevisions(now engine.Reading) {
	h := &b.head
	elapsed := now.Time - h.reading.Time
	if now.Clock != h.reading.Clock || elapsed < 0 || elapsed > maxPaced {
		b.counted = uncounted
		return
	}
	ticks := uint64(now.Time/revisionTick - h.reading.Time/revisionTick)
	if ticks > 0 {
		// Each clock's blocks start at an offset of their own, or this would undo the low bits of a skip.
		h.revision += ticks*revisionBlock - (h.revision+now.Clock)%revisionBlock
	}
	b.counted = h.revision
}

// nextID returns a number above all that the shard's rows hold.
func (b *Batch) nextID() uint64 {
	b.skipIfInherited()
	b.head.revision++
	b.ids++
	b.counted = b.head.revision
	return b.head.revision
}

// skipIfInherited skips unless the counter got where it is under the present
// clock, by counting. No reading is taken twice, so it serves as the seed.
func (b *Batch) skipIfInherited() {
	h := &b.head
	if h.revision == b.counted {
		return
	}
	random := sha256.Sum256([]byte(numberedKey("", h.reading.Clock, uint64(h.reading.Time), h.revision)))
	distances := (maxRevision-min(h.revision, maxRevision))/skipShare + 1
	h.revision += binary.BigEndian.Uint64(random[:]) % distances
	b.counted = h.revision
}
