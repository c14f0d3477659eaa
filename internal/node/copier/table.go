package copier

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/cluster/copied"
	"github.com/placewell/placewell/internal/store/kv"
)

const (
	// maxRecent bounds the changes that a table keeps for other nodes. One that falls further behind compares digests.
	maxRecent = 16 << 20
	// keepRecentFor is how long it keeps any after a node has last asked.
	keepRecentFor = 5 * time.Second
)

// A table is one copy, and what is needed to pass it on.
type table struct {
	name string
	copy *copied.Writer
	// changes is the Copier's.
	changes *uint64
	// checkpoint says how to go on from the copy at the store. It is the zero value if only a scan would do.
	checkpoint checkpoint

	// recent has the last changes to the copy, up to the position end. It counts bytes, from 0 for each id.
	recent  kv.Changes
	id, end uint64
	asked   clock.Time

	// oldest is the lowest mark, which atOldest buckets have. Gained is when either last improved.
	oldest, gained clock.Time
	atOldest       int
	// givenUp is when the copy was found too large, or 0. WasTooLarge stays set until it has been loaded again.
	givenUp     clock.Time
	wasTooLarge bool
}

// A checkpoint has, for each shard, the cursor in its change log and the slots that this continues. No slot is in two.
// Its slices are never changed in place.
type checkpoint struct {
	Cursors []uint64
	Slots   [][]kv.Span `cbor:",omitempty"`
	// SlotsID changes whenever Slots does, which is seldom. So a node that has them need not be sent them.
	SlotsID uint64
}

func (c *Copier) newTable(name string) *table {
	return &table{name: name, copy: c.memory.Add(name), changes: &c.changes, id: rand.Uint64() | 1, gained: clock.Now(), atOldest: copied.Buckets}
}

// put applies a change, and keeps it for other nodes.
func (t *table) put(c kv.Change) {
	if t.copy.Put(c) {
		t.keep(c)
	}
}

func (t *table) keep(c kv.Change) {
	if *t.changes++; !clock.Before(t.asked.Add(keepRecentFor)) {
		t.recent, t.end = nil, t.end+1
		return
	}
	before := len(t.recent)
	t.recent = t.recent.With(c)
	if t.end += uint64(len(t.recent) - before); len(t.recent) > maxRecent {
		t.recent = append(t.recent[:0], t.recent[maxRecent/2:]...)
	}
}

// since returns the changes after a position, if it has them all.
func (t *table) since(id, position uint64) (_ kv.Changes, known bool) {
	if id != t.id || t.end-position > uint64(len(t.recent)) {
		return nil, false
	}
	return slices.Clone(t.recent[len(t.recent)-int(t.end-position):]), true
}

// noteGain returns the oldest mark.
func (t *table) noteGain(now clock.Time) clock.Time {
	oldest, count := t.copy.Mark(0), 0
	for bucket := range copied.Buckets {
		if mark := t.copy.Mark(bucket); mark < oldest {
			oldest, count = mark, 1
		} else if mark == oldest {
			count++
		}
	}
	if oldest > t.oldest || count < t.atOldest {
		t.gained = now
	}
	t.oldest, t.atOldest = oldest, count
	return oldest
}
