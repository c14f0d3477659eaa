package storekeeper

import (
	"math/rand/v2"

	"github.com/placewell/placewell/internal/manager/records"
	"github.com/placewell/placewell/internal/store/kv"
)

// backupHistoryKey outlasts every plan, since a later one may return to an earlier target. backupState.planning guards its changes.
const backupHistoryKey = records.Key[kv.BackupHistory]("backup-history")

// followChains logs the chains that the shards write under a plan, and returns the history.
func (k *Keeper) followChains(topology *kv.Topology, plan kv.BackupPlan) (*kv.BackupHistory, error) {
	k.backup.planning.Lock()
	defer k.backup.planning.Unlock()
	old, err := backupHistoryKey.Get(k.leader.Log())
	next := old.Follow(topology, plan.Given, k.client.Cluster().ID, rand.Uint64())
	if err != nil || next.Serial == old.Serial || topology != k.latest() {
		return &old, err
	}
	if err := k.leader.Commit(backupHistoryKey.Set(next).Repair()); err != nil {
		return &old, err
	}
	return &next, nil
}
