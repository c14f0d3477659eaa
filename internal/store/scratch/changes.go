package scratch

import (
	"bytes"
	"context"
	"errors"

	"github.com/placewell/placewell/internal/store/kv"
)

// A Change is what a copy would have done to one record, counter or task.
type Change struct {
	Key kv.Key
	// Before and Value are nil where there is no record, and for a counter.
	Before, Value []byte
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
		change, err := s.change(ctx, key)
		if err != nil {
			return nil, err
		}
		if change.Added != 0 || !bytes.Equal(change.Before, change.Value) {
			changes = append(changes, change)
		}
	}
	return changes, nil
}

func (s *Store) change(ctx context.Context, key kv.Key) (Change, error) {
	if key.IsCounter() {
		before, err1 := s.from.quantity(ctx, key)
		after, _, err2 := kv.Txn{}.Count(ctx, s.rows, key)
		return Change{Key: key, Added: after - before.value.start}, errors.Join(err1, err2)
	}
	after, err := kv.Peek(ctx, s.rows, key)
	var before dated[[]byte]
	if err == nil && !isOwn(key) {
		before, err = s.from.record(ctx, key)
	}
	return Change{Key: key, Before: before.value, Value: after.Value}, err
}

// WroteAsItsRequest reports whether the copy has written to every table and counter that its request changed.
func (s *Store) WroteAsItsRequest() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	for space := range s.from.undone.spaces {
		if !s.written[space] {
			return false
		}
	}
	return true
}
