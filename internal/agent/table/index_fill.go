package table

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"github.com/placewell/placewell/internal/cluster/schema"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/walk"
)

// A reindexing is the sweep that fills a table's indexes, and then deletes the entries that no record needs.
// Every version that can still write keeps those indexes. So it is enough to write each record's entries as the
// scan found it, with no lock: whoever changes the record later writes the new ones.
type reindexing struct {
	*sweep
	// use and version stay as they were when it was ordered, even if a rollback adopts the process.
	use     schema.Use
	version uint64
}

func (w reindexing) run(ctx context.Context) error {
	s, d := w.session, w.table
	fill := walk.Task{Name: "fill", Space: d.schema.Name, Version: w.version}
	for _, x := range d.indexes {
		epoch := w.use.Indexes[x.name]
		if err := s.checkState(ctx, x, epoch); errors.Is(err, ErrIndexIncomplete) {
			fill.Round += epoch.Stamp
		} else if err != nil {
			return err
		}
	}
	if fill.Round != 0 {
		if err := walk.Resume(ctx, s.config.Store, fill, w.fill); err != nil || w.first != nil {
			return err
		}
	}
	for _, x := range d.indexes {
		if err := s.setState(ctx, w.version, d, x.in(w.use.Indexes[x.name]), epochComplete); err != nil {
			return err
		}
	}
	prune := walk.Task{Name: "prune", Space: kv.IndexSpace(d.schema.Name), Round: w.version, Version: w.version}
	return walk.Resume(ctx, s.config.Store, prune, w.prune)
}

// fill is a walk.Step. It writes an entry that exists too, so that nobody prunes it by an older look at the record.
func (w reindexing) fill(ctx context.Context, from kv.Listing, end int) (next kv.Listing, unfinished bool, _ error) {
	page, err := w.list(ctx, from, end)
	if err != nil {
		return next, false, err
	}
	var writes []kv.Write
	for _, e := range page.Entries {
		if w.bytesOnly && !w.table.indexesPlainly(e.Value, w.use) {
			return next, false, ErrNeedsModule
		}
		entries, err := w.table.entries(e.Name, e.Value, w.use)
		if err != nil {
			w.noteBad(e.Name, err)
			unfinished = true
		}
		for _, entry := range entries {
			writes = append(writes, kv.Write{Key: entry, Always: true, Version: w.version})
		}
	}
	return page.Next, unfinished, w.session.swapAll(ctx, writes)
}

// prune is a walk.Step.
func (w reindexing) prune(ctx context.Context, from kv.Listing, end int) (next kv.Listing, unfinished bool, _ error) {
	page, err := w.list(ctx, from, end)
	if err != nil {
		return next, false, err
	}
	var passedOver atomic.Bool
	err = walk.Prune(ctx, w.session.config.Store, w.version, page, func(record []byte, entry kv.Key) bool {
		if w.bytesOnly && !w.table.indexesPlainly(record, w.use) {
			passedOver.Store(true)
			return true
		}
		needed, err := w.table.entries(entry.Indexed().Name, record, w.use)
		return err != nil || slices.Contains(needed, entry)
	})
	if err == nil && passedOver.Load() {
		err = ErrNeedsModule
	}
	return page.Next, false, err
}
