// Package table keeps typed, linearizable records in the store, which several
// versions of a program can use at once. Package state is its public face, and
// package schema decides which schema a version writes.
package table

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/placewell/placewell/internal/cluster/schema"
	"github.com/placewell/placewell/internal/store/kv"
)

// ErrDelete deletes the record, if an update function returns it.
var ErrDelete = errors.New("delete this record")

// Get returns the value of key, and whether there is one. In this and the other
// operations, T must be the type of d's own form.
func Get[T any](ctx context.Context, d *Declaration, key string) (value T, found bool, err error) {
	s, err := enter(ctx, d, key, false)
	defer s.end()
	if err != nil {
		return value, false, d.fail(ctx, key, err)
	}
	began := time.Now()
	record, err := s.get(ctx, d.key(key))
	noteSlowStore(s.Origin, time.Since(began), err)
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
	_, err := modify(ctx, d, key, true, func(stored *T, _ bool) error {
		*stored = value
		return nil
	})
	return err
}

// Delete removes the record of key, if there is one.
func Delete(ctx context.Context, d *Declaration, key string) error {
	s, err := enter(ctx, d, key, true)
	defer s.end()
	if err == nil {
		began := time.Now()
		_, _, err = s.swap(ctx, s.author, kv.Write{Key: d.key(key), Always: true, Delete: true})
		noteSlowStore(s.Origin, time.Since(began), err)
	}
	return d.fail(ctx, key, err)
}

// Update changes the value of key atomically, and returns the new value. An
// error from change is returned as it is.
func Update[T any](ctx context.Context, d *Declaration, key string, change func(*T, bool) error) (T, error) {
	return modify(ctx, d, key, false, change)
}

// modify is Update, and with whole as in Declaration.edit.
func modify[T any](ctx context.Context, d *Declaration, key string, whole bool, change func(*T, bool) error) (T, error) {
	var zero T
	s, err := enter(ctx, d, key, true)
	defer s.end()
	if err != nil {
		return zero, d.fail(ctx, key, err)
	}
	// last is what the latest run of change gave.
	var last struct {
		value *T
		err   error
	}
	err = s.update(ctx, d.key(key), whole, func(old []byte) ([]byte, error) {
		last.err = nil
		next, err := d.edit(old, s.use(d), whole, func(value any) error {
			last.value = value.(*T)
			last.err = change(last.value, old != nil)
			return last.err
		})
		switch {
		case last.err == nil:
			return next, err
		case errors.Is(last.err, ErrDelete):
			last.value, last.err = new(T), nil
			return nil, nil
		}
		return old, nil
	})
	switch {
	case err != nil:
		return zero, d.fail(ctx, key, err)
	case last.err != nil:
		return zero, last.err
	}
	return *last.value, nil
}

// operation is a session's, from enter until end.
type operation struct {
	*Session
	author Author
	Charge
}

// enter finds the session of ctx, and checks that the operation may start.
func enter(ctx context.Context, d *Declaration, key string, write bool) (o operation, _ error) {
	s, _ := ctx.Value(SessionKey{}).(*Session)
	switch {
	case d.err != nil:
		return o, d.err
	case s == nil:
		return o, errors.New("the context does not come from Placewell; " +
			"use the one given to a module, method or handler, or in a test one from package statetest")
	case !s.declared[d]:
		return o, errors.New("it was declared after the program started, so no deploy could check it; " +
			"call state.NewTable at package level")
	}
	if err := d.key(key).Validate(); err != nil {
		// Unlike a refusal, this is not worth another try.
		return o, fmt.Errorf("the key has %d bytes, and the limit is %d", len(key), kv.MaxName)
	}
	if o.Session = s; s.config.Begun != nil {
		o.Charge = s.config.Begun(ctx, write)
	}
	if write {
		o.author = s.authorOf(ctx)
	}
	if o.Refusal != nil {
		return o, o.Refusal
	}
	return o, s.admit(ctx, write)
}
