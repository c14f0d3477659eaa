package restore

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/shard"
)

// tableWriters is how many writes are under way for each shard of the backup, so that requests are not crowded out.
const tableWriters = 64

// CopyTable writes a table's records into another table of a store, and returns how many there are.
// That table may have only records that this call would write, so after an error it may be run again.
func (p *Past) CopyTable(ctx context.Context, table string, into kv.Store, as string) (int64, error) {
	if err := p.checkSubset(ctx, table, into, as); err != nil {
		return 0, err
	}
	var count atomic.Int64
	err := p.each(ctx, func(ctx context.Context, _ int, c *shardCopy) error {
		writing, ctx := errgroup.WithContext(ctx)
		writing.SetLimit(tableWriters)
		err := shard.CopySpans(c, []string{table}, c.holds, func(page *kv.Page, v *shard.View) (err error) {
			for _, e := range page.Entries {
				if slices.Contains(v.Locked, page.Key(e)) {
					if e.Record, err = v.Outcome(page.Key(e), p.viewOf); err != nil {
						return err
					}
				}
				if e.Revision != 0 {
					count.Add(1)
					writing.Go(func() error { return insert(ctx, into, kv.Key{Space: as, Name: e.Name}, e.Value) })
				}
			}
			return ctx.Err()
		})
		return cmp.Or(writing.Wait(), err)
	})
	return count.Load(), err
}

// checkSubset fails if the table as has a record that table had not, since the two would be mixed.
func (p *Past) checkSubset(ctx context.Context, table string, into kv.Store, as string) error {
	return into.Scan(ctx, as, func(name string, there kv.Record) error {
		key := kv.Key{Space: table, Name: name}
		was, err := p.viewOf(key.Slot()).Outcome(key, p.viewOf)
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

func insert(ctx context.Context, into kv.Store, key kv.Key, value []byte) error {
	there, won, err := into.Swap(ctx, kv.Write{Key: key, Value: value})
	if err == nil && !won && !bytes.Equal(there.Value, value) {
		return taken(key)
	}
	return err
}

func taken(key kv.Key) error {
	return fmt.Errorf("table %s already has another record under the key %.80q; choose a name that no table has", key.Space, key.Name)
}
