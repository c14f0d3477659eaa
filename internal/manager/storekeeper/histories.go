package storekeeper

import (
	"context"
	"errors"
	"maps"
	"reflect"
	"time"

	"github.com/placewell/placewell/internal/cluster/schema"
	"github.com/placewell/placewell/internal/manager/records"
	"github.com/placewell/placewell/internal/manager/rollout"
	"github.com/placewell/placewell/internal/store/kv"
)

// Each seal has a copy of the tables' histories, which follows the log within a look at the shards.
// After a restore the copies are read first, and no build starts until the log has all that they know.

// maxCopiedSeal leaves room in a seal for what must be sealed before a deploy.
const maxCopiedSeal = kv.MaxValue * 3 / 4

// recalled returns state, with what the seals know if it follows a restore.
func recalled(topology *kv.Topology, state *rollout.State) *rollout.State {
	if !state.Restored {
		return state
	}
	var copies []rollout.Histories
	for _, in := range topology.Shards {
		copies = append(copies, sealOf(in).Histories)
	}
	return state.Recalled(time.Now(), copies...)
}

// historiesOfBackup returns those in a backup's seal. It may have records of a table and no history of
// it, as one of an earlier release does. Nobody has consented to their expiry, so they count as kept for ever.
func historiesOfBackup(backup seal, ours rollout.Histories) rollout.Histories {
	histories := rollout.Histories{}
	for table, h := range ours {
		if _, held := backup.Holds[table]; h.KeepFor > 0 && (held || !backup.Known) {
			histories[table] = schema.History{}
		}
	}
	maps.Copy(histories, backup.Histories)
	return histories
}

// CompleteSeal serves admin.OpCompleteSeal. The log of restored managers may know less than the seal, and is then left out.
func (k *Keeper) CompleteSeal(_ context.Context, encoded []byte) ([]byte, error) {
	state := k.leader.Rollouts()
	next := sealOf(kv.Inspection{Seal: encoded})
	next.Histories = state.Data.Histories
	complete, err := records.Encode(next)
	if state.Restored || state.Serving.Version == 0 || len(complete) > kv.MaxValue {
		return encoded, nil
	}
	return complete, err
}

// syncHistories brings the log up to the seals after a restore, and then the seals up to the log.
func (k *Keeper) syncHistories(ctx context.Context) error {
	state, topology := k.leader.Rollouts(), k.latest()
	switch {
	case topology == nil:
		return nil
	case recalled(topology, state) != state:
		k.leader.Deciding.Lock()
		defer k.leader.Deciding.Unlock()
		return k.leader.Advance(recalled(topology, k.leader.Rollouts()))
	case topology.Floor() > state.Serving.Version:
		return nil // The managers are about to be treated as restored.
	}
	return k.copyHistories(ctx, topology, state.Data.Histories)
}

func (k *Keeper) copyHistories(ctx context.Context, topology *kv.Topology, histories rollout.Histories) error {
	ctx, cancel := context.WithTimeout(ctx, tellFor)
	defer cancel()
	for i, in := range topology.Shards {
		old := sealOf(in)
		next := old
		next.Histories = histories
		encoded, err := records.Encode(next)
		if err != nil {
			return err
		}
		unchanged := reflect.DeepEqual(old, sealOf(kv.Inspection{Seal: encoded}))
		if unchanged || !old.Known || in.Stopped || len(encoded) > maxCopiedSeal {
			continue
		}
		// A seal that a deploy has changed meanwhile is copied to at the next look.
		if err := k.client.Reseal(ctx, i, in.Seal, encoded); err != nil && !errors.Is(err, kv.ErrSealBroken) {
			return err
		}
		k.work.Ring()
	}
	return nil
}
