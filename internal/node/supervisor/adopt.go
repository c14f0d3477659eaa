package supervisor

import "github.com/placewell/placewell/internal/cluster/control"

// adopt gives the processes of an earlier version to the rollback that orders name as their heir.
// If they have been told to stop, or never ran here, it starts its own like any other version.
func (s *Supervisor) adopt(orders control.VersionOrders) {
	if orders.Release == nil || s.versions[orders.Version] != nil {
		return
	}
	if v := s.versions[orders.Release.Adopts]; v != nil && v.ctx.Err() == nil {
		delete(s.versions, orders.Release.Adopts)
		s.versions[orders.Version] = v
		v.number.Store(orders.Version)
	}
}
