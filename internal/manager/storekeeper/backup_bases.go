package storekeeper

import (
	"slices"
	"time"

	"github.com/placewell/placewell/internal/manager/rollout"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/manage"
)

// The store can be restored only to instants at which every shard that has records has a base. So a new shard
// gets no slot, and a new generation no request, until the bases are there. A backup that fails holds up neither.

type sighting struct {
	generation uint64
	at         time.Time
}

// awaitsNewestBase reports whether a shard that is being added must not be given slots yet.
func (k *Keeper) awaitsNewestBase(topology *manage.Topology) bool {
	newest := len(topology.Shards) - 1
	told := func(in kv.Inspection) bool { return in.Answered() && len(in.Settings.Map.Shards) > newest }
	if newest == 0 || !topology.Map.Adding(newest) || slices.ContainsFunc(topology.Shards[:newest], told) || !k.backsUp(topology) {
		return false
	}
	return !topology.Shards[newest].Answered() || k.baseIsComing(topology.Shards[newest])
}

// awaitsBases reports whether the first version of a generation must not be cut to yet.
func (k *Keeper) awaitsBases(topology *manage.Topology, state *rollout.State) bool {
	if !state.Restored || state.Active().Phase != rollout.Starting || topology.Map == nil || !k.backsUp(topology) {
		return false
	}
	return slices.ContainsFunc(topology.Shards, func(in kv.Inspection) bool {
		return in.Held || in.Answered() && in.Settings.Generation == state.Floor && k.baseIsComing(in)
	})
}

func (k *Keeper) backsUp(topology *manage.Topology) bool {
	plan, err := k.backupPlan(topology)
	return !plan.Stops() && shipsDespite(err)
}

// baseIsComing reports whether a shard that has answered lacks a base, and is on its way to one.
func (k *Keeper) baseIsComing(in kv.Inspection) bool {
	p, generation := in.Backup, in.Settings.Generation
	switch {
	case p.Ended || p.Problem != p.Damage:
		return false
	case p.Generation == generation+1:
		return p.Base == 0
	}
	b := &k.backup
	b.measuring.Lock()
	defer b.measuring.Unlock()
	if b.unshipped == nil {
		b.unshipped = map[kv.ShardID]sighting{}
	}
	first, seen := b.unshipped[in.Settings.ID()]
	if !seen || first.generation != generation {
		first = sighting{generation, time.Now()}
		b.unshipped[in.Settings.ID()] = first
	}
	return time.Since(first.at) < backupLate
}
