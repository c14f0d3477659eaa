package manager

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/manager/records"
	"github.com/placewell/placewell/internal/store/kv"
)

// This file holds the operator's ways on from a store that has lost disks.

// forgottenKey holds the epoch of the last map of a store that was given up.
const forgottenKey = records.Key[uint64]("forgotten-stores")

// disownedKey holds an epoch above those of all stores that were begun before a restore that forgot the
// shards. No node leads the managers back to one of them, but the operator may, with `shard add`.
const disownedKey = records.Key[uint64]("disowned-stores")

// forget gives up the store. Nodes go on using it until they are told of another.
func (s *stores) forget() error {
	s.editing.Lock()
	defer s.editing.Unlock()
	// The command that adds a shard asks again until the move ends. It would take the old store
	// back, or found an empty one on its servers.
	if t := s.latest(); s.shards.Load() != nil && s.shards.Load().Moving && (t == nil || t.Silence() == "" && t.Fault() == "") {
		return errors.New("a shard is being added; wait for that, or stop its servers")
	}
	if err := s.leaderState.commit(forgetting(s.shards.Load())...); err != nil {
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
	if s.unwitnessed() {
		return nil, outcome.Refused(awaitingWitnesses)
	}
	for i := 0; ; i++ {
		topology, err := s.rediscover(ctx)
		if err != nil || i >= len(topology.Shards) {
			return names, err
		}
		if silence := topology.Silence(); silence != "" {
			return nil, outcome.Refused("every shard must answer, and %s", silence)
		}
		if !topology.Shards[i].Held && !slices.Contains(topology.Damaged(), i) {
			continue
		}
		// The other shards must stop replaying answers before this one serves without their writes.
		loss := kv.Loss{Shard: i, ID: rand.Uint64() | 1}
		for to, other := range topology.Shards {
			if other.Answered() {
				if err := s.client.ReportLoss(ctx, to, loss); err != nil {
					return nil, err
				}
			}
		}
		var kept []kv.Span
		for _, giver := range topology.Shards[:i] {
			kept = append(kept, giver.Keeps...)
		}
		if topology.Shards[i].Empty {
			if err := s.client.Hold(ctx, i); err != nil {
				return nil, err
			}
		}
		if err := s.client.Claim(ctx, i, kept...); err != nil {
			return nil, err
		}
		names = append(names, topology.Name(i))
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
// began before then is given up after kv.RetryTimeout.
func (s *stores) endMove(ctx context.Context, server string) (safe time.Time, err error) {
	s.editing.Lock()
	defer s.editing.Unlock()
	topology, err := s.rediscover(ctx)
	if err != nil {
		return safe, err
	}
	switch last := len(topology.Shards) - 1; {
	case last < 1 || slices.Contains(topology.Map.Shards[last], server):
		return safe, nil
	case !topology.Map.Moving || topology.Shards[last].Empty:
	case !topology.Shards[last].Answered():
		return safe, outcome.Refused("records are moving to %s, which does not answer; start or recover that one first", topology.Name(last))
	default:
		err = s.replace(topology.Map.Settled(), false)
	}
	return s.moved.Add(s.leaderState.state().Lease + kv.RetryTimeout), err
}
