package embedded

import (
	"slices"
	"sync/atomic"

	"github.com/placewell/placewell/internal/store/engine"
)

// Most rows of transactions come and go within one generation. The database needs no tombstone
// for those, which it would have to sort, flush and compact, and every scan and lookup to pass.

// newRowsFormat is the first whose commands mark their new rows, with a bit for each row.
const newRowsFormat = 3

func markNewRows(rows []engine.Row) []byte {
	marks := make([]byte, (len(rows)+7)/8)
	for i, row := range rows {
		if row.New {
			marks[i/8] |= 1 << (i % 8)
		}
	}
	return marks
}

func isMarked(marks []byte, i int) bool { return i/8 < len(marks) && marks[i/8]&(1<<(i%8)) != 0 }

// undo follows the deletion of key, which is the last version. If the row was created in g, it marks the versions since
// then as having no effect: older generations and the database have no such row, or one that a drop of g deletes.
func (g *generation) undo(key []byte) {
	last, size := int32(len(g.versions)-1), len(key)
	life, created := append(make([]int32, 0, 8), last), g.versions[last].isNew
	for number := g.versions[last].older; number != 0; number = g.versions[number].older {
		v := &g.versions[number]
		if v.hash != g.versions[last].hash {
			continue
		}
		found, value := g.row(number)
		if !slices.Equal(found, key) {
			continue
		}
		if value == nil {
			created = v.undoneAt != 0
			break
		}
		life, created = append(life, number), v.isNew
		size += len(key) + len(value)
	}
	if created {
		g.undoneBytes += size
		for _, number := range life {
			atomic.StoreInt32(&g.versions[number].undoneAt, last)
		}
	}
}

// weight is how much of its capacity g has used. The cost of compactions follows the number of
// generations, so rows that came and went do not count, as long as they are under two thirds of all.
func (g *generation) weight() int { return max(g.bytes-g.undoneBytes, g.bytes/3) }

// undone reports whether a version has no effect on the state below limit.
func (g *rowLog) undone(number, limit int32) bool {
	at := atomic.LoadInt32(&g.versions[number].undoneAt)
	return at != 0 && at < limit
}
