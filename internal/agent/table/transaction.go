package table

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/placewell/placewell/internal/agent/txn"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// Atomically runs body once, in a new transaction or as a part of that of ctx.
func Atomically(ctx context.Context, body func(context.Context) error) error {
	if outer := txn.Of(ctx); outer != nil {
		return txn.NoteError(ctx, nest(ctx, outer, body))
	}
	return txn.NoteError(ctx, startTransaction(ctx, func(ctx context.Context, scope *txn.Scope) error { return scope.Run(ctx, body) }))
}

// Transact is Atomically for the runtime's own use. The program never sees ctx, so that needs no guard.
func Transact(ctx context.Context, body func(context.Context) error) error {
	return startTransaction(ctx, func(ctx context.Context, scope *txn.Scope) error { return body(txn.With(ctx, scope)) })
}

func startTransaction(ctx context.Context, work func(context.Context, *txn.Scope) error) error {
	s, err := enterSession(ctx, true)
	s.end()
	if err != nil {
		return fmt.Errorf("starting a transaction: %w", err)
	}
	return s.transact(ctx, work)
}

// transact runs work in a new transaction, and decides that.
func (o *operation) transact(ctx context.Context, work func(context.Context, *txn.Scope) error) (err error) {
	if o.Origin != nil {
		ctx = rpc.QueueAs(ctx, o.Origin)
	}
	scope, returned, mayHaveCommitted := txn.New(ctx, o.config.Store).Using(o.Session), false, false
	defer func() {
		if !returned {
			_ = scope.Abort(outcome.ErrPanicked) // The panic goes on.
		}
		switch {
		case returned && err == nil || !mayHaveCommitted:
			undoOf(ctx).Decide(scope.ID(), mayHaveCommitted)
		default:
			undoOf(ctx).Lose()
		}
		if !mayHaveCommitted {
			tellTally(ctx, TallyChange{Kind: ReturnTxnsNumbers, Txn: scope.ID()})
		}
		scope.Conclude(returned && err == nil)
	}()
	result := work(ctx, scope)
	returned = true

	commit, err := o.enterChecked(ctx, true) // It has locks, so it must wait for no other body.
	defer commit.end()
	scope.Close()
	if err != nil {
		return errors.Join(scope.Abort(err), ctx.Err())
	}
	if err := scope.Commit(ctx, o.writer(), result == nil); err != nil {
		mayHaveCommitted = errors.Is(err, outcome.ErrUnknown)
		return outcome.Note(ctx, err)
	}
	mayHaveCommitted = result == nil
	return result
}

// nest waits for the body's writes, so that it returns the same errors as a transaction of its own would.
func nest(ctx context.Context, outer *txn.Scope, body func(context.Context) error) error {
	if err := txn.CheckContext(ctx, true); err != nil {
		return err
	}
	scope, err := outer.Enter()
	if err != nil {
		return err
	}
	err = outcome.ErrPanicked // It is replaced if the body returns.
	defer func() {
		scope.Leave(err)
		scope.Conclude(err == nil)
	}()
	err = scope.Run(ctx, body)
	if err == nil {
		err = Flush(txn.With(ctx, scope))
	}
	return err
}

// Flush is txn.Scope.Flush, and does nothing outside a transaction.
func Flush(ctx context.Context) error {
	s, err := enterSession(ctx, false)
	defer s.end()
	if err != nil || s.txn == nil {
		return txn.NoteError(ctx, err)
	}
	return s.txn.Flush(ctx)
}

func (o *operation) writer() kv.Writer { return kv.Writer(o.author) }

func (o *operation) getInTxn(ctx context.Context, key kv.Key) (record kv.Record, err error) {
	err = o.txn.Do(ctx, o.writer(), key, func(op *txn.Op) error {
		record, err = op.Get()
		return err
	})
	return record, err
}

// updateInTxn reads the record first, unless it is likely to be absent. A panic of change counts only once the record is locked.
func (o *operation) updateInTxn(ctx context.Context, d *Declaration, key string, likelyAbsent bool, change edit) error {
	err := o.txn.Do(ctx, o.writer(), d.key(key), func(op *txn.Op) (err error) {
		var guess kv.Record
		if !likelyAbsent {
			if guess, err = op.Guess(); err != nil {
				return err
			}
		}
		return o.editInTxn(op, d, key, guess, false, func(old []byte) ([]byte, error) { return guard(change, old) })
	})
	if p, ok := errors.AsType[*panicked](err); ok {
		panic(p)
	}
	return err
}

// putInTxn returns at once. It encodes the value first, since the caller may go on to change that.
func putInTxn[T any](ctx context.Context, o *operation, d *Declaration, key string, value T) error {
	data, err := d.forms[0].encode(&value)
	if err != nil {
		return err
	}
	session := o.Session
	fresh, freshErr := guard(func([]byte) ([]byte, error) { return d.write(data, 0, stored{}, session.use(d), true) }, nil)
	replace := func(old []byte) ([]byte, error) {
		if old == nil {
			return fresh, freshErr
		}
		d.noteOverwrite()
		return d.edit(old, session.use(d), true, func(stored any) error {
			copied, err := d.forms[0].decode(data)
			if err == nil {
				*stored.(*T) = *copied.(*T)
			}
			return err
		})
	}
	noted := beginUndo(ctx, d.key(key))
	run := func(op *txn.Op) error {
		change, done := noting(noted, true, func(old []byte) ([]byte, error) { return guard(replace, old) })
		return d.describe(key, done(session.editInTxn(op, d, key, op.Found, true, change)))
	}
	if freshErr != nil || noted != nil || len(d.indexes) > 0 {
		return o.txn.Start(ctx, o.writer(), d.key(key), run)
	}
	first := kv.Rider{Kind: kv.StepSwap, Write: kv.Write{Key: d.key(key), Value: fresh}}
	if !d.ownCode && d.expectsNew() { // Another process may have to make a deferred Put again.
		if deferred, err := o.txn.Defer(o.writer(), first); deferred || err != nil {
			return err
		}
	}
	return o.txn.StartWith(ctx, o.writer(), first, run)
}

func (o *operation) deleteInTxn(ctx context.Context, d *Declaration, key string) error {
	if session := o.Session; len(d.indexes) > 0 {
		return o.txn.Start(ctx, o.writer(), d.key(key), func(op *txn.Op) error { return session.editInTxn(op, d, key, kv.Record{}, true, remove) })
	}
	return o.txn.Overwrite(ctx, o.writer(), d.key(key), nil)
}

// optimisticTries is how many guesses may be wrong before an edit locks its record and then reads it.
const optimisticTries = 2

// lockAndEdit applies an edit to a record, and leaves that locked even if the edit fails or changes nothing.
// If the guess is right, one write both locks and changes it. Always is as in update.
func lockAndEdit(op *txn.Op, guess kv.Record, always bool, change edit) error {
	record, locked := guess, false
	for try := 0; ; try++ {
		next, err := change(valueOf(record))
		changes := err == nil && (always || !bytes.Equal(next, valueOf(record)))
		switch {
		case !changes && locked:
			return err
		case !changes, try == optimisticTries && !locked:
			record, err = op.Lock()
			locked = true
		default:
			var won bool
			if record, won, err = op.Swap(kv.Write{If: record.Revision, Value: next, Delete: next == nil}); won {
				return err
			}
		}
		if err != nil {
			return err
		}
	}
}
