package storekeeper

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/manage"
)

// Rearrange answers admin.OpRearrange.
func (k *Keeper) Rearrange(ctx context.Context, change admin.Rearrangement) (*kv.Map, error) {
	k.Editing.Lock()
	defer k.Editing.Unlock()
	if k.unwitnessed() {
		return nil, outcome.Refused(awaitingWitnesses)
	}
	topology, err := k.rediscover(ctx)
	if err != nil || topology.Map == nil {
		return nil, cmp.Or(err, errors.New("the cluster has no store"))
	}
	var next *kv.Map
	if change.Remove {
		next, err = topology.Map.Remove(change.Shard)
	} else {
		next, err = topology.Map.Move(change.Slots, change.Shard)
	}
	if err != nil {
		return nil, err
	}
	if err := k.checkLeaverShips(topology); err != nil {
		return nil, err
	}
	if standing, err := awaited(topology, next == topology.Map); standing != nil || err != nil {
		return standing, err
	}
	if err := k.client.RequireRelease(ctx, next); err != nil {
		return nil, err
	}
	return next, k.replace(next, false)
}

// awaited returns nothing if a change of the layout may begin. If it has begun, it returns the map, which is Moving until the end.
func awaited(topology *manage.Topology, begun bool) (*kv.Map, error) {
	unsettled := func(in kv.Inspection) bool { return !in.Settings.Settled && !in.Removed }
	switch {
	case begun && topology.Stopped() != nil && topology.Outdated() == "":
		return topology.Map, nil // Whatever is left of the move goes on once the shard is resumed.
	case topology.Fault() != "":
		return nil, errors.New(topology.Fault())
	case begun && topology.Map.Moving:
		return topology.Map, nil
	case topology.Silence() != "":
		// A silent shard may be the only one that knows of a later map.
		return nil, outcome.Refused("every shard must answer, and %s", topology.Silence())
	case slices.ContainsFunc(topology.Shards, unsettled) && !topology.Map.Moving:
		if !begun {
			return nil, outcome.Refused("records are still moving between the shards")
		}
		unfinished := topology.Map.Clone()
		unfinished.Moving = true
		return unfinished, nil
	case begun:
		return topology.Map, nil
	}
	return nil, nil
}
