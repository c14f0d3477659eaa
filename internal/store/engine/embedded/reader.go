package embedded

import (
	"bytes"
	"cmp"
	"slices"
	"strings"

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
	misses  int // lookups that the database had no row for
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
}

// Get implements engine.Reader.
func (r *reader) Get(keys []string) ([][]byte, error) {
	values := make([][]byte, len(keys))
	var lookups []lookup
	for i, key := range keys {
		var found bool
		if values[i], found = r.changed(key); !found {
			lookups = append(lookups, lookup{[]byte(key), &values[i]})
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

// Range implements engine.Reader.
func (r *reader) Range(from, to string, limit, size int) (rows []engine.Row, err error) {
	defer r.rows.SetBounds(nil, []byte{replica.Reserved})
	// In a large shard, few of the rows are in memory.
	for expected := 16; from < to && len(rows) < limit && size > 0; expected = min(4*expected, 1<<12) {
		changes := r.changes(from, to, expected)
		changed := changes.rows
		// The bound keeps the iterator from wading through deleted rows beyond it.
		r.rows.SetBounds(nil, []byte(changes.to))
		stored := r.pastDrops(r.rows.SeekGE([]byte(from)), changes.dropped)
		for (stored || len(changed) > 0) && len(rows) < limit && size > 0 {
			var row engine.Row
			if len(changed) > 0 && (!stored || changed[0].Key <= string(r.rows.Key())) {
				row, changed = changed[0], changed[1:]
			} else {
				row = engine.Row{Key: string(r.rows.Key()), Value: bytes.Clone(r.rows.Value())}
			}
			if stored && row.Key == string(r.rows.Key()) {
				stored = r.pastDrops(r.rows.Next(), changes.dropped)
			}
			if row.Value != nil {
				rows, size = append(rows, row), size-len(row.Value)
			}
		}
		if err := r.rows.Error(); err != nil {
			return nil, err
		}
		from = changes.to
	}
	return rows, nil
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

// trim leaves the newest row of each key, in order.
func (l *lowestRows) trim() {
	slices.SortStableFunc(l.rows, func(a, b engine.Row) int { return cmp.Compare(a.Key, b.Key) })
	l.rows = slices.CompactFunc(l.rows, func(a, b engine.Row) bool { return a.Key == b.Key })
	if len(l.rows) > l.limit {
		l.rows, l.to = l.rows[:l.limit], l.rows[l.limit].Key
	}
}
