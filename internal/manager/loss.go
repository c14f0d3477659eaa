package manager

import (
	"context"
	"errors"
	"slices"

	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/manager/records"
	"github.com/placewell/placewell/internal/store/kv"
)

// This file holds the operator's ways on from a store that has lost disks.

// forgottenKey holds the epoch of the last map of a store that was given up.
const forgottenKey = records.Key[uint64]("forgotten-stores")

// disownedKey holds an epoch above those of all stores that were begun before a restore that forgot the
// shards. No node leads the managers back to one of them, but the operator may, with `shard add`.
const disownedKey = records.Key[uint64]("disowned-stores")

// forget gives up the store. Nodes go on using it until they are told of another.
func (s *stores) forget() error {
	s.editing.Lock()
	defer s.editing.Unlock()
	// The command that adds a shard asks again until the move ends. It would take the old store
	// back, or found an empty one on its servers.
	if t := s.latest(); s.shards.Load() != nil && s.shards.Load().Moving && (t == nil || t.Silence() == "" && t.Fault() == "") {
		return errors.New(s.shards.Load().Change() + "; wait for that, or stop its servers")
	}
	if err := s.leaderState.commit(forgetting(s.shards.Load())...); err != nil {
		return err
	}
	s.shards.Store(nil)
	s.work.Ring()
	return nil
}

func forgetting(shards *kv.Map) []records.Write {
	if shards == nil {
		return nil
	}
	return []records.Write{storesKey.Delete(), forgottenKey.Set(shards.Epoch)}
}

// reset has each damaged shard serve again in a new generation, without the records that it has lost.
// It looks again after each, since mending a giver can show that a taker lacks slots.
func (s *stores) reset(ctx context.Context) (names []string, _ error) {
	s.editing.Lock()
	defer s.editing.Unlock()
	defer s.work.Ring()
	var generation kv.Generation
	for mended := map[int]bool{}; ; {
		topology, err := s.discoverAll(ctx)
		if err != nil {
			return names, err
		}
		left := slices.DeleteFunc(topology.Map.Present(), func(i int) bool {
			return mended[i] || !topology.Shards[i].Held && !slices.Contains(topology.Damaged(), i)
		})
		if len(left) == 0 && generation.Number != 0 {
			return names, s.claimLostSlots(ctx, topology, generation)
		}
		if len(left) == 0 {
			return names, nil
		}
		i := left[0]
		mended[i] = true
		if generation.Number == 0 {
			if generation, err = s.beginGeneration(ctx, topology, admin.Generation{Cause: admin.Reset}); err != nil {
				return nil, err
			}
		}
		if err := s.resetShard(ctx, topology, i, generation); err != nil {
			return nil, err
		}
		names = append(names, topology.Name(i))
	}
}

// claimLostSlots gives each taker the slots that a lost giver owed it. While other givers are at work, it does not show as damaged.
func (s *stores) claimLostSlots(ctx context.Context, topology *kv.Topology, generation kv.Generation) (err error) {
	for i, in := range topology.Shards {
		if in.Lacking && err == nil {
			err = s.resetShard(ctx, topology, i, generation)
		}
	}
	return err
}

func (s *stores) resetShard(ctx context.Context, topology *kv.Topology, shard int, generation kv.Generation) error {
	if topology.Shards[shard].Empty {
		if err := s.client.Hold(ctx, shard); err != nil {
			return err
		}
		if err := s.client.Begin(ctx, generation, []int{shard}, func(int) bool { return true }); err != nil {
			return err
		}
	}
	var kept []kv.Span
	for _, giver := range topology.Givers(shard) {
		kept = append(kept, giver.Keeps...)
	}
	return s.client.Claim(ctx, shard, kept...)
}
