package kv

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/placewell/placewell/internal/base/outcome"
)

// reclaimSample is how many records each write to a Memory checks for expiry.
// A write adds at most one, so about 1/reclaimSample of them are stale.
const reclaimSample = 4

// Memory is a Store that lives and dies with its process.
type Memory struct {
	mu       sync.Mutex
	records  map[Key]memoryRecord
	revision uint64
	floor    uint64
	// dismissed holds the holders whose writes are refused.
	dismissed map[uint64]bool
}

type memoryRecord struct {
	Record
	expiry  Expiry
	written time.Time
}

// NewMemory returns an empty store. It starts no goroutine.
func NewMemory() *Memory {
	return &Memory{records: map[Key]memoryRecord{}, dismissed: map[uint64]bool{}}
}

// Get implements Store.
func (m *Memory) Get(ctx context.Context, key Key) (Record, error) {
	if err := admissible(ctx, key.Validate()); err != nil {
		return Record{}, err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.read(key), nil
}

// Swap implements Store.
func (m *Memory) Swap(ctx context.Context, w Write) (Record, bool, error) {
	if err := admissible(ctx, w.Validate()); err != nil {
		return Record{}, false, err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if w.Fenced(m.floor) {
		return Record{}, false, ErrFenced
	}
	if w.Holder != 0 && m.dismissed[w.Holder] {
		return Record{}, false, ErrDismissed
	}
	if current := m.read(w.Key); !w.Matches(current) && !w.Follows(current) {
		return current, false, nil
	}
	m.reclaim()
	if w.Delete {
		delete(m.records, w.Key)
		return Record{}, true, nil
	}
	m.revision++
	m.records[w.Key] = memoryRecord{Record{Revision: m.revision, Value: bytes.Clone(w.Value)}, w.Expiry, time.Now()}
	return Record{Revision: m.revision}, true, nil
}

// Dismiss implements Store.
func (m *Memory) Dismiss(_ context.Context, holder uint64) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.dismissed[holder] = true
	return nil
}

// Scan implements Store.
func (m *Memory) Scan(ctx context.Context, space string, visit func(name string, r Record) error) error {
	return m.scan(ctx, Listing{From: Key{Space: space}}, visit)
}

// ScanAfter implements Store.
func (m *Memory) ScanAfter(ctx context.Context, after Key, visit func(name string, r Record) error) error {
	return m.scan(ctx, ListAfter(after), visit)
}

func (m *Memory) scan(ctx context.Context, from Listing, visit func(name string, r Record) error) error {
	if err := admissible(ctx, Key{Space: from.From.Space}.Validate()); err != nil {
		return err
	}
	order := func(a, b Listing) int {
		return cmp.Or(cmp.Compare(a.Slot, b.Slot), cmp.Compare(a.From.Name, b.From.Name))
	}
	var places []Listing
	m.mu.Lock()
	for key := range m.records {
		if place := (Listing{From: key, Slot: key.Slot()}); key.Space == from.From.Space && order(place, from) >= 0 {
			places = append(places, place)
		}
	}
	m.mu.Unlock()
	slices.SortFunc(places, order)
	for _, place := range places {
		r, err := m.Get(ctx, place.From)
		if r.Revision != 0 {
			err = visit(place.From.Name, r)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// RaiseFloor makes the store refuse writes from versions below the given one.
func (m *Memory) RaiseFloor(_ context.Context, version uint64) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.floor = max(m.floor, version)
	return nil
}

func (m *Memory) read(key Key) Record {
	held := m.records[key]
	r := held.expiry.At(held.Record, time.Since(held.written))
	r.Value = bytes.Clone(r.Value)
	return r
}

// reclaim frees what has expired among a few records, which Go's random map
// order picks.
func (m *Memory) reclaim() {
	left := reclaimSample
	for key, held := range m.records {
		switch r := held.expiry.At(held.Record, time.Since(held.written)); {
		case r.Revision == 0:
			delete(m.records, key)
		case len(r.Value) < len(held.Value):
			held.Value = bytes.Clone(r.Value)
			m.records[key] = held
		}
		if left--; left == 0 {
			return
		}
	}
}

// admissible returns the reason, if any, to refuse a call before it starts.
func admissible(ctx context.Context, invalid error) error {
	if invalid == nil && ctx.Err() != nil {
		return outcome.Refused("store: %w", context.Cause(ctx))
	}
	return invalid
}
