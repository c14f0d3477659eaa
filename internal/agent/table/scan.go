package table

import (
	"context"
	"errors"
	"fmt"

	"github.com/placewell/placewell/internal/agent/txn"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/store/kv"
)

// A page ends once its records have scanBytes, which bounds the memory that it takes.
const scanBytes = 4 << 20

var errPageFull = errors.New("the page is full")

// Scan gives add the next records of a table, at most limit of them, and returns the cursor
// for those that follow, or "" if none do. The records pass the cache by, since they would
// push out those that requests use.
func Scan[T any](ctx context.Context, d *Declaration, cursor string, limit int, add func(key string, value T)) (next string, err error) {
	noteUse(ctx, d, false)
	s, err := enter(ctx, d, "", false)
	defer s.end()
	if err == nil {
		next, err = s.scan(ctx, d.schema.Name, cursor, limit, func(key string, record kv.Record) (bool, error) {
			value, err := decode[T](d, record.Value, s.use(d))
			if err != nil {
				return false, fmt.Errorf("key %.80q: %w", key, err)
			}
			add(key, value)
			return true, nil
		})
	}
	if err != nil {
		return "", txn.NoteError(ctx, outcome.Note(ctx, fmt.Errorf("scanning table %q: %w", d.schema.Name, err)))
	}
	return next, nil
}

// scan reads a page of a space. Only the records that add takes count.
func (o *operation) scan(ctx context.Context, space, cursor string, limit int, add func(string, kv.Record) (bool, error)) (next string, err error) {
	var last string
	count, size := 0, 0
	visit := func(key string, record kv.Record) error {
		if count == limit || size >= scanBytes {
			return errPageFull
		}
		added, err := add(key, record)
		if added {
			last, count, size = key, count+1, size+len(key)+len(record.Value)
		}
		return err
	}
	switch {
	case o.txn != nil:
		err = errors.New("a transaction cannot scan, since a scan is no snapshot; use state.Outside")
	case limit < 1:
		err = fmt.Errorf("the limit is %d, and must be at least 1", limit)
	case cursor == "":
		err = kv.ScanFrom(ctx, o.config.Store, kv.Listing{From: kv.Key{Space: space}, PassesLocks: true}, visit)
	default:
		err = o.scanAfter(ctx, space, cursor, visit)
	}
	if errors.Is(err, errPageFull) {
		return o.sealCursor(ctx, kv.Key{Space: space}, last)
	}
	return "", err
}

func (o *operation) scanAfter(ctx context.Context, space, cursor string, visit func(string, kv.Record) error) error {
	after, err := o.openCursor(ctx, kv.Key{Space: space}, plainScanMark, cursor)
	switch {
	case err != nil:
		return err
	case len(after) > kv.MaxName:
		return ErrBadCursor
	}
	from := kv.ListAfter(kv.Key{Space: space, Name: after})
	from.PassesLocks = true
	return kv.ScanFrom(ctx, o.config.Store, from, visit)
}
