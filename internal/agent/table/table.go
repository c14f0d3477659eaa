// Package table keeps typed, linearizable records in the store, which several
// versions of a program can use at once. Package state is its public face, and
// package schema decides which schema a version writes.
package table

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/placewell/placewell/internal/agent/txn"
	"github.com/placewell/placewell/internal/cluster/schema"
	"github.com/placewell/placewell/internal/store/kv"
)

// ErrDelete deletes the record, if an update function returns it.
var ErrDelete = errors.New("delete this record")

// ErrExists is the cause of Insert's error if the key has a record.
var ErrExists = errors.New("the key has a record already")

// Get returns the value of key, and whether there is one. In this and the other
// operations, T must be the type of d's own form.
func Get[T any](ctx context.Context, d *Declaration, key string) (value T, found bool, err error) {
	value, found, err = read[T](ctx, d, key, false)
	return value, found, txn.NoteError(ctx, err)
}

// Peek is Get without regard to any transaction, that of ctx included.
func Peek[T any](ctx context.Context, d *Declaration, key string) (value T, found bool, err error) {
	value, found, err = read[T](ctx, d, key, true)
	return value, found, txn.NoteError(ctx, err)
}

func read[T any](ctx context.Context, d *Declaration, key string, peek bool) (value T, found bool, err error) {
	noteUse(ctx, d, false)
	s, err := enter(ctx, d, key, false)
	defer s.end()
	if err != nil {
		return value, false, d.fail(ctx, key, err)
	}
	began := time.Now()
	var record kv.Record
	switch {
	case peek:
		record, err = kv.Peek(ctx, s.config.Store, d.key(key))
	case s.txn != nil:
		record, err = s.getInTxn(ctx, d.key(key))
	default:
		record, err = s.get(ctx, d.key(key))
	}
	noteSlowStore(s.Origin, time.Since(began), err)
	if err == nil {
		record, err = s.vetRead(ctx, d.key(key), record)
	}
	if err != nil || record.Revision == 0 {
		return value, false, d.fail(ctx, key, err)
	}
	value, err = decode[T](d, record.Value, s.use(d))
	return value, err == nil, d.fail(ctx, key, err)
}

// decode returns the value of a stored record in d's own schema.
func decode[T any](d *Declaration, record []byte, use schema.Use) (value T, err error) {
	s, err := d.open(record, use, false)
	if err != nil {
		return value, err
	}
	return *d.read(s).(*T), nil
}

// Put sets the value of key. It is an update, since it must keep the fields that T lacks.
func Put[T any](ctx context.Context, d *Declaration, key string, value T) error {
	noteUse(ctx, d, true)
	s, err := enterWrite(ctx, d, key)
	defer s.end()
	if err == nil {
		err = s.checkRoom(d, s.txn != nil) // In a transaction, Put returns before it has seen the record.
	}
	switch {
	case err != nil:
		return txn.FailUnawaited(ctx, d.fail(ctx, key, err))
	case s.txn != nil:
		return txn.FailUnawaited(ctx, d.fail(ctx, key, putInTxn(ctx, &s, d, key, value)))
	}
	_, err = modify(ctx, s, d, key, putting, func(stored *T, _ bool) error {
		*stored = value
		return nil
	})
	return err
}

// Insert sets the value of a key that has none.
func Insert[T any](ctx context.Context, d *Declaration, key string, value T) error {
	noteUse(ctx, d, true)
	s, err := enterWrite(ctx, d, key)
	defer s.end()
	if err != nil {
		return txn.FailWrite(ctx, d.fail(ctx, key, err))
	}
	_, err = modify(ctx, s, d, key, editing{whole: true}, func(stored *T, exists bool) error {
		if exists {
			return d.describe(key, ErrExists)
		}
		*stored = value
		return nil
	})
	return err
}

// Delete removes the record of key, if there is one.
func Delete(ctx context.Context, d *Declaration, key string) error {
	s, err := enterWrite(ctx, d, key)
	defer s.end()
	switch {
	case err != nil:
	case undoOf(ctx) != nil:
		err = s.deleteNoting(ctx, d, key)
	case s.txn != nil:
		err = s.deleteInTxn(ctx, d, key)
	case len(d.indexes) > 0:
		err = s.updateIndexed(ctx, d, key, true, remove)
	default:
		began := time.Now()
		_, _, err = s.swap(ctx, s.author, kv.Write{Key: d.key(key), Always: true, Delete: true})
		noteSlowStore(s.Origin, time.Since(began), err)
	}
	return txn.FailUnawaited(ctx, d.fail(ctx, key, err))
}

// Update changes the value of key atomically, and returns the new value. An
// error from change is returned as it is.
func Update[T any](ctx context.Context, d *Declaration, key string, change func(*T, bool) error) (T, error) {
	noteUse(ctx, d, true)
	s, err := enterWrite(ctx, d, key)
	defer s.end()
	if err != nil {
		var zero T
		return zero, txn.FailWrite(ctx, d.fail(ctx, key, err))
	}
	return modify(ctx, s, d, key, editing{}, change)
}

// An editing has whole as in Declaration.edit, and always as in update. With always, a change that fails must return its error to the update.
type editing struct{ whole, always bool }

var putting = editing{whole: true, always: true}

// apply makes an edit of the record of key, with that of its index entries.
func (o *operation) apply(ctx context.Context, d *Declaration, key string, how editing, change edit) error {
	switch {
	case o.txn != nil:
		return o.updateInTxn(ctx, d, key, how.whole, change)
	case len(d.indexes) > 0:
		return o.updateIndexed(ctx, d, key, how.always, change)
	}
	return o.update(ctx, d.key(key), how.always, change)
}

// modify is Update, Insert or Put.
func modify[T any](ctx context.Context, s operation, d *Declaration, key string, how editing, change func(*T, bool) error) (zero T, err error) {
	// last is what the latest run of change gave.
	var last struct {
		old   []byte
		value *T
		err   error
	}
	session := s.Session
	run := func(old []byte) ([]byte, error) {
		next, err := d.edit(old, session.use(d), how.whole, func(value any) error {
			last.value = value.(*T)
			last.err = change(last.value, old != nil)
			return last.err
		})
		switch {
		case last.err == nil:
			return next, cmp.Or(err, session.checkRoom(d, len(next) > len(old)))
		case errors.Is(last.err, ErrDelete):
			last.value, last.err = new(T), nil
			return nil, nil
		}
		return old, nil
	}
	apply := func(old []byte) ([]byte, error) {
		if last.old, last.err = old, nil; how.whole || old == nil { // Absence may be only a guess.
			return run(old)
		}
		return session.vetUpdate(ctx, d, key, old, run)
	}
	apply, done := noting(beginUndo(ctx, d.key(key)), how.always, apply)
	err = done(s.apply(ctx, d, key, how, apply))
	// An Update tells that there was no record, and an Insert that there was one.
	if err == nil && (!how.whole && last.old == nil || how.whole && last.err != nil) {
		err = s.vet(ctx, d.key(key), last.old, how.whole)
	}
	switch {
	case err != nil:
		return zero, txn.FailWrite(ctx, d.fail(ctx, key, err))
	case last.err != nil:
		return zero, txn.NoteError(ctx, last.err)
	}
	return *last.value, nil
}
