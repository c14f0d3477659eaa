package state

import (
	"context"
	"time"

	"github.com/placewell/placewell/internal/agent"
	"github.com/placewell/placewell/internal/agent/table"
)

// Copied keeps a copy of the whole table in the memory of every machine, for Recent to read. It suits reference
// data, such as tariffs, that is read far more often than it changes. A change usually reaches every copy within
// half a second, and Recent never returns a value that was replaced more than maxAge ago.
//
//	var Lanes = state.NewTable[Lane]("lanes", state.Copied(10*time.Second))
//
// Every other method works as on any table. A write that adds to the table is refused once the copies are over their limit.
func Copied(maxAge time.Duration) Option {
	return func(o *table.Options) { o.MaxAge = &maxAge }
}

// Recent reads a table that is Copied, without a message to any other process. It returns a value that key had
// at some instant within the table's maxAge, or false if it had none then. Two calls may show different instants,
// and the later call may show the earlier one. So a caller may not see its own write at once: use Get for that.
// Inside a transaction it causes no conflict, and does not see that one's writes.
//
// While the machine's copy is too old, Recent reads from the store. Past a rate that the store can bear from
// the whole fleet, its error then matches placewell.ErrRefused.
func (t *Table[T]) Recent(ctx context.Context, key string) (value T, exists bool, err error) {
	return table.Recent[T](agent.Lasting(ctx), t.declaration, key)
}
