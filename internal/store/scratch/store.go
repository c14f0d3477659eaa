package scratch

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"sync"

	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/memory"
)

// A Cause is why a copy says nothing about its version. It is a whole clause, and has none of the program's data.
type Cause string

// The causes that are no property of the program.
const (
	// Fault is a refusal by the runtime, or a failure of the real store.
	Fault Cause = "it met a fault"
	// Lost is a call whose process gave no answer.
	Lost Cause = "a process gave no answer"
)

// ErrStopped is the error of whatever stops a copy.
var ErrStopped = outcome.Refused("this copy of a request has been stopped")

// Store is the Host of one copy.
type Store struct {
	from *Snapshot
	rows *memory.Store

	mu sync.Mutex
	// used has each key that the copy has named, and a function that gives rows its first value.
	used map[kv.Key]func() error
	// written has the spaces to which it may have written.
	written map[string]bool
	stopped Cause
}

// NewStore returns a store that has no writes yet.
func (s *Snapshot) NewStore() *Store {
	rows := memory.New()
	rows.KeepsCommands = true // The sends and cancellations for a key are then one Change.
	return &Store{from: s, rows: rows, used: map[kv.Key]func() error{}, written: map[string]bool{}}
}

// Stop implements Host.
func (s *Store) Stop(_ context.Context, cause Cause) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.stopped = cmp.Or(s.stopped, cause)
}

// Stopped returns the first cause that Stop was given, or "".
func (s *Store) Stopped() Cause {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.stopped
}

// stopFor stops the copy if a read of its snapshot has failed.
func (s *Store) stopFor(ctx context.Context, err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, errTooMuch):
		s.Stop(ctx, Cause(errTooMuch.Error()))
	default:
		s.Stop(ctx, Fault)
	}
	return ErrStopped
}

// Do implements Host.
func (s *Store) Do(ctx context.Context, r *kv.Request, reads bool) (answer kv.Answer, err error) {
	if r.Step != nil && r.Step.Kind == kv.StepRange {
		if err := s.mayList(r.Key.Space); err != nil {
			return answer, err
		}
		answer, err = s.from.entries(ctx, r.Key, r.Step.Number)
		return answer, s.stopFor(ctx, err)
	}
	for _, key := range keysOf(r) {
		if err := s.use(ctx, key, !reads); err != nil {
			return answer, err
		}
	}
	switch {
	case r.Step != nil:
		return s.rows.Step(ctx, r.Write, *r.Step)
	case reads:
		answer.Record, err = s.rows.Get(ctx, r.Key)
	default:
		var won bool
		if answer.Record, won, err = s.rows.Swap(ctx, r.Write); !won {
			answer.Status = kv.Lost
		}
	}
	return answer, err
}

func keysOf(r *kv.Request) []kv.Key {
	keys := []kv.Key{r.Key}
	if r.Step != nil {
		for _, rider := range r.Step.Riders {
			keys = append(keys, rider.Key)
		}
		for _, w := range r.Step.Writes {
			keys = append(keys, w.Key)
		}
	}
	return keys
}

// use returns once rows has the key as the snapshot does, or as the copy has left it.
func (s *Store) use(ctx context.Context, key kv.Key, writes bool) error {
	if isLedger(key.Space) {
		s.Stop(ctx, "it settles an idempotency key")
		return ErrStopped
	}
	s.mu.Lock()
	s.written[key.Space] = s.written[key.Space] || writes
	if s.used[key] == nil {
		s.used[key] = sync.OnceValue(func() error { return s.stopFor(ctx, s.seed(ctx, key)) })
	}
	seeded := s.used[key]
	s.mu.Unlock()
	return seeded()
}

func (s *Store) seed(ctx context.Context, key kv.Key) error {
	if isOwn(key) {
		return nil
	}
	if key.IsCounter() {
		quantity, err := s.from.quantity(ctx, key)
		if err != nil || quantity == 0 {
			return err
		}
		return kv.Txn{}.Give(ctx, s.rows, kv.Writer{}, key, quantity)
	}
	value, err := s.from.record(ctx, key)
	if err == nil && value != nil {
		_, _, err = s.rows.Swap(ctx, kv.Write{Key: key, Value: value})
	}
	return err
}

// List implements Host.
func (s *Store) List(ctx context.Context, from kv.Listing) (kv.Page, error) {
	if err := s.mayList(from.From.Space); err != nil {
		return kv.Page{}, err
	}
	page, err := s.from.page(ctx, from)
	return page, s.stopFor(ctx, err)
}

// mayList stops a copy that lists a table, or an index of one, to which it has written. A listing comes from the real store, and would lack the write.
func (s *Store) mayList(space string) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	for table, written := range s.written {
		if written && !kv.IsIndex(table) && (space == table || space == kv.IndexSpace(table)) {
			s.stopped = cmp.Or(s.stopped, "it lists a table to which it has written")
			return ErrStopped
		}
	}
	return nil
}

// A Change is what a copy would have done to one record, counter or task.
type Change struct {
	Key kv.Key
	// Value is nil for a deleted record, and for a counter.
	Value []byte
	// Added is by how much a counter has risen.
	Added int64
}

// Changes returns the committed writes of a copy that has ended, in no order. It leaves out the runtime's own, such as index entries.
func (s *Store) Changes(ctx context.Context) (changes []Change, _ error) {
	s.mu.Lock()
	var keys []kv.Key
	for key := range s.used {
		if s.written[key.Space] && key.Space != kv.TxnSpace && !kv.IsIndex(key.Space) && !isRuntimes(key.Space) {
			keys = append(keys, key)
		}
	}
	s.mu.Unlock()
	for _, key := range keys {
		change, changed, err := s.change(ctx, key)
		if err != nil {
			return nil, err
		}
		if changed {
			changes = append(changes, change)
		}
	}
	return changes, nil
}

func (s *Store) change(ctx context.Context, key kv.Key) (_ Change, changed bool, _ error) {
	if key.IsCounter() {
		before, err1 := s.from.quantity(ctx, key)
		after, _, err2 := kv.Txn{}.Count(ctx, s.rows, key)
		return Change{Key: key, Added: after - before}, after != before, errors.Join(err1, err2)
	}
	after, err := kv.Peek(ctx, s.rows, key)
	var before []byte
	if err == nil && !isOwn(key) {
		before, err = s.from.record(ctx, key)
	}
	return Change{Key: key, Value: after.Value}, !bytes.Equal(before, after.Value), err
}
