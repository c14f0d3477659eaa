package state

import (
	"context"

	"github.com/placewell/placewell/internal/agent"
	"github.com/placewell/placewell/internal/agent/table"
	"github.com/placewell/placewell/internal/agent/txn"
	"github.com/placewell/placewell/internal/base/outcome"
)

// ErrAborted matches the error of a transaction that wrote nothing because it lost a conflict, met a fault
// or took over 5 seconds. Running it again may succeed. Every later operation and call in it gets the same error.
var ErrAborted = outcome.ErrAborted

// ErrTooLarge matches the error of a transaction that wrote nothing because it used
// more than 100 keys, or wrote more than 4 MiB.
var ErrTooLarge = txn.ErrTooLarge

// Atomically runs body once, as a transaction. That covers every operation on a table or counter
// that is made with body's ctx, also in the methods that it calls, wherever they run.
// Transactions are strictly serializable. If body, or a goroutine that it starts, uses the outer ctx instead, it gets an error.
// Any other goroutine that uses the outer ctx waits until body has returned, so body must not wait for that one.
// Its write or call is refused unless the transaction commits, however late it comes.
//
//	err := state.Atomically(ctx, func(ctx context.Context) error {
//		if _, err := Debit.Call(ctx, payment); err != nil {
//			return err
//		}
//		return Bookings.Insert(ctx, id, booking)
//	})
//
// If it returns nil, all the writes have been made. If its error matches placewell.ErrUnknown, either all
// or none have. After any other error none has. Body's own error is returned only if all that body read was true
// at one moment; otherwise the error matches ErrAborted. Until then body may see values from different moments.
//
// Inside another transaction, body becomes a part of that one. A part cannot be undone by itself. So if a call
// or a nested body has written and then fails, the whole transaction fails, even if the error is ignored.
// So it does after a write that cannot be made, and after a Put or Delete that would lose the change of a goroutine beside it.
func Atomically(ctx context.Context, body func(ctx context.Context) error) error {
	return agent.AsOneStep(ctx, func() error { return table.Atomically(agent.Lasting(ctx), body) })
}

// Flush waits for the writes that returned at once because they are in a transaction: Put, Delete, Give and
// TakeOrAbort. It returns the first error of those that the calling handler, method or body has made, itself
// or through calls. Call it to answer such an error yourself, since the transaction cannot commit after one.
// Outside a transaction it does nothing.
func Flush(ctx context.Context) error { return table.Flush(ctx) }

// Outside returns a context that is in no transaction. Use it for a write that must be kept whatever
// becomes of the transaction, for a Scan, and for work that outlasts the function that starts it.
// Its work does not wait for the bodies that other goroutines have begun with ctx.
// It must not use a record that the transaction has written, or it waits until that has timed out.
func Outside(ctx context.Context) context.Context { return txn.Outside(ctx) }
