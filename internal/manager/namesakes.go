package manager

import (
	"cmp"
	"fmt"
	"maps"

	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/manager/fleet"
)

// A node may take a machine's name once that machine's lease has ended, which says nothing of its processes. So
// the former machine keeps a listing of its own, until an operator removes it, or it has the name again.

// answersFor reports whether a node's word covers the processes of the one that a listing describes. Two of the address, the run of
// the kernel and the directory must agree. Any one alone can be another machine's, as when an address or a volume is handed on.
func answersFor(node control.Machine, l listing) bool {
	sameBoot := node.Boot == l.Boot
	if node.Home == "" || l.Home == "" {
		return node.Address == l.Address
	}
	if node.Home == l.Home {
		return node.Address == l.Address || sameBoot
	}
	return node.Address == l.Address && sameBoot
}

// formerListings returns those of the machines that have lost their names, whether or not that has been logged.
func formerListings(logged map[uint64]listing, snapshot fleet.Snapshot) map[uint64]listing {
	holders := make(map[string]*control.Machine, len(snapshot.Nodes))
	for _, n := range snapshot.Nodes {
		if n.Machine.Incarnation != 0 {
			holders[n.Machine.Name] = &n.Machine
		}
	}
	former := map[uint64]listing{}
	for number, l := range logged {
		switch holder := holders[cmp.Or(l.Former, l.Name)]; {
		case l.Left:
		case holder != nil && answersFor(*holder, l):
			if l.Left = true; l.Former != "" {
				former[number] = l
			}
		case l.Former != "":
			former[number] = l
		case holder != nil && l.Incarnation != 0:
			l.Former, l.Name = l.Name, fmt.Sprintf("%s@%x", l.Name, l.Incarnation)
			former[listingNumber(l.Name)] = l
		}
	}
	return former
}

// forgetFormer deletes the listings of a name's former machines, and reports whether it had any.
func forgetFormer(listings map[uint64]listing, name string) bool {
	count := len(listings)
	maps.DeleteFunc(listings, func(_ uint64, l listing) bool { return l.Former == name && name != "" })
	return len(listings) < count
}
