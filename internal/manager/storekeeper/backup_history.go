package storekeeper

import (
	"math/rand/v2"

	"github.com/placewell/placewell/internal/manager/records"
	"github.com/placewell/placewell/internal/store/manage"
)

// backupHistoryKey outlasts every plan, since a later one may return to an earlier target. backupState.planning guards its changes.
const backupHistoryKey = records.Key[manage.BackupHistory]("backup-history")

// followChains logs this leadership, and the chains that the shards write under a plan. It returns the plan with both.
// That names the leadership even if the log could not take it, so that no shard writes under the name of an earlier one.
func (k *Keeper) followChains(topology *manage.Topology, plan manage.BackupPlan) (manage.BackupPlan, error) {
	b := &k.backup
	b.planning.Lock()
	defer b.planning.Unlock()
	if b.leadership == 0 {
		b.leadership = rand.Uint64()
	}
	h, err := backupHistoryKey.Get(k.leader.Log())
	next, added := h.Under(b.leadership)
	if topology == k.latest() {
		next = next.Follow(topology, plan.Given, k.client.Cluster().ID, rand.Uint64())
	}
	if err == nil && (added || next.Serial != h.Serial) {
		if err = k.leader.Commit(backupHistoryKey.Set(next).Repair()); err == nil {
			h = next
		}
	}
	h.Leaderships = nil
	plan.History, plan.Leadership = &h, b.leadership
	return plan, err
}
