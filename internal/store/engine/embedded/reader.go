package embedded

import (
	"bytes"
	"cmp"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/placewell/placewell/internal/replica"
	"github.com/placewell/placewell/internal/store/engine"
)

// A reader shows one applied state, with some proposals laid over it. A row is in
// the last proposal that has it, or else in the machine, or else in the database.
type reader struct {
	engine  *Engine
	pending []*proposal // oldest first
	held    memorySnapshot
	rows    *pebble.Iterator
	release func()
	sought  []byte
	misses  int          // lookups that the database had no row for
	room    atomic.Int64 // for GetAhead
	waste   waste
}

func (e *Engine) newReader(pending []*proposal) (*reader, error) {
	state, release, err := e.pin()
	if err != nil {
		return nil, err
	}
	held, rows, err := e.machine.open(state)
	if err != nil {
		release()
		return nil, err
	}
	return &reader{engine: e, pending: pending, held: held, rows: rows, release: release}, nil
}

// pin keeps the engine open, and its database in place, until release is called.
func (e *Engine) pin() (state pebble.Reader, release func(), err error) {
	e.open.RLock()
	err = errClosed
	if !e.closed {
		state, release, err = e.group.Pin()
	}
	if err != nil {
		e.open.RUnlock()
		return nil, nil, err
	}
	unpin := release
	return state, func() {
		unpin()
		e.open.RUnlock()
	}, nil
}

func (r *reader) close() {
	r.rows.Close() // It repeats the error of a read.
	r.release()
	r.engine.noteWaste(r.waste)
}

// Get implements engine.Reader.
func (r *reader) Get(keys []string) ([][]byte, error) { return r.get(keys, nil) }

// GetAhead implements engine.AheadReader.
func (r *reader) GetAhead(keys []string) ([][]byte, error) {
	r.room.Store(engine.MaxAhead)
	return r.get(keys, &r.room)
}

func (r *reader) get(keys []string, room *atomic.Int64) ([][]byte, error) {
	values := make([][]byte, len(keys))
	var lookups []lookup
	for i, key := range keys {
		var found bool
		if values[i], found = r.changed(key); !found {
			lookups = append(lookups, lookup{[]byte(key), &values[i], room})
		}
	}
	if len(lookups) == 0 {
		return values, nil
	}
	err := lookUp(r.rows, lookups)
	for _, l := range lookups {
		if *l.value == nil {
			r.misses++
		}
	}
	return values, err
}

// changed finds a row without the database, which may not show it yet.
func (r *reader) changed(key string) (value []byte, found bool) {
	for _, p := range slices.Backward(r.pending) {
		if at, found := p.find(key); found {
			return p.rows[at].Value, true
		}
		if within(p.drops, key) {
			return nil, true
		}
	}
	r.sought = append(r.sought[:0], key...)
	return r.held.get(r.sought)
}

func (p *proposal) find(key string) (int, bool) {
	return slices.BinarySearchFunc(p.rows, key, func(row engine.Row, key string) int { return strings.Compare(row.Key, key) })
}

// roundRows bounds the rows that one round of Range asks for.
const roundRows = 1 << 12

// Range implements engine.Reader. It reads the database first, since each search of the
// rows in memory costs as much as hundreds of stored rows, and those say how far it must go.
func (r *reader) Range(from, to string, limit, size int) (rows []engine.Row, _ error) {
	first, passed := from, -r.steps()
	defer func() { r.waste.add(first, from, passed+r.steps()-2*len(rows)) }()
	// A round falls short only if memory has deleted some of its rows. The next then reads more.
	for spare := 0; from < to && len(rows) < limit && size > 0; spare = min(4*spare+16, roundRows) {
		wanted := min(limit-len(rows), roundRows) + spare
		stored, end, err := r.stored(from, to, wanted, size)
		if err != nil {
			return nil, err
		}
		changes := r.changes(from, end, wanted+len(stored))
		changed := changes.rows
		passed += len(changed)
		stored = slices.DeleteFunc(stored, func(row engine.Row) bool { return row.Key >= changes.to })
		for len(stored)+len(changed) > 0 && len(rows) < limit && size > 0 {
			var row engine.Row
			if len(changed) > 0 && (len(stored) == 0 || changed[0].Key <= stored[0].Key) {
				row, changed = changed[0], changed[1:]
			} else {
				row = stored[0]
			}
			if len(stored) > 0 && row.Key == stored[0].Key {
				stored = stored[1:]
			}
			if row.Value != nil {
				rows, size = append(slices.Grow(rows, 1+len(stored)), row), size-len(row.Value)
			}
		}
		from = changes.to
	}
	return rows, nil
}

// steps counts the entries that the reader has passed in the database, deleted or not.
func (r *reader) steps() int { return r.rows.Stats().ForwardStepCount[pebble.InternalIterCall] }

// stored is Range for the database's rows that have not been dropped. It returns all that are below end.
func (r *reader) stored(from, to string, limit, size int) (rows []engine.Row, end string, _ error) {
	r.rows.SetBounds(nil, []byte(to))
	defer r.rows.SetBounds(nil, []byte{replica.Reserved})
	dropped := r.dropped()
	for more := r.rows.SeekGE([]byte(from)); r.pastDrops(more, dropped); more = r.rows.Next() {
		row := engine.Row{Key: string(r.rows.Key()), Value: bytes.Clone(r.rows.Value())}
		rows, size = append(rows, row), size-len(row.Value)
		if len(rows) == limit || size <= 0 {
			return rows, row.Key + "\x00", r.rows.Error()
		}
	}
	return rows, to, r.rows.Error()
}

// dropped returns the ranges that have been dropped, and that the database may still have.
func (r *reader) dropped() (ranges []keyRange) {
	for _, p := range r.pending {
		ranges = append(ranges, p.drops...)
	}
	for _, l := range r.held.layers {
		for _, d := range l.drops {
			ranges = append(ranges, d.keyRange)
		}
	}
	return ranges
}

// changes returns the first rows of a range that the database does not show yet.
func (r *reader) changes(from, to string, limit int) *lowestRows {
	l := &lowestRows{from: from, to: to, limit: limit}
	for _, p := range slices.Backward(r.pending) {
		first, _ := p.find(from)
		for _, row := range p.rows[first:] {
			if row.Key >= l.to {
				break
			}
			l.add(row)
		}
		l.dropped = append(l.dropped, p.drops...)
	}
	r.held.scan(l)
	l.trim()
	return l
}

// lowestRows collects the rows with from <= key < to, given newest first. It lowers to
// so as to keep about limit keys.
type lowestRows struct {
	from, to string
	limit    int
	rows     []engine.Row
	// dropped has the ranges in which no more rows count, since something newer has deleted them.
	dropped []keyRange
}

func (l *lowestRows) add(row engine.Row) {
	if within(l.dropped, row.Key) {
		return
	}
	if l.rows = append(l.rows, row); len(l.rows) > 2*l.limit+64 {
		l.trim()
	}
}

// trim leaves the newest row of each key below to, in order. A sorted run may have lowered to since a row was added.
func (l *lowestRows) trim() {
	l.rows = slices.DeleteFunc(l.rows, func(row engine.Row) bool { return row.Key >= l.to })
	slices.SortStableFunc(l.rows, func(a, b engine.Row) int { return cmp.Compare(a.Key, b.Key) })
	l.rows = slices.CompactFunc(l.rows, func(a, b engine.Row) bool { return a.Key == b.Key })
	if len(l.rows) > l.limit {
		l.rows, l.to = l.rows[:l.limit], l.rows[l.limit].Key
	}
}
