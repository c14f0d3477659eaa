package manager

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/placewell/placewell/internal/base/release"
	"github.com/placewell/placewell/internal/manager/records"
	"github.com/placewell/placewell/internal/store/kv"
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

// discover asks the shards now, and logs their map if it is later. The topology has no Map
// if the cluster has no store.
func (s *stores) discover(ctx context.Context) (*kv.Topology, error) {
	s.editing.Lock()
	defer s.editing.Unlock()
	return s.rediscover(ctx)
}

// rediscover is discover for a caller that holds s.editing.
func (s *stores) rediscover(ctx context.Context) (*kv.Topology, error) {
	return s.discoverFrom(ctx, s.bestKnown(ctx))
}

// discoverFrom is discover from a given map. The caller holds s.editing.
func (s *stores) discoverFrom(ctx context.Context, known *kv.Map) (*kv.Topology, error) {
	var topology kv.Topology
	if known != nil {
		topology = kv.DiscoverTopology(known, s.client.Inspector(ctx))
	}
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	if topology.Map != s.shards.Load() {
		if err := s.replace(topology.Map, false); err != nil {
			return nil, err
		}
		s.leaderState.Logger.Info("took the shard map from the store", "shards", topology.Map.Shards)
	}
	if topology.Silence() == "" {
		s.silentSince.Store(nil)
	} else {
		s.silentSince.CompareAndSwap(nil, new(time.Now()))
	}
	s.topology.Store(&topology)
	s.discovered.Ring()
	return &topology, nil
}

// latest returns the last topology, or nil if the map has changed since it was discovered.
func (s *stores) latest() *kv.Topology {
	if topology := s.topology.Load(); topology != nil && topology.Map == s.shards.Load() {
		return topology
	}
	return nil
}

// silenceLasts reports whether some shard has been silent for longer than a restart explains.
func (s *stores) silenceLasts() bool {
	since := s.silentSince.Load()
	return since != nil && time.Since(*since) > electionTime
}

// watch looks at the shards, and brings each up to the map, the version floor and the format.
func (s *stores) watch(ctx context.Context) error {
	topology, err := s.discover(ctx)
	if err != nil {
		return err
	}
	s.notices.update(&s.leaderState.notices, topology)
	state, floor := s.leaderState.state(), topology.Floor()
	if floor > state.Serving.Version || s.outlived() {
		// The store or a node has seen versions that the log has not, and would refuse all of its.
		err := s.leaderState.commit(records.Restored.Set(&records.Restore{Above: floor}))
		if err == nil {
			s.leaderState.end(errors.New("the store or a machine has seen later versions than the managers"))
		}
		return err
	}
	if !state.Restored && state.Blue.Version == 0 {
		floor = max(floor, state.Floor)
	}
	ctx, cancel := context.WithTimeout(ctx, tellFor)
	defer cancel()
	for i, in := range topology.Shards {
		if in.Empty || in.Held {
			delete(s.seen, topology.Map.ID(i))
		}
		if !in.Answered() || in.Held || in.Stopped {
			continue
		}
		want := kv.Settings{Index: i, Floor: floor}
		// A moving map is first given out by install, which keeps to an order.
		if !topology.Map.Moving && topology.Map.Newer(in.Settings.Map.Epoch) {
			want.Map = topology.Map
		}
		if in.Settings.Format < kv.RowFormat && s.allUpgraded(ctx, slices.Concat(topology.Map.Shards[i], in.Members)) {
			want.Format = kv.RowFormat
		}
		if seen := s.seen[topology.Map.ID(i)]; seen.Clock != in.Mark.Clock || seen.Generation > in.Mark.Generation || seen.Time > in.Mark.Time {
			want.Seen = seen // The rows may have gone back, which only the shard can tell from a restart.
		}
		if want != (kv.Settings{Index: i, Floor: floor}) || in.Settings.Floor < floor {
			if failure := s.client.Configure(ctx, want); failure != nil {
				err = errors.Join(err, failure)
				continue
			}
		}
		s.seen[topology.Map.ID(i)] = in.Mark
	}
	return err
}

// allUpgraded reports whether each of a shard's servers answers, and runs this release.
func (s *stores) allUpgraded(ctx context.Context, servers []string) bool {
	// A server that is away must leave time for the commands to the shards.
	ctx, cancel := context.WithTimeout(ctx, tellFor/10)
	defer cancel()
	return !slices.ContainsFunc(servers, func(address string) bool {
		runs, err := s.client.Release(ctx, address)
		return err != nil || runs < release.Current
	})
}
