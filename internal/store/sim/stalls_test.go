package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/store/kv"
)

const stall = 120 * time.Millisecond

func (s *starvedStore) followers() []*server {
	leader := s.leader(s.shards[0])
	return slices.DeleteFunc(slices.Clone(s.shards[0]), func(x *server) bool { return x == leader })
}

// stallApart has the first shard's servers stall. Each follower does so at least least before or after the leader, and one at most most.
func (s *starvedStore) stallApart(least, most time.Duration) {
	leader, followers := s.leader(s.shards[0]), s.followers()
	began := time.Now().Add(-stall - time.Duration(s.random.Int64N(int64(2*stall))))
	s.starve(0, stall)
	s.network.ShiftStalls(leader.address, began)
	for i, most := range []time.Duration{most, stall} {
		apart := least + time.Duration(s.random.Int64N(int64(most-least)))
		s.network.ShiftStalls(followers[i].address, began.Add(pick(s.world, apart, -apart)))
	}
}

// Late receipts must not be given up, nor late writes barred. Either costs several more writes, in series.
func TestAShardThatStallsGetsNoMoreCalls(t *testing.T) {
	for name, c := range map[string]struct {
		least, most time.Duration
		limit       func(*result) time.Duration
	}{
		"a majority runs together": {0, stall * 2 / 3, func(*result) time.Duration { return 8 * stall }},
		// Each of a booking's two writes then waits for the leader, for a round of earlier batches, for a follower and for the
		// leader again. That is over 5 stalls, and a standing queue, for which the booking may have to wait its turn.
		"they run in turn": {stall * 2 / 3, stall, func(r *result) time.Duration { return 11*stall + min(r.held, 6*stall) }},
	} {
		t.Run(name, func(t *testing.T) {
			eachStarvedSeed(t, 1+*seeds/40, func(s *starvedStore) {
				usual := s.send(time.Second)
				s.stallApart(c.least, c.most)
				if calls := s.send(3 * time.Second); calls > 1.25*usual { // A few looks for staged writes are repeated.
					s.Errorf("a booking took %.2f calls, and %.2f before the stalls", calls, usual)
				}
				s.expect(c.limit)
				if repairs := s.repairs(); repairs > 0 {
					s.Errorf("the gateways had to finish %d commits, though nothing was lost", repairs)
				}
			})
		})
	}
}

// The followers acknowledge batches, but their receipts stay away, as when they stall in between.
// Each client waits for the few that it is owed by then, and then does without them.
func TestAShardThatStallsHasNoCommitRepaired(t *testing.T) {
	eachStarvedSeed(t, 1+*seeds/80, func(s *starvedStore) {
		s.send(time.Second)
		followers := addresses(s.followers())
		s.network.Sever(func(from, to string) bool { return slices.Contains(followers, from) && isMachine(to) })
		s.send(3 * time.Second)
		waits := 0
		s.expect(func(r *result) time.Duration {
			if r.took >= kv.ReceiptTimeout {
				waits++
			}
			return 4 * stall
		})
		if clients := 2 * len(s.gateways); waits == 0 || waits > 3*clients {
			s.Errorf("%d bookings waited for a receipt, at %d clients", waits, clients)
		}
		if repairs := s.repairs(); repairs > 0 {
			s.Errorf("the gateways had to finish %d commits, though nothing was lost", repairs)
		}
	})
}
