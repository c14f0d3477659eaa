package manager

import (
	"maps"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/cluster/lease"
	"github.com/placewell/placewell/internal/manager/storekeeper"
)

// storeWitnesses returns the nodes that are connected or may have a lease, except those that are known to have ended.
// A node whose lease has ended counts as dead, and a dead node has forgotten what it was told.
func (r *leaderState) storeWitnesses() (witnesses []storekeeper.Witness) {
	names := map[control.Incarnation]string{}
	for _, id := range r.leaseHolders() {
		names[id] = r.roster.name(id)
	}
	present := map[string]control.Incarnation{}
	for _, n := range r.fleet.Snapshot().Nodes {
		id := n.Machine.Incarnation
		present[n.Machine.Name] = id
		if n.Up {
			names[id] = n.Machine.Name
		} else if n.Leaving && n.Empty() {
			delete(names, id)
		}
	}
	// A node has ended if a later one has its name. The incarnation is 0 until some node of that name has spoken to this leader.
	maps.DeleteFunc(names, func(id control.Incarnation, name string) bool { return present[name] != 0 && present[name] != id })
	for id, name := range names {
		witnesses = append(witnesses, storekeeper.Witness{Name: name, Witness: r.roster.witness(id)})
	}
	return witnesses
}

// leaseHolders returns the nodes of the roster whose leases may still be live.
func (r *leaderState) leaseHolders() (holders []control.Incarnation) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, id := range r.driver.Leases.Roster() {
		if id != lease.Stranger && r.driver.Leases.Leased(clock.Now(), id) {
			holders = append(holders, id)
		}
	}
	return holders
}
