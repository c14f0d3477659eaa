package storekeeper

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/base/release"
	"github.com/placewell/placewell/internal/manager/records"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/manage"
)

// The managers and the shards keep separate logs, and either may go back in time
// without the other. So the leader never assumes that the map in its log is right.
// It asks the shards, adopts whatever they know better, and repeats to them
// whatever they have forgotten.

const (
	// lookEvery is how often the shards are asked.
	lookEvery = time.Second
	// tellFor bounds one command to a shard that has just answered.
	tellFor = 2 * time.Second
	// electionTime is longer than a healthy shard takes to replace its leader.
	electionTime = 2 * time.Second
)

// Discover asks the shards now, and logs their map if it is later. The topology has no Map
// if the cluster has no store.
func (k *Keeper) Discover(ctx context.Context) (*manage.Topology, error) {
	k.Editing.Lock()
	defer k.Editing.Unlock()
	return k.rediscover(ctx)
}

// rediscover is Discover for a caller that holds k.Editing.
func (k *Keeper) rediscover(ctx context.Context) (*manage.Topology, error) {
	return k.discoverFrom(ctx, k.bestKnown(ctx))
}

// discoverFrom is Discover from a given map. The caller holds k.Editing.
func (k *Keeper) discoverFrom(ctx context.Context, known *kv.Map) (*manage.Topology, error) {
	var topology manage.Topology
	if known != nil {
		topology = manage.DiscoverTopology(known, k.client.Inspector(ctx))
	}
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	adopted := topology.Map != k.shards.Load()
	if adopted {
		if err := k.noteEarlierManagers(); err != nil {
			return nil, err
		}
		if err := k.replace(topology.Map, false); err != nil {
			return nil, err
		}
		k.leader.Logger.Info("took the shard map from the store", "shards", topology.Map.Shards)
	}
	if topology.Silence() == "" {
		k.silentSince.Store(nil)
	} else {
		k.silentSince.CompareAndSwap(nil, new(time.Now()))
	}
	wentBack := adopted || k.leader.Rollouts().Restored
	k.changeProgress(func() { k.progress.noteLosses(&topology, wentBack) })
	k.topology.Store(&topology)
	k.discovered.Ring()
	return &topology, nil
}

// noteEarlierManagers is called before a map is taken from the store. If the log has never had one, other managers
// set that store up. Their first version raised no floor, so this may be the only sign of it.
func (k *Keeper) noteEarlierManagers() error {
	if k.shards.Load() != nil || k.leader.Rollouts().Restored {
		return nil
	}
	if forgotten, err := forgottenKey.Get(k.leader.Log()); err != nil || forgotten != 0 {
		return err
	}
	return k.leader.Commit(records.Restored.Set(&records.Restore{}))
}

// latest returns the last topology, or nil if the map has changed since it was discovered.
func (k *Keeper) latest() *manage.Topology {
	if topology := k.topology.Load(); topology != nil && topology.Map == k.shards.Load() {
		return topology
	}
	return nil
}

// SilenceLasts reports whether some shard has been silent for longer than a restart explains.
func (k *Keeper) SilenceLasts() bool {
	since := k.silentSince.Load()
	return since != nil && time.Since(*since) > electionTime
}

// watch looks at the shards, and brings each up to the map, the version floor and the format.
func (k *Keeper) watch(ctx context.Context) error {
	asked := clock.Now()
	topology, err := k.Discover(ctx)
	if err != nil {
		return err
	}
	k.notices.update(k.leader.Notices, topology)
	state, floor := k.leader.Rollouts(), topology.Floor()
	noted, err := records.Restored.Get(k.leader.Log())
	if err != nil {
		return err
	}
	if noted != nil || floor > state.Serving.Version || k.outlived() {
		// The store or a node has seen versions that the log has not, and would refuse all of its.
		err := k.leader.Commit(records.Restored.Set(&records.Restore{Above: max(floor, cmp.Or(noted, &records.Restore{}).Above)}))
		if err == nil {
			k.leader.End(errors.New("the store or a machine has seen later versions than the managers"))
		}
		return err
	}
	if !state.Restored && state.Blue.Version == 0 {
		floor = max(floor, state.Floor)
	}
	ctx, cancel := context.WithTimeout(ctx, tellFor)
	defer cancel()
	damaged := topology.Damaged()
	for i, in := range topology.Shards {
		if !in.Answered() || in.Held || in.Stopped || in.Doubtful {
			continue
		}
		want := kv.Settings{Index: i, Floor: floor}
		// A moving map is first given out by install, which keeps to an order.
		if !topology.Map.Moving && topology.Map.Newer(in.Settings.Map.Epoch) {
			want.Map = topology.Map
		}
		// Rows of the new format may wait for a Fence, which every later leader must then log.
		if in.Settings.Format < kv.RowFormat && k.leader.Upgraded() && k.allUpgraded(ctx, slices.Concat(topology.Map.Shards[i], in.Members)) {
			want.Format = kv.RowFormat
		}
		if seen := k.progress.seen(topology.Map.ID(i)); seen.Clock != 0 && (seen.Clock != in.Mark.Clock || seen.After(in.Mark)) {
			want.Seen = seen // The rows may have gone back, which only the shard can tell from a restart.
		}
		if want != (kv.Settings{Index: i, Floor: floor}) || in.Settings.Floor < floor {
			if failure := k.client.Configure(ctx, want); failure != nil {
				err = errors.Join(err, failure)
				continue
			}
		}
		if topology.Map.Adding(i) && !in.Used {
			in.Mark = kv.Mark{} // It has nothing to lose, and is set up again if it is emptied.
		}
		if in.Split == "" && !slices.Contains(damaged, i) {
			k.changeProgress(func() { k.progress.confirm(topology.Map.ID(i), in) })
			k.progress.shown.Store(topology.Map.ID(i), asked)
		}
	}
	return errors.Join(err, k.forgetAbandonedRestore(topology))
}

// allUpgraded reports whether each of a shard's servers answers, and runs this release.
func (k *Keeper) allUpgraded(ctx context.Context, servers []string) bool {
	// A server that is away must leave time for the commands to the shards.
	ctx, cancel := context.WithTimeout(ctx, tellFor/10)
	defer cancel()
	return !slices.ContainsFunc(servers, func(address string) bool {
		runs, err := k.client.Release(ctx, address)
		return err != nil || runs < release.Current
	})
}

// Releases asks which release each of some store servers runs.
func (k *Keeper) Releases(ctx context.Context, servers []string) map[string]release.Number {
	return k.client.Releases(ctx, servers)
}
