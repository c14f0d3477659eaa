package storekeeper

import (
	"context"
	"errors"
	"maps"
	"reflect"
	"slices"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/cluster/schema"
	"github.com/placewell/placewell/internal/manager/records"
	"github.com/placewell/placewell/internal/manager/rollout"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/manage"
)

// Each seal has a copy of the tables' histories, which follows the log within a look at the shards. No version is cut to
// until the shards that serve have its new fields and longer expiries, so managers that lose the cut still learn those.
// After a restore the copies are read first, and no build starts until the log has all that they know.

// maxCopiedSeal leaves room in a seal for what must be sealed before a deploy.
const maxCopiedSeal = kv.MaxValue * 3 / 4

// recalled returns state, with what the seals know if it follows a restore.
func recalled(topology *manage.Topology, state *rollout.State) *rollout.State {
	if !state.Restored {
		return state
	}
	// Restored managers promise nothing to the seals, so a longer expiry is logged before its cut.
	if lacksNextExpiries(state.Data.Histories, state) {
		state = withNextExpiries(state)
	}
	var copies []rollout.Histories
	for _, in := range topology.Shards {
		copies = append(copies, sealOf(in).Histories)
	}
	return state.Recalled(time.Now(), copies...)
}

// restartForOtherStore comes before the managers take over a store that has records. Other builds may have used
// it, so its seals must be read, as after a restore, before any version writes to it or any record expires.
func (k *Keeper) restartForOtherStore() error {
	k.leader.Deciding.Lock()
	defer k.leader.Deciding.Unlock()
	state := k.leader.Rollouts()
	if state.Last == 0 {
		return nil // Any version that the store knows of makes these managers restored ones.
	}
	return k.leader.Advance(state.Restart(0, "the managers took over a store", time.Now()))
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
	case latestSealed(topology) > k.leader.Rollouts().Last:
		// The floor does not show a deploy whose predecessor is still draining.
		err := k.leader.Commit(records.Restored.Set(&records.Restore{Above: latestSealed(topology)}))
		if err == nil {
			k.leader.End(errors.New("the store has seen a later deploy than the managers"))
		}
		return err
	}
	if err := k.readLateSeals(topology); err != nil {
		return err
	}
	return k.copyHistories(ctx, topology, k.leader.Rollouts())
}

// latestSealed returns the latest version that the seals know of. A seal from an earlier generation may be another cluster's.
func latestSealed(topology *manage.Topology) (version uint64) {
	for _, in := range topology.Shards {
		if at := sealOf(in).CopiedAt; at.Generation == in.Settings.Generation && !in.Held {
			version = max(version, at.Version)
		}
	}
	return version
}

// withHistories returns the seal that a shard must be given, or nil if it has the histories or cannot take them.
func withHistories(in kv.Inspection, state *rollout.State) []byte {
	old := sealOf(in)
	next := old
	next.Histories = state.Data.Histories
	// Restored managers would take their own promise for news from the store.
	if !state.Restored {
		next.Histories = withNextExpiries(state).Data.PromisedHistories()
	}
	unchanged := reflect.DeepEqual(old, sealOf(kv.Inspection{Seal: must.Get(records.Encode(next))}))
	next.CopiedAt = copyDate{state.Last, in.Settings.Generation}
	encoded := must.Get(records.Encode(next))
	if unchanged || !old.Known || !in.Serves() || len(encoded) > maxCopiedSeal {
		return nil
	}
	return encoded
}

// awaitsHistories reports whether a shard that serves has yet to note what the next cut promises. A rollback waits only as in awaitsExpiries.
func awaitsHistories(topology *manage.Topology, state *rollout.State) bool {
	green := state.Active()
	if green.Phase != rollout.Starting || green.HasServed() || reflect.DeepEqual(state.Data.PromisedHistories(), state.Data.Histories) {
		return false
	}
	return slices.ContainsFunc(topology.Shards, func(in kv.Inspection) bool { return withHistories(in, state) != nil })
}

func (k *Keeper) copyHistories(ctx context.Context, topology *manage.Topology, state *rollout.State) error {
	ctx, cancel := context.WithTimeout(ctx, tellFor)
	defer cancel()
	for i, in := range topology.Shards {
		next := withHistories(in, state)
		if next == nil {
			continue
		}
		// A seal that a deploy has changed meanwhile is copied to at the next look.
		if err := k.client.Reseal(ctx, i, in.Seal, next); err != nil && !errors.Is(err, manage.ErrSealBroken) {
			return err
		}
		k.work.Ring()
	}
	return nil
}
