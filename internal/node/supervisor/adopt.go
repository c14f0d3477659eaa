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

// sizedFor is how many versions a machine's memory is sure to hold.
const sizedFor = 2

// hasRoom reports whether another version may start. One more than the machine is sized for
// may, if it would fit even were it as large as the largest here. So a rollback, or the fix
// after it, seldom waits for an older version's last request or for its exit.
func (s *Supervisor) hasRoom() bool {
	if len(s.versions) < sizedFor {
		return true
	}
	var total, largest int64
	for _, v := range s.versions {
		if v.wasDropped() {
			return false // It was dropped, and makeRoom ends it within a second.
		}
		var heap int64
		for _, sl := range v.slots {
			heap += sl.wanted.Heap
		}
		total, largest = total+heap, max(largest, heap)
	}
	return total+largest <= sizedFor*s.config.Machine.ModuleMemory
}
