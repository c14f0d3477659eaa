package manager

import (
	"maps"
	"slices"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/cluster/lease"
	"github.com/placewell/placewell/internal/manager/fleet"
	"github.com/placewell/placewell/internal/manager/storekeeper"
)

// storeWitnesses returns the nodes that may have had a lease at some time since the given one, and may still run.
func (r *leaderState) storeWitnesses(since clock.Time) (witnesses []storekeeper.Witness) {
	r.mu.Lock()
	holders := slices.DeleteFunc(r.driver.Leases.Roster(), func(id control.Incarnation) bool {
		return id == lease.Stranger || !r.driver.Leases.Leased(since, id)
	})
	r.mu.Unlock()
	names, snapshot := map[control.Incarnation]string{}, r.fleet.Snapshot()
	for _, id := range holders {
		names[id] = r.roster.name(id)
	}
	for _, n := range snapshot.Nodes {
		if n.Up { // The log may have gone back to before its first lease.
			names[n.Machine.Incarnation] = n.Machine.Name
		}
	}
	mayTestify := possibleWitnesses(*r.inventory.listings.Load(), snapshot)
	for id, name := range names {
		if name != "" && mayTestify(name, id) {
			witnesses = append(witnesses, storekeeper.Witness{Name: name, Witness: r.roster.witness(id)})
		}
	}
	return witnesses
}

// possibleWitnesses returns a test that fails only for a node that is known to have ended.
func possibleWitnesses(logged map[uint64]listing, snapshot fleet.Snapshot) func(name string, id control.Incarnation) bool {
	listings := maps.Clone(logged)
	maps.Copy(listings, formerListings(logged, snapshot))
	displaced := map[control.Incarnation]bool{}
	for _, l := range listings {
		if l.Former != "" && !l.Left {
			displaced[l.Incarnation] = true
		}
	}
	spoken := map[string]fleet.Node{}
	for _, n := range snapshot.Nodes {
		if n.Machine.Incarnation != 0 {
			spoken[n.Machine.Name] = n
		}
	}
	return func(name string, id control.Incarnation) bool {
		l := listings[listingNumber(name)]
		switch n, hasSpoken := spoken[name]; {
		case !hasSpoken:
			return displaced[id] || !l.Left
		case n.Machine.Incarnation != id:
			return displaced[id]
		default:
			left := n.Leaving && n.Empty() || l.Left && l.Incarnation == id
			return n.Up || !left
		}
	}
}
