package restore

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/manage"
	"github.com/placewell/placewell/internal/store/shard"
)

// tableWriters is how many writes are under way for each shard of the backup, so that requests are not crowded out.
const tableWriters = 64

// A Permit returns the version as which records may now be copied into a table, or why they may not.
type Permit func(ctx context.Context, table string) (version uint64, _ error)

// RestoreTable is CopyTable for a store that may go back meanwhile. It fails in any generation but the one in which it began.
func (p *Past) RestoreTable(ctx context.Context, table string, into *manage.Client, as string, permit Permit) error {
	sameGeneration, err := into.KeepToGeneration(ctx)
	if err != nil {
		return err
	}
	_, err = p.CopyTable(ctx, table, into, as, func(ctx context.Context, table string) (uint64, error) {
		version, err := permit(ctx, table)
		// A later generation refuses this version, so one check covers every write that is made as it.
		return version, cmp.Or(sameGeneration(ctx), err)
	})
	if err != nil {
		return err
	}
	return sameGeneration(ctx)
}

// CopyTable writes a table's records into another table of a store, and returns how many there are.
// That table may have only records that this call would write, so after an error it may be run again.
func (p *Past) CopyTable(ctx context.Context, table string, into kv.Store, as string, permit Permit) (int64, error) {
	if err := p.checkSubset(ctx, table, into, as); err != nil {
		return 0, err
	}
	w := &tableWriter{into: into, table: as, permit: permit}
	if err := w.renew(ctx, 0); err != nil {
		return 0, err
	}
	var count atomic.Int64
	err := p.each(ctx, func(ctx context.Context, _ int, c *shardCopy) error {
		writing, ctx := errgroup.WithContext(ctx)
		writing.SetLimit(tableWriters)
		err := p.recordsOf(ctx, c, table, func(e kv.Entry) {
			count.Add(1)
			writing.Go(func() error { return w.insert(ctx, e.Name, e.Value) })
		})
		return cmp.Or(writing.Wait(), err)
	})
	return count.Load(), err
}

// EachRecord visits the values of a table's records, several at once, and returns how many there are.
func (p *Past) EachRecord(ctx context.Context, table string, visit func(value []byte)) (int64, error) {
	var count atomic.Int64
	err := p.each(ctx, func(ctx context.Context, _ int, c *shardCopy) error {
		return p.recordsOf(ctx, c, table, func(e kv.Entry) {
			count.Add(1)
			visit(e.Value)
		})
	})
	return count.Load(), err
}

// recordsOf visits one shard's records of a table, as they are once every transaction has ended.
func (p *Past) recordsOf(ctx context.Context, c *shardCopy, table string, visit func(kv.Entry)) error {
	return shard.CopySpans(c, []string{table}, c.holds, func(page *kv.Page, v *shard.View) (err error) {
		for _, e := range page.Entries {
			if slices.Contains(v.Locked, page.Key(e)) {
				if e.Record, err = v.Outcome(page.Key(e), p.viewOf); err != nil {
					return err
				}
			}
			if e.Revision == 0 {
				continue
			}
			if e.Value, err = p.edited(e.Value); err != nil {
				return fmt.Errorf("key %.80q: %w", e.Name, err)
			}
			visit(e)
		}
		return ctx.Err()
	})
}

func (p *Past) edited(value []byte) ([]byte, error) {
	if p.Edit == nil {
		return value, nil
	}
	return p.Edit(value)
}

// checkSubset fails if the table as has a record that table had not, since the two would be mixed.
func (p *Past) checkSubset(ctx context.Context, table string, into kv.Store, as string) error {
	return into.Scan(ctx, as, func(name string, there kv.Record) error {
		key := kv.Key{Space: table, Name: name}
		was, err := p.viewOf(key.Slot()).Outcome(key, p.viewOf)
		if err == nil && was.Revision != 0 {
			was.Value, err = p.edited(was.Value)
		}
		if err == nil && (was.Revision == 0 || !bytes.Equal(was.Value, there.Value)) {
			return taken(kv.Key{Space: as, Name: name})
		}
		return err
	})
}

// viewOf returns a view of the copy that holds a slot. Fetch has made sure that there is one.
func (p *Past) viewOf(slot int) (v *shard.View) {
	for _, c := range p.copies {
		if slices.ContainsFunc(c.holds, func(s kv.Span) bool { return s.Has(slot) }) {
			v = c.view()
		}
	}
	return v
}

type tableWriter struct {
	into   kv.Store
	table  string
	permit Permit
	// version is that of the latest permit, and changes under renewing.
	version  atomic.Uint64
	renewing sync.Mutex
}

func (w *tableWriter) insert(ctx context.Context, name string, value []byte) error {
	key := kv.Key{Space: w.table, Name: name}
	for {
		version := w.version.Load()
		there, won, err := w.into.Swap(ctx, kv.Write{Key: key, Value: value, Version: version})
		if err == nil && !won && !bytes.Equal(there.Value, value) {
			return taken(key)
		}
		if !errors.Is(err, kv.ErrFenced) {
			return err
		}
		if err := w.renew(ctx, version); err != nil {
			return fmt.Errorf("the copy is incomplete: %w", err)
		}
	}
}

// renew gets a permit for a version above stale, unless another write has.
func (w *tableWriter) renew(ctx context.Context, stale uint64) error {
	w.renewing.Lock()
	defer w.renewing.Unlock()
	if w.version.Load() > stale {
		return nil
	}
	version, err := w.permit(ctx, w.table)
	if err != nil || version <= stale {
		return cmp.Or(err, kv.ErrFenced)
	}
	w.version.Store(version)
	return nil
}

func taken(key kv.Key) error {
	return fmt.Errorf("table %s already has another record under the key %.80q; choose a name that no table has", key.Space, key.Name)
}
