package manager

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/cluster/outcome"
	"github.com/placewell/placewell/internal/manager/records"
	"github.com/placewell/placewell/internal/store/kv"
)

// This file holds the operator's ways on from a store that has lost disks.

// forgottenKey holds the epoch of the last map of a store that was given up.
const forgottenKey = records.Key[uint64]("forgotten-stores")

// forget gives up the store. Nodes go on using it until they are told of another.
func (s *stores) forget() error {
	s.editing.Lock()
	defer s.editing.Unlock()
	if err := s.reign.commit(forgetting(s.shards.Load())...); err != nil {
		return err
	}
	s.shards.Store(nil)
	s.work.Ring()
	return nil
}

func forgetting(shards *kv.Map) []records.Write {
	if shards == nil {
		return nil
	}
	return []records.Write{storesKey.Delete(), forgottenKey.Set(shards.Epoch)}
}

// reset has each damaged shard serve again, without the records that it has lost.
// It goes oldest first, since mending a giver can show that a taker lacks slots.
func (s *stores) reset(ctx context.Context) (names []string, err error) {
	s.editing.Lock()
	defer s.editing.Unlock()
	defer s.work.Ring()
	for i := 0; ; i++ {
		chart, err := s.lookFrom(ctx, s.shards.Load())
		if err != nil || i >= len(chart.Shards) {
			return names, err
		}
		if silence := chart.Silence(); silence != "" {
			return nil, outcome.Refused("every shard must answer, and %s", silence)
		}
		if !chart.Shards[i].Held && !slices.Contains(chart.Damaged(), i) {
			continue
		}
		var kept []kv.Span
		for _, giver := range chart.Shards[:i] {
			kept = append(kept, giver.Keeps...)
		}
		if chart.Shards[i].Empty {
			if err := s.client.Hold(ctx, i); err != nil {
				return nil, err
			}
		}
		if err := s.client.Claim(ctx, i, kept...); err != nil {
			return nil, err
		}
		names = append(names, chart.Name(i))
	}
}

// prepareRecovery returns once the shard with a given server may go back in time. In
// a move it could then own slots again that the newest shard has been granted, and
// clients ask the giver first. So they are told that the move is over: they ask only
// the newest shard, and wait for the slots that have yet to reach it.
func (s *stores) prepareRecovery(ctx context.Context, server string) error {
	safe, err := s.endMove(ctx, server)
	if err == nil && !sleep.For(ctx, time.Until(safe)) {
		return fmt.Errorf("clients may follow the map of an earlier move for %v more", time.Until(safe).Round(time.Second))
	}
	return err
}

// endMove returns the time after which no client asks a giver first. A node that has
// not heard of the map by the end of its lease serves nothing, and an operation that
// began before then is given up after kv.Patience.
func (s *stores) endMove(ctx context.Context, server string) (safe time.Time, err error) {
	s.editing.Lock()
	defer s.editing.Unlock()
	chart, err := s.lookFrom(ctx, s.shards.Load())
	if err != nil {
		return safe, err
	}
	switch last := len(chart.Shards) - 1; {
	case last < 1 || slices.Contains(chart.Map.Shards[last], server):
		return safe, nil
	case !chart.Map.Moving || chart.Shards[last].Empty:
	case !chart.Shards[last].Answered():
		return safe, outcome.Refused("records are moving to %s, which does not answer; start or recover that one first", chart.Name(last))
	default:
		err = s.replace(chart.Map.Settled(), false)
	}
	return s.moved.Add(s.reign.state().Lease + kv.Patience), err
}
