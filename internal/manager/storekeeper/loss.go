package storekeeper

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/manager/records"
	"github.com/placewell/placewell/internal/replica"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/manage"
)

// This file holds the operator's ways on from a store that has lost disks.

// forgottenKey holds the epoch of the last map of a store that was given up.
const forgottenKey = records.Key[uint64]("forgotten-stores")

// disownedKey holds an epoch above those of all stores that were begun before a restore that forgot the
// shards. No node leads the managers back to one of them, but the operator may, with `shard add`.
const disownedKey = records.Key[uint64]("disowned-stores")

// Forget gives up the store. Nodes go on using it until they are told of another.
func (k *Keeper) Forget(_ context.Context, none struct{}) (struct{}, error) {
	k.Editing.Lock()
	defer k.Editing.Unlock()
	// The command that adds a shard asks again until the move ends. It would take the old store
	// back, or found an empty one on its servers.
	if t := k.latest(); k.shards.Load() != nil && k.shards.Load().Moving && (t == nil || t.Silence() == "" && t.Fault() == "") {
		return none, errors.New(k.shards.Load().Change() + "; wait for that, or stop its servers")
	}
	if err := k.leader.Commit(forgetting(k.shards.Load())...); err != nil {
		return none, err
	}
	k.shards.Store(nil)
	k.work.Ring()
	return none, nil
}

// Disown returns the writes that give up every store that a cluster of the given age can have had.
func Disown(log replica.Getter, shards *kv.Map, age time.Duration) ([]records.Write, error) {
	last, err := forgottenKey.Get(log)
	if shards != nil {
		last = shards.Epoch
	}
	var latest kv.Map
	latest.Stamp(last, age, true)
	return append(forgetting(shards), disownedKey.Set(latest.Epoch)), err
}

func forgetting(shards *kv.Map) []records.Write {
	if shards == nil {
		return nil
	}
	return []records.Write{MapKey.Delete(), restoreKey.Delete(), forgottenKey.Set(shards.Epoch)}
}

// Reset has each damaged shard serve again in a new generation, without the records that it has lost.
// It looks again after each, since mending a giver can show that a taker lacks slots.
func (k *Keeper) Reset(ctx context.Context, _ struct{}) (names []string, _ error) {
	k.Editing.Lock()
	defer k.Editing.Unlock()
	defer k.work.Ring()
	var generation kv.Generation
	for mended := map[int]bool{}; ; {
		topology, err := k.discoverAll(ctx)
		if err != nil {
			return names, err
		}
		left := slices.DeleteFunc(topology.Map.Present(), func(i int) bool {
			return mended[i] || !topology.Shards[i].Held && !slices.Contains(topology.Damaged(), i)
		})
		if len(left) == 0 && generation.Number != 0 {
			return names, k.claimLostSlots(ctx, topology, generation)
		}
		if len(left) == 0 {
			return names, nil
		}
		i := left[0]
		mended[i] = true
		if generation.Number == 0 {
			if generation, err = k.beginGeneration(ctx, topology, admin.Generation{Cause: admin.Reset}); err != nil {
				return nil, err
			}
		}
		if err := k.resetShard(ctx, topology, i, generation); err != nil {
			return nil, err
		}
		names = append(names, topology.Name(i))
	}
}

// claimLostSlots gives each taker the slots that a lost giver owed it. While other givers are at work, it does not show as damaged.
func (k *Keeper) claimLostSlots(ctx context.Context, topology *manage.Topology, generation kv.Generation) (err error) {
	for i, in := range topology.Shards {
		if in.Lacking && err == nil {
			err = k.resetShard(ctx, topology, i, generation)
		}
	}
	return err
}

func (k *Keeper) resetShard(ctx context.Context, topology *manage.Topology, shard int, generation kv.Generation) error {
	if in := topology.Shards[shard]; in.Empty || in.Held && in.Restore.HasPartOfFile() {
		if err := k.client.Hold(ctx, shard); err != nil {
			return err
		}
		if err := k.client.Begin(ctx, generation, []int{shard}, func(int) bool { return true }); err != nil {
			return err
		}
	}
	var kept []kv.Span
	for _, giver := range topology.Givers(shard) {
		kept = append(kept, giver.Keeps...)
	}
	return k.client.Claim(ctx, shard, kept...)
}
