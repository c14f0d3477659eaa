package manager

import (
	"context"
	"errors"
	"time"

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
)

// look asks the shards now, and logs their map if it is later. The chart has no Map
// if the cluster has no store.
func (s *stores) look(ctx context.Context) (*kv.Topology, error) {
	s.editing.Lock()
	defer s.editing.Unlock()
	return s.lookFrom(ctx, s.shards.Load())
}

// lookFrom is look from a given map. The caller holds s.editing.
func (s *stores) lookFrom(ctx context.Context, known *kv.Map) (*kv.Topology, error) {
	var chart kv.Topology
	if known != nil {
		chart = kv.DiscoverTopology(known, func(servers []string) kv.Inspection { return s.client.Inspect(ctx, servers) })
	}
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	if chart.Map != s.shards.Load() {
		if err := s.replace(chart.Map, false); err != nil {
			return nil, err
		}
		s.reign.Logger.Info("took the shard map from the store", "shards", chart.Map.Shards)
	}
	s.chart.Store(&chart)
	s.looked.Ring()
	return &chart, nil
}

// latest returns the last chart, or nil if the map has changed since it was drawn.
func (s *stores) latest() *kv.Topology {
	if chart := s.chart.Load(); chart != nil && chart.Map == s.shards.Load() {
		return chart
	}
	return nil
}

// watch looks at the shards, and brings each up to the map and the version floor.
func (s *stores) watch(ctx context.Context) error {
	chart, err := s.look(ctx)
	if err != nil {
		return err
	}
	s.notices.update(&s.reign.notices, chart)
	state, floor := s.reign.state(), chart.Floor()
	if floor > state.Serving.Version {
		// The store has seen versions that the log has not, and would fence all of its.
		err := s.reign.commit(records.Restored.Set(&records.Restore{Above: floor}))
		if err == nil {
			s.reign.end(errors.New("the store has seen later versions than the managers"))
		}
		return err
	}
	if !state.Restored && state.Blue.Version == 0 {
		floor = max(floor, state.Floor)
	}
	ctx, cancel := context.WithTimeout(ctx, tellFor)
	defer cancel()
	for i, in := range chart.Shards {
		if !in.Answered() || in.Held {
			continue
		}
		want := kv.Settings{Index: i, Floor: floor}
		// A moving map is given out by install, which keeps to an order.
		if !chart.Map.Moving && chart.Map.Newer(in.Settings.Map.Epoch) {
			want.Map = chart.Map
		}
		if want.Map != nil || in.Settings.Floor < floor {
			err = errors.Join(err, s.client.Configure(ctx, want))
		}
	}
	return err
}
