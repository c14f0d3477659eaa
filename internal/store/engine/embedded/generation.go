package embedded

import (
	"hash/maphash"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/placewell/placewell/internal/base/field"
)

// An index starts small, since a quiet shard seals a few rows at a time. Once
// that fills, it takes about as many buckets as a full generation has small rows.
const (
	fewBuckets  = 1 << 10
	manyBuckets = 1 << 18
)

var seed = maphash.MakeSeed()

// A generation indexes the rows of a run of commands, where they lie. It only
// grows, so its first n versions are the state at an earlier moment. The index has
// no pointers, and so costs the collector nothing.
type generation struct {
	rowLog
	// bytes is the size of its rows, of which undoneBytes are of those that came and went.
	bytes, undoneBytes int
	// room is how many buckets the index takes once it has outgrown fewBuckets.
	room int

	newest []int32                            // the last version in each bucket
	lanes  [256][]int32                       // the versions by the first byte of their keys
	sorted [256]atomic.Pointer[[]coveringRun] // for each lane
	drops  []drop                             // replaced and never changed, since readers keep it
}

// A rowLog holds a generation's rows in the order of their writes.
type rowLog struct {
	commands [][]byte
	versions []version // element 0 stands for none
}

// A version is one write of a row.
type version struct {
	command, offset int32
	older           int32 // the one before it in its bucket
	hash            uint32
	isNew           bool // as engine.Row.New
	// undoneAt, unless it is 0, is the deletion since which this version has had no effect. It is set atomically.
	undoneAt int32
}

func newGeneration() *generation {
	g := &generation{rowLog: rowLog{versions: make([]version, 1)}, room: manyBuckets}
	g.index(fewBuckets)
	return g
}

// index builds the index afresh. The old versions stay as they are, for scans.
func (g *generation) index(buckets int) {
	old := g.versions[1:]
	g.versions, g.newest = make([]version, 1, buckets), make([]int32, buckets)
	for _, v := range old {
		g.link(v)
	}
}

func (g *generation) bucket(hash uint32) *int32 { return &g.newest[int(hash)&(len(g.newest)-1)] }

// link makes v the newest version.
func (g *generation) link(v version) {
	newest := g.bucket(v.hash)
	v.older, *newest = *newest, int32(len(g.versions))
	g.versions = append(g.versions, v)
}

// add takes the rows of a command, and keeps them.
func (g *generation) add(rows, newRows []byte, dropped keyRange) error {
	g.addDrop(dropped)
	g.commands, g.bytes = append(g.commands, rows), g.bytes+len(rows)
	in := field.Read(rows)
	for i := 0; in.More(); i++ {
		offset := len(rows) - in.Left()
		key, value := in.Bytes(), in.Bytes()
		if len(key) == 0 {
			return field.ErrMalformed
		}
		if len(g.versions) == fewBuckets {
			g.index(g.room)
		}
		g.lanes[key[0]] = append(g.lanes[key[0]], int32(len(g.versions)))
		hash := uint32(maphash.Bytes(seed, key))
		g.link(version{command: int32(len(g.commands) - 1), offset: int32(offset), hash: hash, isNew: isMarked(newRows, i)})
		if value == nil {
			g.undo(key)
		}
	}
	return in.End()
}

// row returns a version. Its value is nil if it deletes.
func (g *rowLog) row(number int32) (key, value []byte) {
	v := &g.versions[number] // A copy would read the field that undo writes.
	in := field.Read(g.commands[v.command][v.offset:])
	return in.Bytes(), in.Bytes()
}

// find returns the last version of key below limit, or 0.
func (g *generation) find(key []byte, limit int32) int32 {
	hash := uint32(maphash.Bytes(seed, key))
	for number := *g.bucket(hash); number != 0; number = g.versions[number].older {
		if number < limit && g.versions[number].hash == hash {
			if found, _ := g.row(number); slices.Equal(found, key) {
				return number
			}
		}
	}
	return 0
}

// batchSize is the most that write adds to a batch, with room for a stamp and a checkpoint.
func (g *generation) batchSize() int {
	size := 4<<10 + g.bytes - g.undoneBytes + len(g.versions)
	for _, drop := range g.drops {
		size += len(drop.from) + len(drop.to) + 8
	}
	return size
}

// write puts the generation's net effect into batch. It must have stopped growing.
// Now and then it calls pause.
func (g *generation) write(batch *pebble.Batch, pause func()) error {
	const pauseEvery = 256 // versions
	for _, drop := range g.drops {
		if err := batch.DeleteRange([]byte(drop.from), []byte(drop.to), nil); err != nil {
			return err
		}
	}
	for _, lane := range &g.lanes {
		lasting := slices.DeleteFunc(slices.Clone(lane), func(number int32) bool { return g.versions[number].undoneAt != 0 })
		// The database flushes a batch in order of key, which is much cheaper if the rows lie in that order.
		for i, number := range sortRun(g.rowLog, lasting, pause) {
			if i%pauseEvery == pauseEvery-1 {
				pause()
			}
			var err error
			switch key, value := g.row(number); {
			case hides(g.drops, key, number):
			case value == nil:
				err = batch.Delete(key, nil)
			default:
				err = batch.Set(key, value, nil)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}
