package statedb

import (
	"bytes"
	"context"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// Reclaim rewrites the tables that may hold deleted rows, for as long as needed returns true. It takes one
// table at a time, since a compaction frees its input only once it has written all of its output.
func (db *DB) Reclaim(ctx context.Context, needed func() bool) error {
	release, err := db.Pin()
	if err != nil {
		return err
	}
	defer release()
	if err := db.Flush(ctx); err != nil {
		return err
	}
	levels, err := db.SSTables(pebble.WithProperties())
	if err != nil {
		return err
	}
	tables := slices.Concat(levels...)
	deleting := slices.DeleteFunc(slices.Clone(tables), func(t pebble.SSTableInfo) bool { return t.Properties.NumDeletions == 0 })
	// The deepest tables come first, as they are the narrowest.
	for _, table := range slices.Backward(tables) {
		first, last := table.Smallest.UserKey, table.Largest.UserKey
		overlaps := func(t pebble.SSTableInfo) bool {
			return bytes.Compare(t.Smallest.UserKey, last) <= 0 && bytes.Compare(first, t.Largest.UserKey) <= 0
		}
		if table.Properties.NumEntries == table.Properties.NumDeletions || !slices.ContainsFunc(deleting, overlaps) {
			continue
		}
		if !needed() {
			return nil
		}
		if err := db.Compact(ctx, first, append(slices.Clip(last), 0), true); err != nil {
			return err
		}
	}
	return nil
}
