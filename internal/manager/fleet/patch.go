package fleet

import (
	"reflect"
	"slices"
	"unsafe"

	"github.com/placewell/placewell/internal/cluster/control"
)

const (
	// leastPatched is the length from which a list or a map is patched. It is above that of most
	// windows, which differ for each node, so that what is patched is mostly what all nodes share.
	leastPatched = 16
	// mostDiffs is how many differences are kept. Nodes have only a few different orders at a time.
	mostDiffs = 64
)

// A differ finds each difference once for all the nodes that need it. Parts of orders are
// immutable, so it knows them by address, and its keys keep those from being reused.
type differ struct {
	lists  map[[2]span][]control.ListEdit
	owners map[[2]unsafe.Pointer]*control.OwnersPatch
}

type span struct {
	first  *control.Peer
	length int
}

func remember[K comparable, V any](known *map[K]V, key K, find func() V) V {
	value, ok := (*known)[key]
	if !ok {
		if len(*known) >= mostDiffs || *known == nil {
			*known = map[K]V{}
		}
		value = find()
		(*known)[key] = value
	}
	return value
}

// patch replaces the long parts of v, which is the caller's own copy, by their differences from old.
func (d *differ) patch(v *control.VersionOrders, old control.VersionOrders) {
	patch := control.Patch{Lists: map[int]control.ListPatch{}}
	if v.Peers != nil && old.Peers != nil {
		peers := *v.Peers
		peers.ByShape = slices.Clone(peers.ByShape)
		for shape, now := range peers.ByShape {
			if base := baseOf(now, shape, old.Peers.ByShape); base >= 0 {
				before := old.Peers.ByShape[base]
				key := [2]span{{&before[0], len(before)}, {&now[0], len(now)}}
				edits := remember(&d.lists, key, func() []control.ListEdit { return control.DiffList(before, now) })
				patch.Lists[shape], peers.ByShape[shape] = control.ListPatch{Base: base, Edits: edits}, nil
			}
		}
		v.Peers = &peers
	}
	if v.Steering != nil && old.Steering != nil && min(len(v.Steering.Owners), len(old.Steering.Owners)) >= leastPatched {
		steering, before := *v.Steering, old.Steering.Owners
		key := [2]unsafe.Pointer{reflect.ValueOf(before).UnsafePointer(), reflect.ValueOf(steering.Owners).UnsafePointer()}
		patch.Owners = remember(&d.owners, key, func() *control.OwnersPatch { return control.DiffOwners(before, steering.Owners) })
		steering.Owners, v.Steering = nil, &steering
	}
	if len(patch.Lists) > 0 || patch.Owners != nil {
		v.Patch = &patch
	}
}

// baseOf returns the shape whose old list is likeliest to resemble a new one, or -1 if that should go
// whole. A shape that comes or goes renumbers the others.
func baseOf(now []control.Peer, shape int, old [][]control.Peer) int {
	if len(now) < leastPatched {
		return -1
	}
	sample := now[len(now)/2].Incarnation
	base := slices.IndexFunc(old, func(list []control.Peer) bool {
		return len(list) >= leastPatched && slices.ContainsFunc(list, func(p control.Peer) bool { return p.Incarnation == sample })
	})
	if base < 0 && shape < len(old) && len(old[shape]) >= leastPatched {
		return shape
	}
	return base
}
