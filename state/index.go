package state

import (
	"context"
	"reflect"

	"github.com/placewell/placewell/internal/agent"
	"github.com/placewell/placewell/internal/agent/table"
)

// ErrIndexIncomplete is the cause of List's error while an index is being filled, and once a version
// that lacks it has begun to write. It also matches placewell.ErrRefused.
var ErrIndexIncomplete = table.ErrIndexIncomplete

// An Index lists, in order, the records of a table that have the same value in one field, whose type is G.
type Index[G, T any] struct{ index *table.Index }

// An IndexOption describes an index.
type IndexOption func(*table.IndexOptions)

// NewIndex declares an index whose groups are the values of a field. Call it at package level.
//
//	var ByCustomer = state.NewIndex[string](Bookings, "Customer", state.Descending("Created"))
//
// A field is given by its stored name, with dots for one in a nested struct. It must be a string, a number,
// a boolean, an array of bytes or a time.Time. A group is sorted by the options' fields, and then by key.
//
// Every write keeps the table's indexes up to date, atomically. An index that is added to a deployed
// table, or whose definition changes, is filled in the background and cannot be read until then.
// A version that lacks a field does not update it, so an index by a field that you compute from others can go stale.
func NewIndex[G, T any](t *Table[T], field string, options ...IndexOption) *Index[G, T] {
	gathered := table.IndexOptions{Group: field}
	for _, option := range options {
		option(&gathered)
	}
	return &Index[G, T]{table.DeclareIndex(t.declaration, reflect.TypeFor[G](), gathered)}
}

// Ascending sorts each group by a field, with the least value first.
func Ascending(field string) IndexOption {
	return func(o *table.IndexOptions) { o.Order = append(o.Order, table.Ordering{Field: field}) }
}

// Descending sorts each group by a field, with the greatest value first.
func Descending(field string) IndexOption {
	return func(o *table.IndexOptions) { o.Order = append(o.Order, table.Ordering{Field: field, Descending: true}) }
}

// SameSince says that no conversion from the schema of the given Number on changes the types or values of the
// index's fields. The index then stays readable when the table's Number rises. Otherwise it is filled again,
// after each deploy until every record has been converted, and each of those deploys needs the operator's consent.
func SameSince(number uint64) IndexOption {
	return func(o *table.IndexOptions) { o.SameSince = &number }
}

// StableMethods says that the marshalling methods of the index's fields read and write each value alike in all builds that
// give the same edition. Begin with 0, and give a new edition whenever they change. Without it, each deploy fills the index
// again if a field has such methods, other than a time or a well-known identifier, and so needs the operator's consent.
func StableMethods(edition uint64) IndexOption {
	return func(o *table.IndexOptions) { o.Methods = &edition }
}

// List returns a page of up to limit records of a group, and the cursor of the next page. The first page
// has the cursor "", and after the last one next is "". A page also ends once it has 4 MiB.
//
// It sees every write that ended before it began, but is no snapshot: a record whose indexed fields change
// meanwhile may be missed, or appear on two pages. Any other appears exactly once. A transaction cannot call it.
func (x *Index[G, T]) List(ctx context.Context, group G, cursor string, limit int) (page []Entry[T], next string, err error) {
	next, err = table.List(agent.Lasting(ctx), x.index, &group, cursor, limit, func(key string, value T) {
		page = append(page, Entry[T]{key, value})
	})
	if err != nil {
		return nil, "", err
	}
	return page, next, nil
}

// CursorAt returns a cursor from which List begins with the group's first record that does not sort before the
// given values. They stand for the first ordering fields, and must have the types of those.
func (x *Index[G, T]) CursorAt(ctx context.Context, group G, values ...any) (cursor string, err error) {
	return x.index.CursorAt(agent.Lasting(ctx), &group, values)
}
