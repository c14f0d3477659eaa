package state

import (
	"context"

	"github.com/placewell/placewell/internal/agent"
	"github.com/placewell/placewell/internal/agent/table"
	"github.com/placewell/placewell/internal/store/kv"
)

// ErrNotEnough matches the error of a take that its counter could not cover. That is a *Shortage.
var ErrNotEnough = kv.ErrNotEnough

// A Shortage says which Counter had less than which Amount under which Key.
type Shortage = kv.Shortage

// A Counter maps string keys of up to 1 KiB to quantities from 0 to 2^60, such as the space left on each sailing.
// Each is 0 until something is given to it. Transactions take turns at a record, but any number of them can
// take from one quantity at once. So keep in a counter what many requests change.
type Counter struct{ counter *table.Counter }

// NewCounter declares a counter. Its name follows the rules of a table's, and may be the same as one.
func NewCounter(name string) *Counter { return &Counter{table.DeclareCounter(name)} }

// Take subtracts an amount. If there is not enough it changes nothing, its error matches ErrNotEnough, and
// a transaction may go on. It waits for other transactions only if their outcomes decide whether there is enough.
func (c *Counter) Take(ctx context.Context, key string, amount int64) error {
	return c.counter.Take(agent.Lasting(ctx), key, amount, true)
}

// TakeOrAbort is Take for a transaction that cannot do without the amount. There it returns at once, so that
// several takes and writes share one wait for the store. If there is not enough, the transaction writes nothing,
// and Flush or Atomically returns the Shortage. Outside a transaction it is the same as Take.
func (c *Counter) TakeOrAbort(ctx context.Context, key string, amount int64) error {
	return c.counter.Take(agent.Lasting(ctx), key, amount, false)
}

// Give adds an amount.
func (c *Counter) Give(ctx context.Context, key string, amount int64) error {
	return c.counter.Give(agent.Lasting(ctx), key, amount)
}

// Bounds returns the least and the most that a quantity can be, given the transactions that are using it or
// have just done so. Without those the two are equal. It never waits, and a transaction does not keep the
// result true, so use it to show a quantity and Take to rely on one.
func (c *Counter) Bounds(ctx context.Context, key string) (least, most int64, err error) {
	return c.counter.Bounds(agent.Lasting(ctx), key)
}

// Delete sets a quantity to 0, and frees its place in the store. It waits until no transaction
// is taking from it or giving to it. A transaction cannot call it.
func (c *Counter) Delete(ctx context.Context, key string) error {
	return c.counter.Delete(agent.Lasting(ctx), key)
}

// A Quantity is a key of a counter, and its Bounds.
type Quantity struct {
	Key         string
	Least, Most int64
}

// Scan lists the keys whose quantity may be above 0. Its pages and cursors are like those of Table.Scan.
func (c *Counter) Scan(ctx context.Context, cursor string, limit int) (page []Quantity, next string, err error) {
	next, err = c.counter.Scan(agent.Lasting(ctx), cursor, limit, func(key string, least, most int64) {
		page = append(page, Quantity{key, least, most})
	})
	if err != nil {
		return nil, "", err
	}
	return page, next, nil
}
