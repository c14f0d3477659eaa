package table

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/placewell/placewell/internal/cluster/schema"
	"github.com/placewell/placewell/internal/store/kv"
)

// sweepWidth bounds a sweep's writes under way, and so its share of the store.
const sweepWidth = 16

// ErrBadRecord marks a sweep that met a record which the program cannot rewrite. Another try will fail alike.
var ErrBadRecord = errors.New("the record cannot be converted")

// Sweep brings each record of the named table to the schema that this version writes, and takes
// the erased fields out of it. It can be repeated, and does nothing twice. A record that cannot be
// rewritten fails the sweep, but does not hold up the others.
func (s *Session) Sweep(ctx context.Context, name string) error {
	i := slices.IndexFunc(s.config.Tables, func(t Any) bool { return t.declaration().schema.Name == name })
	if i < 0 {
		return fmt.Errorf("sweeping table %q: this program does not declare it", name)
	}
	d := s.config.Tables[i].declaration()
	var group errgroup.Group
	var failed atomic.Int64
	group.SetLimit(sweepWidth)
	rewrite := func(old []byte) ([]byte, error) {
		next, err := guard(func(old []byte) ([]byte, error) { return d.rewrite(old, s.use(d)) }, old)
		if err != nil {
			return nil, fmt.Errorf("%w: %w", ErrBadRecord, err)
		}
		return next, nil
	}
	scanErr := s.config.Store.Scan(ctx, name, func(key string, record kv.Record) error {
		if next, err := rewrite(record.Value); err == nil && bytes.Equal(next, record.Value) {
			return nil
		}
		record.Value = slices.Clone(record.Value)
		s.learn(d.key(key), record)
		group.Go(func() error {
			err := s.submit(d.key(key), &update{ctx: ctx, edit: rewrite})
			if err != nil {
				failed.Add(1)
			}
			return d.fail(ctx, key, err)
		})
		return s.admit(ctx, true)
	})
	if err := group.Wait(); err != nil {
		return fmt.Errorf("sweeping: %d records were not rewritten, the first in %w", failed.Load(), err)
	}
	if scanErr != nil {
		return fmt.Errorf("sweeping table %q: %w", name, scanErr)
	}
	return nil
}

// rewrite is the edit of a sweep. It returns old itself if that needs none.
func (d *Declaration) rewrite(old []byte, use schema.Use) ([]byte, error) {
	s, err := d.open(old, use, false)
	if err != nil || old == nil {
		return old, err
	}
	if !s.stripped && (d.isAhead(s, use) || s.place == use.Form && use.Hashed) {
		return old, nil
	}
	data, err := d.forms[s.place].encode(s.value)
	if err != nil {
		return nil, err
	}
	return d.write(data, s.place, s, use, false)
}
