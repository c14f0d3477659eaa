package control

import (
	"errors"
	"maps"
	"slices"
)

// Patch stands for the parts of a version's orders that grow with the fleet: the long lists
// of peers, which are those of keyed modules, and the owners' weights. Each changes a
// little at a time, so sending them whole would cost the square of the fleet's size.
type Patch struct {
	// Lists makes, by shape, lists that were left out of Peers.ByShape.
	Lists map[int]ListPatch `cbor:",omitempty"`
	// Owners, if set, makes Steering.Owners.
	Owners *OwnersPatch `cbor:",omitempty"`
}

// ListPatch makes a list of peers from the previous list of shape Base.
type ListPatch struct {
	Base  int
	Edits []ListEdit
}

// ListEdit appends Count peers of the previous list, starting at From, and then Added.
type ListEdit struct {
	From, Count int
	Added       []Peer `cbor:",omitempty"`
}

// OwnersPatch makes the owners' weights from the previous ones.
type OwnersPatch struct {
	Set     map[string]float32 `cbor:",omitempty"`
	Removed []string           `cbor:",omitempty"`
}

// DiffList returns the edits that make now from old.
func DiffList(old, now []Peer) []ListEdit {
	index := make(map[Peer]int, len(old))
	for i, peer := range old {
		index[peer] = i
	}
	edits := []ListEdit{{}}
	for _, peer := range now {
		switch at, kept := index[peer]; {
		case !kept:
			last := &edits[len(edits)-1]
			last.Added = append(last.Added, peer)
		case edits[len(edits)-1].continuesAt(at):
			edits[len(edits)-1].Count++
		default:
			edits = append(edits, ListEdit{From: at, Count: 1})
		}
	}
	return edits
}

func (e ListEdit) continuesAt(at int) bool { return len(e.Added) == 0 && e.From+e.Count == at }

// DiffOwners returns the patch that makes now from old.
func DiffOwners(old, now map[string]float32) *OwnersPatch {
	patch := &OwnersPatch{Set: map[string]float32{}}
	for machine, weight := range now {
		if before, listed := old[machine]; !listed || before != weight {
			patch.Set[machine] = weight
		}
	}
	for machine := range old {
		if _, listed := now[machine]; !listed {
			patch.Removed = append(patch.Removed, machine)
		}
	}
	return patch
}

var errBadPatch = errors.New("the orders patch a part that the previous orders lack")

// Patched is Over for a reply of WatchOrders. It changes the parts of o, which must not be shared yet.
func (o Orders) Patched(previous Orders) (Orders, error) {
	for i := range o.Versions {
		v := &o.Versions[i]
		if v.Patch != nil && !v.Patch.apply(v, previous.Find(v.Version)) {
			return o, errBadPatch
		}
		v.Patch = nil
	}
	return o.Over(previous), nil
}

func (p *Patch) apply(v *VersionOrders, old VersionOrders) (ok bool) {
	for shape, list := range p.Lists {
		if !v.Peers.has(shape) || !old.Peers.has(list.Base) {
			return false
		}
		if v.Peers.ByShape[shape], ok = applyEdits(old.Peers.ByShape[list.Base], list.Edits); !ok {
			return false
		}
	}
	if p.Owners == nil {
		return true
	}
	if v.Steering == nil || old.Steering == nil {
		return false
	}
	if v.Steering.Owners = old.Steering.Owners; len(p.Owners.Set)+len(p.Owners.Removed) > 0 {
		owners := make(map[string]float32, len(old.Steering.Owners))
		maps.Copy(owners, old.Steering.Owners)
		maps.Copy(owners, p.Owners.Set)
		for _, machine := range p.Owners.Removed {
			delete(owners, machine)
		}
		v.Steering.Owners = owners
	}
	return true
}

func (p *Peers) has(shape int) bool { return p != nil && shape >= 0 && shape < len(p.ByShape) }

func applyEdits(old []Peer, edits []ListEdit) (now []Peer, ok bool) {
	var pieces [][]Peer
	for _, e := range edits {
		if e.From < 0 || e.Count < 0 || e.Count > len(old)-e.From {
			return nil, false
		}
		if len(edits) == 1 && len(e.Added) == 0 {
			return slices.Clip(old[e.From : e.From+e.Count]), true
		}
		pieces = append(pieces, old[e.From:e.From+e.Count], e.Added)
	}
	return slices.Concat(pieces...), true
}
