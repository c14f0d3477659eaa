package storekeeper

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"github.com/placewell/placewell/internal/agent/table"
	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/cluster/schema"
	"github.com/placewell/placewell/internal/manager/records"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/manage"
	"github.com/placewell/placewell/internal/store/walk"
)

// A field is erased only once the copies that hold it have been deleted, but a restore of the store can bring such a
// copy back. No version declares it, so the managers sweep it. They take out the erased fields, and leave the others.

// deletedCopiesKey lists the tables that `tables delete` has emptied.
const deletedCopiesKey = records.Key[[]string]("copies-deleted")

// ForgetDeletedCopies returns the write for a log that may have lost deploys. One of those may have made such a name a table of the program's.
func ForgetDeletedCopies() records.Write { return deletedCopiesKey.Delete() }

// noteDeletedCopy needs Leader.Deciding.
func (k *Keeper) noteDeletedCopy(name string) error {
	deleted, err := deletedCopiesKey.Get(k.leader.Log())
	if err != nil || slices.Contains(deleted, name) {
		return err
	}
	return k.leader.Commit(deletedCopiesKey.Set(append(deleted, name)))
}

// SweepReturnedCopies sweeps each such table that has records, once in each generation of the store, while this manager leads.
func (k *Keeper) SweepReturnedCopies() {
	sweptIn := map[string]uint64{}
	k.persist("erasing fields from a restored copy", new(sleep.Bell), func(ctx context.Context) error {
		deleted, err := deletedCopiesKey.Get(k.leader.Log())
		topology := k.latest()
		if err != nil || deleted == nil || topology == nil || topology.Map == nil || !allServe(topology) {
			return err
		}
		var generation uint64
		for _, in := range topology.Shards {
			generation = max(generation, in.Settings.Generation)
		}
		for _, name := range deleted {
			state := k.leader.Rollouts()
			if sweptIn[name] == generation || state.Restored || state.Serving.Version == 0 {
				continue
			}
			uses := state.Data.SweepingCopy(name)
			if uses == nil {
				continue
			}
			if err := k.sweepCopy(ctx, name, uses, state.Serving.Version); err != nil {
				sleep.For(ctx, 10*lookEvery) // Each try reads the table from its start.
				return err
			}
			sweptIn[name] = generation
		}
		return nil
	})
}

// sweepCopy writes as the serving version, so a later one that declares the table stops it.
func (k *Keeper) sweepCopy(ctx context.Context, name string, uses []schema.Use, version uint64) error {
	var changed atomic.Bool
	err := walk.All(ctx, k.client, name, func(ctx context.Context, from kv.Listing, _ int) (kv.Listing, bool, error) {
		page, err := k.client.List(ctx, from)
		if err != nil {
			return from, false, err
		}
		return page.Next, false, walk.Each(page.Entries, func(e kv.Entry) (err error) {
			value := e.Value
			for i := 0; i < len(uses) && err == nil; i++ {
				value, err = table.WithoutErased(value, uses[i])
			}
			if err != nil || bytes.Equal(value, e.Value) {
				return err
			}
			changed.Store(true)
			_, _, err = k.client.Swap(ctx, kv.Write{Key: page.Key(e), If: e.Revision, Value: value, Version: version})
			return err
		})
	})
	// The records may have fewer forms now.
	for again := changed.Load(); again; {
		disputing := k.dispute(ctx, name)
		if again = errors.Is(disputing, manage.ErrSealBroken); !again {
			err = errors.Join(err, disputing)
		}
	}
	return err
}
