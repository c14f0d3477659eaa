package manage

import "github.com/placewell/placewell/internal/store/kv"

// A RestorePhase says how far a restore from a continuous backup may have changed the store.
type RestorePhase uint8

// The phases, in order.
const (
	Fetching  RestorePhase = iota + 1 // the shards serve
	Stopping                          // they are stopped, and can still be resumed
	Replacing                         // their servers may be emptied at any moment
)

// A RestoreOrder asks the managers to let one run of a restore enter a phase. Entering
// Fetching displaces any earlier run, and entering Stopping stops the shards.
type RestoreOrder struct {
	Attempt uint64
	Phase   RestorePhase
	// Map, once the run has one, is that for whose shards it has prepared its copies. It is not logged.
	Map *kv.Map `cbor:",omitempty"`
	// History is the one that the run restores. Rival means that its target also has the store's own, and that is no part of it.
	History BackupHistory `cbor:",omitzero"`
	Rival   bool          `cbor:",omitempty"`
}

// Fits reports whether the order's copies are for the store as it is, and no seat is changing hands.
func (o RestoreOrder) Fits(t *Topology) bool {
	for i, in := range t.Shards {
		if in.Members != nil && len(in.Members) != len(t.Map.Shards[i]) {
			return false
		}
	}
	return o.Map == nil || o.Map.SameShape(t.Map)
}
