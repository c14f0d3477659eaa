package manager

import (
	"context"
	"fmt"

	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/manager/records"
	"github.com/placewell/placewell/internal/manager/rollout"
	"github.com/placewell/placewell/internal/store/kv"
)

// restoringKey has the store whose shards a restore has begun to stop and empty. Emptied
// shards cannot say why they are empty, so the managers keep this until the next generation.
const restoringKey = records.Key[*uint64]("restoring")

const restoringFault = "a restore from a continuous backup has not ended; if `placewell restore store` has stopped, run it again with --replace"

// announceRestore serves admin.OpAnnounceRestore. A manager that is not upgraded must not hold up a restore, so it then notes nothing.
func (r *leaderState) announceRestore(_ context.Context, none struct{}) (struct{}, error) {
	shards := r.stores.shards.Load()
	if shards == nil || !r.upgraded() {
		return none, nil
	}
	return none, r.commit(restoringKey.Set(new(shards.Store())))
}

func (s *stores) restoring() bool {
	store, _ := restoringKey.Get(s.leaderState.group.State()) // It only chooses the advice.
	shards := s.shards.Load()
	return store != nil && shards != nil && *store == shards.Store()
}

// health describes the store by a topology, which may be nil.
func (s *stores) health(topology *kv.Topology) (h admin.StoreHealth) {
	if asking := s.unwitnessed(); topology == nil || asking {
		return admin.StoreHealth{Reading: s.shards.Load() != nil, Asking: asking, Backup: s.backupHealth(s.topology.Load())}
	}
	state := s.leaderState.state()
	h.Fault, h.Silence, h.Reading = topology.Fault(), topology.Silence(), inDispute(topology, state) || recalled(topology, state) != state
	h.Stopped, h.Backup = topology.Stopped(), s.backupHealth(topology)
	if s.restoring() {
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
