package storekeeper

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/manager/records"
	"github.com/placewell/placewell/internal/store/kv"
)

// MapKey holds the shard map.
const MapKey = records.Key[*kv.Map]("stores")

// Add starts to add a shard, unless the store has it already. Servers that hold
// one which the log has not heard of lead the managers back to its whole store.
// An error from a shard is not wrapped, since a refusal makes the operator's client try again.
func (k *Keeper) Add(ctx context.Context, servers []string) (*kv.Map, error) {
	if _, err := (*kv.Map)(nil).Add(servers); err != nil {
		return nil, err
	}
	k.Editing.Lock()
	defer k.Editing.Unlock()
	if k.unwitnessed() {
		return nil, outcome.Refused(awaitingWitnesses)
	}
	if k.shards.Load() == nil {
		if _, err := k.rediscover(ctx); err != nil {
			return nil, err
		}
	}
	known, err := k.startFrom(k.client.Inspect(ctx, servers), servers)
	if err != nil {
		return nil, err
	}
	topology, err := k.discoverFrom(ctx, known)
	if err != nil {
		return nil, err
	}
	has := topology.Map != nil && slices.ContainsFunc(topology.Map.Shards, func(shard []string) bool { return kv.SameServers(shard, servers) })
	if standing, err := awaited(topology, has); standing != nil || err != nil {
		return standing, err
	}
	next, err := topology.Map.Add(servers)
	if err != nil {
		return nil, err
	}
	// A mistyped address must not reach the log.
	if err := k.client.Probe(ctx, servers); err != nil {
		return nil, fmt.Errorf("the new shard's servers: %s", err.Error())
	}
	if topology.Map != nil {
		if err := k.client.RequireRelease(ctx, next); err != nil {
			return nil, err
		}
	}
	if err := cmp.Or(k.leader.CheckNewShard(ctx, servers), k.checkBackedUp(ctx, next, servers[0])); err != nil {
		return nil, err
	}
	return next, k.replace(next, topology.Map == nil)
}

// startFrom returns the map from which to look for the store, given what some servers hold.
func (k *Keeper) startFrom(held kv.Inspection, servers []string) (*kv.Map, error) {
	known, theirs, index := k.shards.Load(), held.Settings.Map, held.Settings.Index
	if theirs == nil {
		return known, nil
	}
	if held.Members != nil && !kv.SameServers(held.Members, servers) {
		return nil, fmt.Errorf("%s holds a shard whose servers are %s; name them all", servers[0], strings.Join(held.Members, ","))
	}
	last, err := k.lastEpoch()
	switch store := (&kv.Map{Epoch: last}).Store(); {
	case err != nil:
		return nil, err
	case theirs.Store() < store:
		return nil, fmt.Errorf("%s holds a shard of a store that a later one has replaced; start these servers empty", servers[0])
	case known != nil && theirs.Store() > store && k.answers():
		return nil, fmt.Errorf("%s holds a shard of a later store than the one in use; to change to it, first run `placewell shard forget`", servers[0])
	case known != nil && theirs.Store() == store && index < len(known.Shards):
		if known.Removed(index) {
			return nil, fmt.Errorf("%s holds shard %d, which has been removed; start these servers empty", servers[0], index+1)
		}
		if topology := k.latest(); topology != nil && topology.Shards[index].Answered() {
			return known, nil
		}
		theirs = known
	}
	from := theirs.Clone()
	from.Shards[index] = servers
	return from, from.Validate()
}

// answers reports whether some shard of the map answered when it was last asked.
func (k *Keeper) answers() bool {
	topology := k.latest()
	return topology != nil && slices.ContainsFunc(topology.Shards, kv.Inspection.Answered)
}

// Move changes one server's address, unless that has been done.
func (k *Keeper) Move(ctx context.Context, addresses [2]string) (*kv.Map, error) {
	from, to := addresses[0], addresses[1]
	k.Editing.Lock()
	defer k.Editing.Unlock()
	topology, err := k.rediscover(ctx)
	if err != nil {
		return nil, err
	}
	if topology.Map == nil {
		return nil, errors.New("the cluster has no store")
	}
	if servers := slices.Concat(topology.Map.Shards...); slices.Contains(servers, to) && !slices.Contains(servers, from) {
		return topology.Map, nil
	}
	next, err := topology.Map.Replace(from, to)
	if err != nil {
		return nil, err
	}
	return next, k.replace(next, false)
}

// lastEpoch returns the epoch of the latest map that the log has had.
func (k *Keeper) lastEpoch() (uint64, error) {
	if m := k.shards.Load(); m != nil {
		return m.Epoch, nil
	}
	return forgottenKey.Get(k.leader.Log())
}

// replace gives next its epoch and logs it. With fresh, it begins another store.
// The caller holds k.Editing.
func (k *Keeper) replace(next *kv.Map, fresh bool) error {
	last, err := k.lastEpoch()
	if err != nil {
		return err
	}
	if fresh {
		disowned, err := disownedKey.Get(k.leader.Log())
		if err != nil {
			return err
		}
		last = max(last, disowned)
	}
	if old := k.shards.Load(); !fresh && (old == nil || old.Store() != next.Store()) {
		if err := k.restartForOtherStore(); err != nil {
			return err
		}
	}
	next.Stamp(last, time.Since(k.leader.Credential.Founded()), fresh)
	if err := k.leader.Commit(MapKey.Set(next).Repair()); err != nil {
		return err
	}
	// The client learns first, so that no floor can miss a shard that nodes use.
	k.client.SetMap(next)
	k.shards.Store(next)
	k.work.Ring()
	k.leader.Changed.Ring()
	return nil
}

// Servers returns the address of every server in the shard map.
func (k *Keeper) Servers() []string {
	if shards := k.shards.Load(); shards != nil {
		return slices.Concat(shards.Shards...)
	}
	return nil
}
