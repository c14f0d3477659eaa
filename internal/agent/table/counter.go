package table

import (
	"context"
	"errors"
	"fmt"

	"github.com/placewell/placewell/internal/agent/txn"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/store/kv"
)

// A Counter is a set of quantities that never go below zero. They have no schema, so no deploy need know of them.
type Counter struct {
	name, space string
	err         error
}

// DeclareCounter returns a counter. A mistake in it is reported by Declared and by each operation.
func DeclareCounter(name string) *Counter {
	c := &Counter{name: name, space: kv.CounterPrefix + name}
	if !validName.MatchString(name) {
		c.err = errBadName
		registry.Lock()
		defer registry.Unlock()
		registry.badCounters = errors.Join(registry.badCounters, fmt.Errorf("counter %q: %w", name, errBadName))
	}
	return c
}

// Take subtracts an amount, or returns a *kv.Shortage. Without wait, it returns at once if it is in a transaction.
func (c *Counter) Take(ctx context.Context, key string, amount int64, wait bool) error {
	noted := beginUndo(ctx, c.key(key))
	err := c.take(ctx, key, amount, wait)
	if err == nil {
		noted.Added(-amount)
	} else if errors.Is(err, kv.ErrNotEnough) {
		noted.Void()
	}
	switch {
	case !wait:
		return txn.FailUnawaited(ctx, err)
	case errors.Is(err, kv.ErrNotEnough):
		return txn.NoteError(ctx, err)
	default:
		return txn.FailWrite(ctx, err)
	}
}

func (c *Counter) take(ctx context.Context, key string, amount int64, wait bool) error {
	s, err := c.enter(ctx, key, amount, true)
	defer s.end()
	take := func(op *txn.Op) error {
		taken, err := op.Take(amount)
		return c.key(key).TakeError(amount, taken, err)
	}
	switch {
	case err != nil:
		return c.describe(key, err)
	case s.txn == nil:
		taken, _, err := kv.Txn{}.Take(ctx, s.config.Store, s.writer(), c.key(key), amount)
		return outcome.Note(ctx, c.key(key).TakeError(amount, taken, err))
	case wait:
		return s.txn.Do(ctx, s.writer(), c.key(key), take)
	}
	return s.txn.Write(ctx, s.writer(), c.rider(kv.StepTake, key, amount))
}

// Give adds an amount. It returns at once if it is in a transaction.
func (c *Counter) Give(ctx context.Context, key string, amount int64) error {
	s, err := c.enter(ctx, key, amount, true)
	defer s.end()
	noted := beginUndo(ctx, c.key(key))
	switch {
	case err != nil:
	case s.txn == nil:
		err = kv.Txn{}.Give(ctx, s.config.Store, s.writer(), c.key(key), amount)
	default:
		err = s.txn.Write(ctx, s.writer(), c.rider(kv.StepGive, key, amount))
	}
	if err == nil {
		noted.Added(amount)
	}
	return txn.FailUnawaited(ctx, outcome.Note(ctx, c.describe(key, err)))
}

// Bounds returns the least and the most that a quantity can be once the open transactions have ended.
func (c *Counter) Bounds(ctx context.Context, key string) (least, most int64, _ error) {
	s, err := c.enter(ctx, key, 0, false)
	defer s.end()
	switch {
	case err != nil:
	case s.txn == nil:
		least, most, err = kv.Txn{}.Count(ctx, s.config.Store, c.key(key))
	default:
		err = s.txn.Do(ctx, s.writer(), c.key(key), func(op *txn.Op) error {
			least, most, err = op.Count()
			return err
		})
	}
	return least, most, txn.NoteError(ctx, c.describe(key, err))
}

// Delete sets a quantity to 0, and frees its place in the store.
func (c *Counter) Delete(ctx context.Context, key string) error {
	s, err := c.enter(ctx, key, 0, true)
	defer s.end()
	switch {
	case err != nil:
	case s.txn != nil:
		err = errors.New("a transaction cannot delete a key, since others may give to it meanwhile; use Take, or state.Outside")
	default:
		undoOf(ctx).Lose()
		err = kv.DeleteCounter(ctx, s.config.Store, s.writer(), c.key(key))
	}
	return txn.NoteError(ctx, outcome.Note(ctx, c.describe(key, err)))
}

// Scan is that of a table, for the keys whose quantity may be above 0.
func (c *Counter) Scan(ctx context.Context, cursor string, limit int, add func(key string, least, most int64)) (next string, err error) {
	s, err := c.enter(ctx, "", 0, false)
	defer s.end()
	if err == nil {
		next, err = s.scan(ctx, c.space, cursor, limit, func(key string, record kv.Record) (bool, error) {
			least, most := kv.Bounds(record)
			if most > 0 {
				add(key, least, most)
			}
			return most > 0, nil
		})
	}
	if err != nil {
		return "", txn.NoteError(ctx, fmt.Errorf("scanning counter %q: %w", c.name, err))
	}
	return next, nil
}

func (c *Counter) enter(ctx context.Context, key string, amount int64, write bool) (operation, error) {
	switch {
	case c.err != nil:
		return operation{}, c.err
	case amount < 0 || amount > kv.MaxQuantity:
		return operation{}, fmt.Errorf("the amount is %d, and must be from 0 to 2^60", amount)
	case len(key) > kv.MaxName:
		return operation{}, longKey(key)
	}
	o, err := enterSession(ctx, write)
	if err == nil && key != "" {
		o.yield(ctx, c.key(key))
	}
	return o, err
}

func (c *Counter) key(name string) kv.Key { return kv.Key{Space: c.space, Name: name} }

func (c *Counter) rider(kind kv.StepKind, key string, amount int64) kv.Rider {
	return kv.Rider{Kind: kind, Number: uint64(amount), Write: kv.Write{Key: c.key(key)}}
}

func (c *Counter) describe(key string, err error) error { return c.key(key).CounterError(err) }
