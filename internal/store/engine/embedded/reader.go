package embedded

import (
	"bytes"
	"maps"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"

	"github.com/placewell/placewell/internal/replica"
	"github.com/placewell/placewell/internal/store/engine"
)

// A reader shows one applied state, with some proposals laid over it.
type reader struct {
	engine  *Engine
	rows    *pebble.Iterator
	pending []*proposal // oldest first
	sought  []byte
}

func (e *Engine) newReader(pending []*proposal) (*reader, error) {
	e.open.RLock()
	if e.closed {
		e.open.RUnlock()
		return nil, errClosed
	}
	// Most keys of a ledger are new, so the last level's filters pay too.
	rows, err := e.group.State().NewIter(&pebble.IterOptions{UpperBound: []byte{replica.Reserved}, UseL6Filters: true})
	if err != nil {
		e.open.RUnlock()
		return nil, err
	}
	return &reader{engine: e, rows: rows, pending: pending}, nil
}

func (r *reader) close() {
	r.rows.Close() // It repeats the error of a read.
	r.engine.open.RUnlock()
}

// Get implements engine.Reader.
func (r *reader) Get(keys []string) ([][]byte, error) { return getEach(keys, r.get) }

func getEach(keys []string, get func(string) ([]byte, error)) (values [][]byte, err error) {
	values = make([][]byte, len(keys))
	for i := 0; i < len(keys) && err == nil; i++ {
		values[i], err = get(keys[i])
	}
	return values, err
}

func (r *reader) get(key string) ([]byte, error) {
	for _, p := range slices.Backward(r.pending) {
		if at, found := p.find(key); found {
			return p.rows[at].Value, nil
		}
	}
	if r.sought = append(r.sought[:0], key...); r.rows.SeekPrefixGE(r.sought) {
		return bytes.Clone(r.rows.Value()), r.rows.Error()
	}
	return nil, r.rows.Error()
}

func (p *proposal) find(key string) (int, bool) {
	return slices.BinarySearchFunc(p.rows, key, func(row engine.Row, key string) int { return strings.Compare(row.Key, key) })
}

// Range implements engine.Reader.
func (r *reader) Range(from, to string, limit, size int) (rows []engine.Row, err error) {
	proposed := map[string][]byte{}
	for _, p := range r.pending {
		first, _ := p.find(from)
		end, _ := p.find(max(from, to))
		for _, row := range p.rows[first:end] {
			proposed[row.Key] = row.Value
		}
	}
	keys := slices.Sorted(maps.Keys(proposed))

	// The bound keeps the iterator from wading through deleted rows beyond it.
	r.rows.SetBounds(nil, []byte(to))
	defer r.rows.SetBounds(nil, []byte{replica.Reserved})
	for applied := r.rows.SeekGE([]byte(from)); (applied || len(keys) > 0) && len(rows) < limit && size > 0; {
		var row engine.Row
		if len(keys) > 0 && (!applied || keys[0] <= string(r.rows.Key())) {
			row, keys = engine.Row{Key: keys[0], Value: proposed[keys[0]]}, keys[1:]
		} else {
			row = engine.Row{Key: string(r.rows.Key()), Value: bytes.Clone(r.rows.Value())}
		}
		if applied && row.Key == string(r.rows.Key()) {
			applied = r.rows.Next()
		}
		if row.Value != nil {
			rows, size = append(rows, row), size-len(row.Value)
		}
	}
	return rows, r.rows.Error()
}
