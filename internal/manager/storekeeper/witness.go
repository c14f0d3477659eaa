package storekeeper

import (
	"context"
	"slices"
	"time"

	"github.com/placewell/placewell/internal/manager/fleet"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/manage"
)

// A shard leads the managers only to the shards that it knows of. If it has gone back in time
// with them, or belongs to a store that was given up, only the nodes know better. So
// managers that may have forgotten a map take the nodes' before they cut, reset or restore.

// witnessesWithin is how long restored managers wait for nodes, which may all have been stopped.
const witnessesWithin = 5 * time.Second

const awaitingWitnesses = "the managers are asking the machines which shards they know of"

// witnessed returns the latest map of any node if it is news, or nil.
func (k *Keeper) witnessed(nodes []fleet.Node, known *kv.Map) (latest *kv.Map) {
	for _, n := range nodes {
		if m := n.Stores; m.Outgrows(latest) && k.news(m, known) && m.Validate() == nil {
			latest = m.Clone()
		}
	}
	return latest
}

// news reports whether a node's map outgrows known, and is not of a store that the operator has given up.
func (k *Keeper) news(m, known *kv.Map) bool {
	if !m.Outgrows(known) {
		return false
	}
	if known != nil && m.Store() == known.Store() {
		return true
	}
	forgotten, err1 := forgottenKey.Get(k.leader.Log())
	disowned, err2 := disownedKey.Get(k.leader.Log())
	last := kv.Map{Epoch: max(forgotten, disowned)}
	return err1 == nil && err2 == nil && (last.Epoch == 0 || m.Store() > last.Store())
}

// bestKnown returns the map from which to look for the store. The caller holds k.Editing.
//
// Once restored managers have cut to a version, their store takes writes, and a node that
// returns later must not have it merged with another.
func (k *Keeper) bestKnown(ctx context.Context) *kv.Map {
	known := k.shards.Load()
	if known != nil && !k.leader.Rollouts().Restored {
		return known
	}
	later := k.witnessed(k.leader.Fleet().Nodes, known)
	if remembered := k.credible(ctx, known); remembered.Outgrows(later) {
		later = remembered
	}
	switch {
	case later == nil:
		return known
	case known != nil:
		return later
	}
	// With no map, the operator has either given a store up, or founded the managers again.
	left := manage.DiscoverTopology(later, k.client.Inspector(ctx))
	if !slices.ContainsFunc(left.Shards, kv.Inspection.Answered) {
		return nil
	}
	return later
}

// Remind takes the map that a node has on its disk. It reports whether the managers are past needing any.
func (k *Keeper) Remind(m *kv.Map) (decided bool) {
	if !k.leader.Rollouts().Restored {
		return k.shards.Load() != nil
	}
	for m.Validate() == nil {
		old := k.remembered.Load()
		if !m.Outgrows(old) || k.remembered.CompareAndSwap(old, m) {
			break
		}
	}
	k.work.Ring()
	return false
}

// credible returns the map that a node remembers from before its restart, or nil. While the nodes were
// stopped the operator may have set the known shards up again, without those that are gone. So the map
// is taken if the known ones hold nothing, or if they hold no restore and one of the others holds records.
// A silent shard may hold a restore, so it puts the choice off.
func (k *Keeper) credible(ctx context.Context, known *kv.Map) *kv.Map {
	remembered := k.remembered.Load()
	if !k.news(remembered, known) {
		return nil
	}
	inspect := k.client.Inspector(ctx)
	var own manage.Topology
	if known != nil {
		own = manage.DiscoverTopology(known, inspect)
	}
	if own.Silence() != "" {
		k.postponed.Store(remembered)
		return nil
	}
	if !slices.ContainsFunc(own.Shards, kv.Inspection.Answered) {
		return remembered
	}
	restored := slices.ContainsFunc(own.Shards, func(in kv.Inspection) bool { return in.Held || in.Restore.Attempt != 0 })
	forgotten := func(in kv.Inspection) bool { return in.Settings.Map.Outgrows(known) }
	if !restored && slices.ContainsFunc(manage.DiscoverTopology(remembered, inspect).Shards, forgotten) {
		return remembered
	}
	k.doubted.Store(remembered)
	return nil
}

// undecided reports whether restored managers have yet to take or doubt the map that a node remembers.
func (k *Keeper) undecided() bool {
	known, m := k.shards.Load(), k.remembered.Load()
	return known != nil && k.leader.Rollouts().Restored && k.news(m, known) && m != k.doubted.Load()
}

// unwitnessed reports whether restored managers may yet learn of a later map from a node. It does not
// count one that awaits a silent shard, since the operator may have to say where that shard is now.
func (k *Keeper) unwitnessed() bool {
	known := k.shards.Load()
	if known == nil || !k.leader.Rollouts().Restored {
		return false
	}
	if k.undecided() && k.remembered.Load() != k.postponed.Load() {
		return true
	}
	snapshot := k.leader.Fleet()
	return snapshot.Partial && time.Since(k.began) < witnessesWithin || k.witnessed(snapshot.Nodes, known) != nil
}

// outlived reports whether managers that were founded again have a node that served under earlier ones.
// Its floor is no number to go by, but the date gives a higher one.
func (k *Keeper) outlived() bool {
	served := func(n fleet.Node) bool { return n.Floor > 0 }
	// The state is read last, so that it is at least as late as any floor that these managers gave.
	return slices.ContainsFunc(k.leader.Fleet().Nodes, served) && k.leader.Rollouts().Serving.Version == 0
}
