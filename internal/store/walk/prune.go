package walk

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/placewell/placewell/internal/store/kv"
)

// stepWidth is how many operations one step has under way. All of a shard's walkers leave most of a client's places to requests.
const stepWidth = 48

// Each runs work on all the items, several at a time, and returns the first error.
func Each[T any](items []T, work func(T) error) error {
	group, failed := errgroup.WithContext(context.Background())
	group.SetLimit(stepWidth)
	for i := 0; i < len(items) && failed.Err() == nil; i++ {
		group.Go(func() error { return work(items[i]) })
	}
	return group.Wait()
}

// Prune deletes each index entry of a page whose record is gone, or does not need it.
func Prune(ctx context.Context, store kv.Store, version uint64, page kv.Page, needs func(record []byte, entry kv.Key) bool) error {
	return Each(page.Entries, func(e kv.Entry) error {
		entry := kv.Read{Key: page.Key(e), Mark: e.Revision}
		record, err := store.Get(ctx, entry.Key.Indexed())
		if err != nil || record.Revision != 0 && needs(record.Value, entry.Key) {
			return err
		}
		return kv.Prune(ctx, store, version, entry)
	})
}
