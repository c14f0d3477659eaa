package storekeeper

import (
	"context"
	"fmt"
	"time"

	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/manager/records"
	"github.com/placewell/placewell/internal/manager/rollout"
	"github.com/placewell/placewell/internal/store/kv"
)

// restoringKey has the store whose shards a restore has begun to stop and empty. Emptied
// shards cannot say why they are empty, so the managers keep this until the next generation.
const restoringKey = records.Key[*uint64]("restoring")

const restoringFault = "a restore from a continuous backup has not ended; if `placewell restore store` has stopped, run it again with --replace"

// AnnounceRestore serves admin.OpAnnounceRestore.
func (k *Keeper) AnnounceRestore(_ context.Context, none struct{}) (struct{}, error) {
	shards := k.shards.Load()
	if shards == nil {
		return none, nil
	}
	k.Editing.Lock()
	defer k.Editing.Unlock()
	k.restoreSeen = time.Now()
	return none, k.leader.Commit(restoringKey.Set(new(shards.Store())))
}

// abandonedAfter is how long every shard may serve before a restore that has been announced counts as given up.
const abandonedAfter = 30 * time.Second

// forgetAbandonedRestore keeps a later fault from being blamed on a restore that stopped no shard.
func (k *Keeper) forgetAbandonedRestore(topology *kv.Topology) error {
	if !k.restoring() || !allServe(topology) {
		return nil
	}
	k.Editing.Lock()
	defer k.Editing.Unlock()
	if time.Since(k.restoreSeen) < abandonedAfter {
		return nil
	}
	return k.leader.Commit(restoringKey.Delete())
}

// allServe reports false from the first shard that a restore stops until the next generation.
func allServe(topology *kv.Topology) bool { return topology.Fault() == "" && topology.Silence() == "" }

func (k *Keeper) restoring() bool {
	store, _ := restoringKey.Get(k.leader.Log()) // It only chooses the advice.
	shards := k.shards.Load()
	return store != nil && shards != nil && *store == shards.Store()
}

// Health describes the store as it was last seen.
func (k *Keeper) Health() admin.StoreHealth { return k.health(k.latest()) }

// Check serves admin.OpCheckStore.
func (k *Keeper) Check(ctx context.Context, _ struct{}) (admin.StoreHealth, error) {
	topology, err := k.Discover(ctx)
	return k.health(topology), err
}

// Replicas asks every store server for its state.
func (k *Keeper) Replicas(ctx context.Context) [][]admin.Replica {
	return admin.ShardHealth(ctx, k.leader.Dialer, k.client, k.Map())
}

// health describes the store by a topology, which may be nil.
func (k *Keeper) health(topology *kv.Topology) (h admin.StoreHealth) {
	if asking := k.unwitnessed(); topology == nil || asking {
		return admin.StoreHealth{Reading: k.shards.Load() != nil, Asking: asking, Backup: k.backupHealth(k.topology.Load())}
	}
	state := k.leader.Rollouts()
	h.Fault, h.Silence, h.Reading = topology.Fault(), topology.Silence(), inDispute(topology, state) || recalled(topology, state) != state
	h.Stopped, h.Backup = topology.Stopped(), k.backupHealth(topology)
	if k.restoring() && !allServe(topology) {
		h.Fault, h.Restoring = restoringFault, true
	}
	err := state.Data.CheckReads(state.Serving.Build.Tables)
	if err == nil && state.Restored {
		_, err = state.Check(rollout.Request{Build: state.Serving.Build, AllowBreaking: true})
	}
	if err != nil && !h.Reading && state.Active().Phase != rollout.Starting {
		h.Unreadable = fmt.Sprintf("the managers' latest build does not match the store: %v, or the build that wrote those records", err)
	}
	return h
}
