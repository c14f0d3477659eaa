package storekeeper

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/placewell/placewell/internal/cluster/schema"
	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/manager/rollout"
	"github.com/placewell/placewell/internal/store/manage"
)

// Health describes the store as it was last seen.
func (k *Keeper) Health() admin.StoreHealth { return k.health(k.latest()) }

// Check serves admin.OpCheckStore.
func (k *Keeper) Check(ctx context.Context, _ struct{}) (admin.StoreHealth, error) {
	topology, err := k.Discover(ctx)
	h := k.health(topology)
	if err == nil {
		h.History, err = backupHistoryKey.Get(k.leader.Log())
	}
	return h, err
}

// Replicas asks every store server for its state.
func (k *Keeper) Replicas(ctx context.Context) [][]admin.Replica {
	return admin.ShardHealth(ctx, k.leader.Dialer, k.client, k.Map())
}

// health describes the store by a topology, which may be nil.
func (k *Keeper) health(topology *manage.Topology) (h admin.StoreHealth) {
	if asking := k.unwitnessed(); topology == nil || asking {
		return admin.StoreHealth{Reading: k.shards.Load() != nil, Asking: asking, Backup: k.backupHealth(k.topology.Load())}
	}
	state := k.leader.Rollouts()
	h.Fault, h.Silence, h.Reading = topology.Fault(), topology.Silence(), inDispute(topology, state) || recalled(topology, state) != state
	if word := k.awaitedWord(topology); h.Fault != "" && word != "" {
		h.Fault += "; but first, " + word
	} else {
		h.Fault = cmp.Or(h.Fault, word, k.awaitedWitnesses(topology))
	}
	if cluster := k.awaitedCluster(topology); cluster != "" && topology.Outdated() == "" {
		h.Fault += "; but " + cluster
	}
	h.Stopped, h.Backup = topology.Stopped(), k.backupHealth(topology)
	if k.restoring() && !allServe(topology) {
		h.Fault, h.Restoring = restoringFault, true
	}
	if slices.ContainsFunc(state.Serving.Build.Tables, schema.Table.Hashed) {
		return h // That build never runs, and the status says so.
	}
	err := state.Data.CheckReads(state.Serving.Build.Tables)
	if err == nil && state.Restored {
		_, err = state.Check(rollout.Request{Build: state.Serving.Build, AllowBreaking: true})
	}
	if err != nil && !h.Reading && state.Active().Phase != rollout.Starting {
		h.Unreadable = fmt.Sprintf("the managers' latest build does not match the store: %v", err)
	}
	return h
}
