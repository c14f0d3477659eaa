// Package state keeps a program's shared data in typed tables that every module,
// on every machine and in both versions of a rollout, can use at once.
//
//	var Stock = state.NewTable[Item]("stock")
//
//	item, err := Stock.Update(ctx, sku, func(item *Item, _ bool) error {
//		if item.Left == 0 {
//			return ErrSoldOut
//		}
//		item.Left--
//		return nil
//	})
//
// Each operation on one key is atomic, durable and linearizable. Atomically makes
// several into one transaction. The context must come from Placewell: the one given
// to a module, a method or a handler.
//
// An error that matches placewell.ErrRefused means that nothing was written. One
// that matches placewell.ErrUnknown means that the write may have been made, once.
package state

import (
	"context"
	"reflect"

	"github.com/placewell/placewell/internal/agent"
	"github.com/placewell/placewell/internal/agent/table"
)

// ErrDelete deletes the record, if the function given to Update returns it.
// Update then returns the zero value and no error.
var ErrDelete = table.ErrDelete

// ErrExists is the cause of Insert's error if the key has a record.
var ErrExists = table.ErrExists

// ErrBadCursor is the cause of an error if a cursor is malformed, or comes from another table, index or group.
var ErrBadCursor = table.ErrBadCursor

// TrustCursors returns a context in which Scan and List also take cursors that are not encrypted, as v0.8.0 and the CursorAt
// of v0.9.0 gave them. Anyone can make one up, so use it only for a cursor that the program itself stored. A job does not need it.
func TrustCursors(ctx context.Context) context.Context { return table.TrustCursors(ctx) }

type declaration = table.Declaration

// A Table maps string keys of up to 1 KiB to values of type T, of up to 1 MiB.
type Table[T any] struct{ *declaration }

// NewTable declares a table. Call it at package level, so that a deploy can check
// that the binary understands what the store holds.
//
// T may be built from booleans, numbers, strings, slices, arrays, maps, pointers,
// structs with exported fields, time.Time, big.Int, and types that have
// MarshalBinary and UnmarshalBinary. Anything that would not come back as it
// went in stops the program at start-up, with an error that names the field.
//
// A later version may add and remove fields: see Rest. A field is known by its stored
// name, so one that is renamed with no tag is a new field, and empty. A change of a
// field's type or meaning needs a conversion: see From.
func NewTable[T any](name string, options ...Option) *Table[T] {
	return &Table[T]{table.Declare(name, reflect.TypeFor[T](), gather(options))}
}

// Get returns the value of key, or the zero value and false if there is none.
func (t *Table[T]) Get(ctx context.Context, key string) (value T, exists bool, err error) {
	return table.Get[T](agent.Lasting(ctx), t.declaration, key)
}

// Peek is Get for a value that may be a moment old. It never waits for a transaction, and so may miss
// one that has just committed. Inside a transaction it causes no conflict, and does not see that one's writes.
func (t *Table[T]) Peek(ctx context.Context, key string) (value T, exists bool, err error) {
	return table.Peek[T](agent.Lasting(ctx), t.declaration, key)
}

// Insert sets the value of a key that has none. Otherwise it changes nothing, and its error matches ErrExists.
func (t *Table[T]) Insert(ctx context.Context, key string, value T) error {
	return table.Insert(agent.Lasting(ctx), t.declaration, key, value)
}

// Put sets the value of key. Like Update, it keeps the fields that only another
// version declares, and fails if it cannot. Delete removes those too.
func (t *Table[T]) Put(ctx context.Context, key string, value T) error {
	return table.Put(agent.Lasting(ctx), t.declaration, key, value)
}

// Delete removes key. It is not an error if there is no such key.
func (t *Table[T]) Delete(ctx context.Context, key string) error {
	return table.Delete(agent.Lasting(ctx), t.declaration, key)
}

// Update calls change with a copy of the value of key, or with the zero value if
// there is none, stores what change leaves there, and returns it. If change
// returns an error, nothing is stored and Update returns that error.
//
// change must be quick and must have no other effect: it may run several times,
// on another goroutine, and on values that turn out to be out of date. Only its
// last run counts, and that is always on the true value. It never runs after
// Update has returned.
func (t *Table[T]) Update(ctx context.Context, key string, change func(value *T, exists bool) error) (T, error) {
	return table.Update(agent.Lasting(ctx), t.declaration, key, change)
}

// An Entry is a key and its value.
type Entry[T any] struct {
	Key   string
	Value T
}

// Scan returns a page of up to limit records, and the cursor of the next page.
// The first page has the cursor "", and after the last one next is "". A page
// also ends once it has 4 MiB, so a short page need not be the last.
//
// The order is fixed, but is not that of the keys. A scan is no snapshot: each
// record that exists from its start to its end appears exactly once, with a value
// that it had meanwhile, and any other appears at most once. A cursor is safe in a
// URL, shows nothing of the records, and stays valid for this table in any process and version.
func (t *Table[T]) Scan(ctx context.Context, cursor string, limit int) (page []Entry[T], next string, err error) {
	next, err = table.Scan(agent.Lasting(ctx), t.declaration, cursor, limit, func(key string, value T) {
		page = append(page, Entry[T]{key, value})
	})
	if err != nil {
		return nil, "", err
	}
	return page, next, nil
}
