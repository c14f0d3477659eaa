package statedb

import "context"

// Rewrite merges all the tables, which drops the values that have been overwritten or deleted.
func (db *DB) Rewrite(ctx context.Context) error {
	if err := db.Flush(ctx); err != nil {
		return err
	}
	return db.Pinned(func() error { return db.Compact(ctx, everyKey.Start, everyKey.End, false) })
}
