package manager

import (
	"fmt"

	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/manager/rollout"
	"github.com/placewell/placewell/internal/store/kv"
)

// health describes the store by a topology, which may be nil.
func (s *stores) health(topology *kv.Topology) (h admin.StoreHealth) {
	if asking := s.unwitnessed(); topology == nil || asking {
		return admin.StoreHealth{Reading: s.shards.Load() != nil, Asking: asking, Backup: s.backupHealth(s.topology.Load())}
	}
	state := s.leaderState.state()
	h.Fault, h.Silence, h.Reading = topology.Fault(), topology.Silence(), inDispute(topology, state) || recalled(topology, state) != state
	h.Stopped, h.Backup = topology.Stopped(), s.backupHealth(topology)
	err := state.Data.CheckReads(state.Serving.Build.Tables)
	if err == nil && state.Restored {
		_, err = state.Check(rollout.Request{Build: state.Serving.Build, AllowBreaking: true})
	}
	if err != nil && !h.Reading && state.Active().Phase != rollout.Starting {
		h.Unreadable = fmt.Sprintf("the managers' latest build does not match the store: %v, or the build that wrote those records", err)
	}
	return h
}
