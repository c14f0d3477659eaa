package sim

import (
	"errors"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/testing/bubble"
)

// lagFollowers has the first shard's commits take so long. It gets there in steps, since a sudden silence would cause an election.
func (s *starvedStore) lagFollowers(commit time.Duration) (end func()) {
	const steps = 20
	leader := s.leader(s.shards[0])
	lag := func(delay time.Duration) {
		for _, server := range s.shards[0] {
			if server != leader {
				s.network.Lag(server.address, delay)
			}
		}
	}
	var ramp sync.WaitGroup
	ramp.Go(func() {
		for step := range time.Duration(steps) {
			lag(commit / 2 * (step + 1) / steps)
			time.Sleep(100 * time.Millisecond)
		}
	})
	return func() { ramp.Wait(); lag(0) }
}

// callsElsewhere sends bookings, and returns the calls that the other shards got for each.
func (s *starvedStore) callsElsewhere(length time.Duration) float64 {
	others := slices.Concat(s.shards[1:]...)
	before, first := s.total(others, "calls_total"), s.nextID
	s.send(length)
	return (s.total(others, "calls_total") - before) / float64(s.nextID-first)
}

func (s *starvedStore) firstShardsSlot() (slot int) {
	for s.gateways[0].process.LikelyOwner(slot) != 0 {
		slot++
	}
	return slot
}

// A write waits for a place among the batches and then for its own, so it takes over 2 s.
// A link to a follower carries 256 KiB in each round trip. A much higher rate would fill that, and hold up the leader's heartbeats.
func TestAShardWhoseCommitsTakeOverASecondAbortsNothingAndLoadsNoOther(t *testing.T) {
	t.Parallel()
	eachStarvedSeedOf(t, 3, *seeds/40, func(s *starvedStore) {
		s.rate = 300
		usual := s.callsElsewhere(time.Second)
		end := s.lagFollowers(1400 * time.Millisecond)
		if calls := s.callsElsewhere(7 * time.Second); calls > 1.25*usual {
			s.Errorf("a booking took %.2f calls at the other shards, and %.2f before", calls, usual)
		}
		if repairs := s.repairs(); repairs > 15 {
			s.Errorf("the gateways had to finish %d commits, though nothing was lost", repairs)
		}
		if _, err := s.newBookingMachine("newcomer").process.Get(s.Context(), kv.Pin(kv.TxnSpace, s.firstShardsSlot(), "")); err != nil {
			s.Errorf("a new client could not read: %v", err)
		}
		end()
		s.rate = bookingRate
		recovered := time.Now().Add(6 * time.Second)
		s.send(7 * time.Second)
		s.expect(func(r *result) time.Duration {
			switch {
			case r.due.After(recovered):
				return 50 * time.Millisecond
			case !s.onFirstShard(r.key()):
				return 4 * time.Second
			}
			return 0
		})
	})
}

// The commits that were staged with a write for that shard keep their locks, and their gateways try to abort them.
func TestWaitsForAShardThatCommitsNothingCostTheOthersLittle(t *testing.T) {
	t.Parallel()
	eachStarvedSeedOf(t, 3, *seeds/40, func(s *starvedStore) {
		usual := s.callsElsewhere(time.Second)
		end := s.lagFollowers(4 * time.Second)
		s.send(16 * time.Second)
		if calls := s.callsElsewhere(2 * time.Second); calls > 5*usual { // It was over 30 times as many when every abort waited in its shard.
			s.Errorf("a booking took %.2f calls at the other shards, and %.2f before", calls, usual)
		}
		end()
		recovered := time.Now().Add(6 * time.Second)
		s.send(7 * time.Second)
		s.clients.Wait()
		var done, unknown, sold int64
		for _, r := range s.results {
			spared := r.due.After(recovered) || !s.onFirstShard(r.key(), r.writes()[0].Key, r.writes()[1].Key)
			switch {
			case spared && (r.err != nil || r.took > time.Second):
				s.Fatalf("%+v, due at %v, took %v and ended with %v", r.order, r.due.Sub(s.began), r.took, r.err)
			case r.err == nil:
				done++
			case errors.Is(r.err, outcome.ErrUnknown):
				unknown++
			}
		}
		time.Sleep(2 * kv.MaxTxnTime) // The hunt frees the holds that nobody waits for.
		for n := range sailings {
			least, most, err := kv.Txn{}.Count(s.Context(), s.gateways[0].process, sailing(n))
			if must.Pass(s, err); least != most {
				s.Errorf("sailing %d still has holds, and has sold from %d to %d", n, least, most)
			}
			sold += least
		}
		if sold < done || sold > done+unknown {
			s.Errorf("%d were sold, by %d bookings that were done and %d unknown", sold, done, unknown)
		}
	})
}

func TestALongWaitAsksSeldomAndItsDeadlockIsStillBrokenSoon(t *testing.T) {
	t.Parallel()
	for _, firstToWait := range []int{0, 1} {
		bubble.Test(t, func(t *testing.T) {
			s := newStore(t, 1, nearby)
			time.Sleep(5 * time.Second) // The managers raise the rows' format.
			ctx, client, servers := t.Context(), s.newBookingMachine("machine").process, s.shards[0]
			keys := [2]kv.Key{{Space: "rows", Name: "a"}, {Space: "rows", Name: "b"}}
			var txns [2]kv.Txn
			for i := range txns {
				txns[i] = kv.NewTxn(keys[i].Slot(), uint64(i+1))
				must.Pass(t, txns[i].Begin(ctx, client, kv.Writer{}))
				must.Have(txns[i].Lock(ctx, client, kv.Writer{}, keys[i]))(t)
			}
			var errs [2]error
			var waits sync.WaitGroup
			cross := func(i int) {
				waits.Go(func() { _, errs[i] = txns[i].Lock(ctx, client, kv.Writer{}, keys[1-i]) })
			}
			cross(firstToWait)
			time.Sleep(time.Second)
			before := s.total(servers, "calls_total")
			time.Sleep(time.Second)
			if calls := s.total(servers, "calls_total") - before; calls > 30 {
				t.Errorf("a wait cost %v calls in its second second", calls)
			}
			began := time.Now()
			cross(1 - firstToWait)
			waits.Wait()
			if took := time.Since(began); errs[0] != nil || !errors.Is(errs[1], kv.ErrAborted) || took > 700*time.Millisecond {
				t.Errorf("the deadlock ended after %v with %v", took, errs)
			}
		})
	}
}
