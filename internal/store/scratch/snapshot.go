// Package scratch is the store of a copy of a request. The copy reads the real data, and its writes
// go to memory and are thrown away.
//
// The store lives in the node that runs the copy. The copy's processes have only a Client, which
// sends each operation up the chain of calls. Nothing here holds more of the real store than a Source.
package scratch

import (
	"context"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/placewell/placewell/internal/store/kv"
)

// The limits on what the copies of one request read from the real store.
const (
	maxReads     = 500
	maxReadBytes = 4 << 20
)

// MaxAge bounds how long ago a value that a copy is given was last the committed one, since a module may cache it.
const MaxAge = 10 * time.Second

const (
	tooMuch Cause = "it reads too much data"
	tooOld  Cause = "its copies would read data that is over 10 s old"
)

// A Source reads a real store. None of its reads takes a lock, and only a listing waits for one.
type Source struct {
	peek    func(context.Context, kv.Key) (kv.Record, error)
	count   func(context.Context, kv.Key) (least, most int64, _ error)
	entries func(ctx context.Context, from kv.Key, limit uint64) (kv.Answer, error)
	list    func(context.Context, kv.Listing) (kv.Page, error)
}

// ReadOnly returns the reads of a store. They yield to real requests.
func ReadOnly(store kv.Store) Source {
	inTurn := func(ctx context.Context, slot int) kv.Store {
		kv.Yield(ctx, store, slot, kv.Background)
		return store
	}
	return Source{
		peek: func(ctx context.Context, key kv.Key) (kv.Record, error) {
			return kv.Peek(ctx, inTurn(ctx, key.Slot()), key)
		},
		count: func(ctx context.Context, key kv.Key) (int64, int64, error) {
			return kv.Txn{}.Count(ctx, inTurn(ctx, key.Slot()), key)
		},
		entries: func(ctx context.Context, from kv.Key, limit uint64) (kv.Answer, error) {
			return inTurn(ctx, from.Slot()).Step(ctx, kv.Write{Key: from}, kv.Step{Kind: kv.StepRange, Number: limit})
		},
		list: func(ctx context.Context, from kv.Listing) (kv.Page, error) {
			return inTurn(ctx, from.Slot).List(ctx, from)
		},
	}
}

// A Snapshot is the data from which the copies of one request start. It is the real
// data with the request's own writes undone. Each part is read once, when a copy first needs it.
type Snapshot struct {
	source Source
	undone undone
	// arrived is the request's time, so no later than any of its writes.
	arrived time.Time
	// found maps what was asked for to a function that returns the answer.
	found        sync.Map
	reads, bytes atomic.Int64
	// later is what present last returned.
	later atomic.Pointer[Snapshot]
}

// NewSnapshot is given the encoded Undo of a real request, and when that arrived. If it was not done, its route's transaction did not commit.
func NewSnapshot(source Source, undo []byte, arrived time.Time, done bool) *Snapshot {
	return &Snapshot{source: source, undone: sumUp(undo, done), arrived: arrived}
}

// Gap says why the request's writes cannot be undone, or is "".
func (s *Snapshot) Gap() Cause { return s.undone.gap }

// present returns a snapshot in which nothing is undone, and whose values have at least half of MaxAge left.
func (s *Snapshot) present() *Snapshot {
	if later := s.later.Load(); later == nil || time.Since(later.arrived) > MaxAge/2 {
		s.later.CompareAndSwap(later, &Snapshot{source: s.source, arrived: time.Now()})
	}
	return s.later.Load()
}

// dated is a value that was the committed one at some time, or later.
type dated[T any] struct {
	value T
	at    time.Time
}

// once returns the first answer to a question, which is comparable.
func once[T any](s *Snapshot, question any, read func() (answer T, bytes int, _ error)) (dated[T], error) {
	answer, _ := s.found.LoadOrStore(question, sync.OnceValues(func() (dated[T], error) {
		if s.reads.Add(1) > maxReads || s.bytes.Load() > maxReadBytes {
			return dated[T]{}, tooMuch
		}
		began := time.Now()
		answer, bytes, err := read()
		s.bytes.Add(int64(bytes))
		return dated[T]{answer, began}, err
	}))
	return answer.(func() (dated[T], error))()
}

// record returns nil if there is none.
func (s *Snapshot) record(ctx context.Context, key kv.Key) (dated[[]byte], error) {
	if former, written := s.undone.records[key]; written {
		return dated[[]byte]{former, s.arrived}, nil
	}
	return once(s, key, func() ([]byte, int, error) {
		record, err := s.source.peek(ctx, key)
		if record.Revision != 0 && record.Value == nil {
			record.Value = []byte{}
		}
		return record.Value, len(record.Value), err
	})
}

// A quantity has a counter's real bounds, and what its copies start from. That may never have been its value, so no module is told it.
type quantity struct{ least, most, start int64 }

func (s *Snapshot) quantity(ctx context.Context, key kv.Key) (dated[quantity], error) {
	return once(s, key, func() (quantity, int, error) {
		least, most, err := s.source.count(ctx, key)
		return quantity{least, most, min(max(most-s.undone.added[key], 0), kv.MaxQuantity)}, 0, err
	})
}

func (s *Snapshot) entries(ctx context.Context, from kv.Key, limit uint64) (dated[kv.Answer], error) {
	type question struct {
		from  kv.Key
		limit uint64
	}
	return once(s, question{from, limit}, func() (kv.Answer, int, error) {
		answer, err := s.source.entries(ctx, from, limit)
		return kv.Answer{Record: kv.Record{Value: answer.Value}}, len(answer.Value), err
	})
}

func (s *Snapshot) page(ctx context.Context, from kv.Listing) (dated[kv.Page], error) {
	from = kv.Listing{From: from.From, Slot: from.Slot}
	return once(s, from, func() (page kv.Page, bytes int, err error) {
		page, err = s.source.list(ctx, from)
		for _, e := range page.Entries {
			bytes += len(e.Name) + len(e.Value)
		}
		return page, bytes, err
	})
}

// isOwn reports whether a copy's keys in a space begin absent. Those are of transactions, tasks and index entries.
func isOwn(key kv.Key) bool { return key.Pinned() }

// isRuntimes reports whether a space has the runtime's own records that tables read, such as the states of indexes.
func isRuntimes(space string) bool { return strings.HasPrefix(space, "/") }

// isLedger reports whether a space has idempotency keys.
func isLedger(space string) bool { return strings.HasPrefix(space, "~") }
