package table

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/placewell/placewell/internal/agent/goroutine"
	"github.com/placewell/placewell/internal/agent/txn"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/walk"
)

// A listed is a record that an entry has led to.
type listed[T any] struct {
	// entry is the name of the entry that the record needs now, or "" if it is gone.
	entry, key string
	value      T
	size       int
}

// List gives add the next records of a group, at most limit of them, and returns the cursor for those
// that follow, or "" if none do. Group points to a value of the index's first field.
func List[T any](ctx context.Context, x *Index, group any, cursor string, limit int, add func(key string, value T)) (next string, err error) {
	noteUse(ctx, x.table, false)
	o, err := enter(ctx, x.table, "", false)
	defer o.end()
	switch {
	case err != nil:
	case x.err != nil:
		err = x.err
	case o.txn != nil:
		err = errors.New("a transaction cannot read an index, since a page is no snapshot; use state.Outside")
	case limit < 1:
		err = fmt.Errorf("the limit is %d, and must be at least 1", limit)
	default:
		began := time.Now()
		next, err = indexReader[T]{o.Session, x, o.authorOf(ctx).Version}.list(ctx, group, cursor, limit, add)
		noteSlowStore(o.Origin, time.Since(began), err)
	}
	if err != nil {
		return "", txn.NoteError(ctx, outcome.Note(ctx, fmt.Errorf("table %q, index by %s: %w", x.table.schema.Name, x.name, err)))
	}
	return next, nil
}

type indexReader[T any] struct {
	session *Session
	index   *Index
	version uint64
}

func (r indexReader[T]) list(ctx context.Context, value any, cursor string, limit int, add func(string, T)) (next string, _ error) {
	group, err := r.index.groupKey(reflect.ValueOf(value).Elem())
	var position string
	if err == nil && cursor != "" {
		position, err = r.session.openCursor(ctx, group, plainIndexMark, cursor)
	}
	switch {
	case err != nil:
		return "", err
	case len(position) > kv.MaxPosition+1:
		return "", ErrBadCursor
	}
	from := group
	from.Name += position
	err = r.session.whileComplete(ctx, r.index, func() (err error) {
		position, err = r.page(ctx, from, limit, add)
		return err
	})
	if err != nil || position == "" {
		return "", err
	}
	return r.session.sealCursor(ctx, group, position)
}

// page goes through ranges of entries until it is full, and returns the next page's position, or "" if there is none.
// A record is listed in the range where it belongs now, which may not be where it was found.
func (r indexReader[T]) page(ctx context.Context, from kv.Key, limit int, add func(string, T)) (next string, _ error) {
	group, _ := from.SplitEntry()
	added, size := map[string]bool{}, 0
	for want := min(limit, kv.MaxRange-1); ; want = min(2*want, kv.MaxRange-1) {
		entries, records, err := r.read(ctx, from, want)
		if err == nil && slices.ContainsFunc(entries, func(e kv.Ranged) bool { return e.RecordLocked }) {
			// It has waited for a transaction, whose other entries may have come only with its commit.
			entries, records, err = r.read(ctx, from, want)
		}
		if err != nil {
			return "", err
		}
		more := len(entries) > want
		for _, record := range records {
			inRange := strings.HasPrefix(record.entry, group) && record.entry >= from.Name && (!more || record.entry < entries[want].Key.Name)
			if !inRange || added[record.key] {
				continue
			}
			if len(added) == limit || size >= scanBytes {
				return from.Name[len(group):], nil
			}
			add(record.key, record.value)
			added[record.key], size, from.Name = true, size+record.size, record.entry+"\x00"
		}
		switch {
		case !more:
			return "", nil
		case len(added) == limit || size >= scanBytes:
			return from.Name[len(group):], nil
		}
		from = entries[want].Key
	}
}

// read returns the records of the first entries, at most so many, and those entries with one more.
func (r indexReader[T]) read(ctx context.Context, from kv.Key, want int) ([]kv.Ranged, []listed[T], error) {
	entries, err := kv.Range(ctx, r.session.config.Store, r.version, from, want+1, want)
	if err != nil {
		return nil, nil, err
	}
	records, err := r.follow(ctx, entries[:min(len(entries), want)])
	return entries, records, err
}

// CursorAt returns the cursor of a page that begins at the given values of the first ordering fields. Group is as for List.
func (x *Index) CursorAt(ctx context.Context, group any, values []any) (cursor string, err error) {
	o, err := enter(ctx, x.table, "", false)
	defer o.end()
	if err = cmp.Or(err, x.err); err == nil {
		cursor, err = x.sealAt(ctx, o.Session, group, values)
	}
	if err != nil {
		return "", txn.NoteError(ctx, outcome.Note(ctx, fmt.Errorf("table %q, index by %s: %w", x.table.schema.Name, x.name, err)))
	}
	return cursor, nil
}

func (x *Index) sealAt(ctx context.Context, s *Session, group any, values []any) (cursor string, _ error) {
	listing, err := x.groupKey(reflect.ValueOf(group).Elem())
	if err != nil {
		return "", err
	}
	var position []byte
	for i, value := range values {
		if i >= len(x.order) || reflect.TypeOf(value) != x.order[i].typ {
			return "", fmt.Errorf("it has no ordering field number %d of the type %T", i+1, value)
		}
		addressable := reflect.New(x.order[i].typ).Elem()
		addressable.Set(reflect.ValueOf(value))
		position = x.order[i].appendInOrder(position, addressable)
	}
	return s.sealCursor(ctx, listing, string(position))
}

// follow reads the records that did not come with their entries, side by side, and sorts all. Each read waits for a transaction that has locked its record.
func (r indexReader[T]) follow(ctx context.Context, entries []kv.Ranged) ([]listed[T], error) {
	records := make([]listed[T], len(entries))
	d, store := r.index.table, r.session.config.Store
	var reads errgroup.Group
	for i := range entries {
		if entry := &entries[i]; !entry.HasRecord {
			reads.Go(func() (err error) {
				goroutine.GrowStack[goroutine.ForStep]()
				entry.Record, err = store.Get(ctx, entry.Key.Indexed())
				return err
			})
		}
	}
	if err := reads.Wait(); err != nil {
		return nil, err
	}
	var stale []kv.Read
	for i, entry := range entries {
		if key := entry.Key.Indexed().Name; entry.Record.Revision != 0 {
			value, err := decode[T](d, entry.Record.Value, r.session.use(d))
			var needed kv.Key
			if err == nil {
				needed, err = r.index.entry(key, &value)
			}
			if err != nil {
				return nil, fmt.Errorf("key %.80q: %w", key, err)
			}
			records[i] = listed[T]{needed.Name, key, value, len(key) + len(entry.Record.Value)}
		}
		if records[i].entry != entry.Key.Name {
			stale = append(stale, entry.Read)
		}
	}
	if len(stale) > 0 && r.session.admit(ctx, true) == nil { // A version that may not write may never serve.
		_ = walk.Each(stale, func(entry kv.Read) error { return kv.Prune(ctx, store, r.version, entry) }) // It only spares the next reader.
	}
	slices.SortFunc(records, func(a, b listed[T]) int { return strings.Compare(a.entry, b.entry) })
	return records, nil
}
