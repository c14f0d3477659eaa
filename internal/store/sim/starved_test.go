package sim

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/gateway/ledger"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/testing/bubble"
	"github.com/placewell/placewell/internal/transport/pki"
)

// A starvedStore has shards, whose first can be starved, and machines that take bookings at a steady rate.
type starvedStore struct {
	*world
	gateways []*bookingMachine
	rate     float64 // in a second
	nextID   int
	clients  sync.WaitGroup

	mu      sync.Mutex
	results []*result
}

type result struct {
	order
	due time.Time
	// held is the part of took before it was last admitted.
	took, held time.Duration
	err        error
}

const bookingRate, sailings = 120, 20

func newStarvedStore(t *testing.T, seed uint64, shards int) *starvedStore {
	s := &starvedStore{world: newStore(t, seed, nearby), rate: bookingRate}
	for range shards - 1 {
		s.addShard()
	}
	time.Sleep(5 * time.Second) // The managers raise the rows' format.
	for i := range 16 {
		s.gateways = append(s.gateways, s.newBookingMachine(fmt.Sprint("machine-", i)))
	}
	// A client subscribes to a shard's receipts when it first needs them, and misses any that come before that.
	for range 2 {
		time.Sleep(time.Second / 2)
		for _, m := range s.gateways {
			for id := range 8 * shards {
				m.process.Leader(ledgerKey(id))
				m.ledger.PrepareOverlap(m.ledger.NewAttempt(ledgerKey(id), ledger.Fingerprint{}, requestTimeout), nil)
			}
		}
	}
	time.Sleep(time.Second / 2)
	return s
}

func (s *starvedStore) starve(cost, stall time.Duration) {
	for _, server := range s.shards[0] {
		s.network.Starve(server.address, cost, stall)
	}
}

// send sends bookings for a time, of which every other is critical, and returns the calls that the first shard got for each.
// A client repeats a refused one at any machine, almost at once, for up to 10 s.
func (s *starvedStore) send(length time.Duration) (calls float64) {
	before, first := s.total(s.shards[0], "calls_total"), s.nextID
	for end := time.Now().Add(length); time.Now().Before(end); s.nextID++ {
		time.Sleep(time.Duration(s.random.ExpFloat64() * float64(time.Second) / s.rate))
		r := &result{order: order{s.nextID, s.random.IntN(sailings), kv.Priority(s.nextID % 2)}, due: time.Now()}
		random := rand.New(rand.NewPCG(s.seed, uint64(r.id)))
		s.clients.Go(func() {
			for pause := time.Duration(0); ; pause = min(2*pause+2*time.Millisecond, 400*time.Millisecond) {
				r.err = s.gateways[random.IntN(len(s.gateways))].book(s.Context(), r.order, func() { r.held = time.Since(r.due) })
				if r.took = time.Since(r.due); !errors.Is(r.err, outcome.ErrRefused) || r.took > 10*time.Second {
					break
				}
				time.Sleep(pause)
			}
			s.mu.Lock()
			defer s.mu.Unlock()
			s.results = append(s.results, r)
		})
	}
	return (s.total(s.shards[0], "calls_total") - before) / float64(s.nextID-first)
}

func (s *starvedStore) onFirstShard(keys ...kv.Key) bool {
	return slices.ContainsFunc(keys, func(key kv.Key) bool { return s.gateways[0].process.LikelyOwner(key.Slot()) == 0 })
}

// expect waits for the clients. Each booking must have been made once, or else refused, and within its limit, unless that is 0.
func (s *starvedStore) expect(limit func(*result) time.Duration) {
	s.clients.Wait()
	time.Sleep(time.Second) // The last locks are resolved.
	var sold [sailings]int64
	for _, r := range s.results {
		limit := limit(r)
		if !s.onFirstShard(r.key(), r.writes()[0].Key, r.writes()[1].Key) {
			limit = 50 * time.Millisecond
		}
		if r.err == nil {
			sold[r.sailing]++
		}
		if limit > 0 && (r.err != nil || r.took > limit) || r.err != nil && !errors.Is(r.err, kv.ErrBusy) {
			s.Fatalf("%+v, due at %v, took %v and ended with %v", r.order, r.due.Sub(s.began), r.took, r.err)
		}
	}
	for n, want := range sold {
		least, most, err := kv.Txn{}.Count(s.Context(), s.gateways[0].process, sailing(n))
		if must.Pass(s, err); least != want || most != want {
			s.Errorf("sailing %d has sold from %d to %d, and %d bookings were done", n, least, most, want)
		}
	}
}

func eachStarvedSeed(t *testing.T, runs int, run func(*starvedStore)) {
	eachStarvedSeedOf(t, 2, runs, run)
}

func eachStarvedSeedOf(t *testing.T, shards, runs int, run func(*starvedStore)) {
	for seed := range uint64(runs) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			bubble.Test(t, func(t *testing.T) { run(newStarvedStore(t, seed, shards)) })
		})
	}
}

func (s *starvedStore) repairs() (count int64) {
	for _, m := range s.gateways {
		count += m.repairs.Load()
	}
	return count
}

func TestAShardThatIsOverloadedServesCriticalWorkAndRecovers(t *testing.T) {
	eachStarvedSeed(t, *seeds/16, func(s *starvedStore) {
		usual := s.send(time.Second)
		for _, manager := range s.managers {
			manager.crash() // They would move the lead, which holds up every write.
		}
		s.starve(2600*time.Microsecond, 0)
		if calls := s.send(9 * time.Second); calls > usual {
			s.Errorf("a booking took %.2f calls, and %.2f before the overload", calls, usual)
		}
		s.starve(0, 0)
		recovered := time.Now().Add(5 * time.Second)
		s.send(6 * time.Second)
		s.expect(func(r *result) time.Duration {
			switch {
			case r.due.After(recovered):
				return 50 * time.Millisecond
			case !s.onFirstShard(r.key()): // It is not paced, so its time shows the queue.
				return 2 * time.Second
			case r.priority == kv.Critical:
				return 10 * time.Second
			}
			return 0
		})
	})
}

// The median booking takes 340 ms if the jobs do not yield, and over a second if their turns share no packets.
func TestJobsYieldToBookings(t *testing.T) {
	eachStarvedSeed(t, *seeds/16, func(s *starvedStore) {
		s.send(time.Second)
		s.starve(1200*time.Microsecond, 0)
		ctx, stop := context.WithCancel(s.Context())
		var jobs sync.WaitGroup
		var written atomic.Int64
		for i := range 800 {
			store, key := s.gateways[i%4].process, kv.Key{Space: "report", Name: fmt.Sprint("row-", i)}
			jobs.Go(func() {
				for s.onFirstShard(key) && ctx.Err() == nil {
					kv.Yield(ctx, store, key.Slot(), kv.Background)
					if _, _, err := store.Swap(ctx, kv.Write{Key: key, Always: true}); err == nil {
						written.Add(1)
					}
				}
			})
		}
		s.send(5 * time.Second)
		settled, before := time.Now(), written.Load()
		s.send(5 * time.Second)
		stop()
		jobs.Wait()
		s.clients.Wait()
		var times []time.Duration
		for _, r := range s.results {
			if r.due.After(settled) && s.onFirstShard(r.key()) {
				times = append(times, r.took)
			}
		}
		slices.Sort(times)
		if median, rows := times[len(times)/2], written.Load()-before; median > 280*time.Millisecond || rows < 500 {
			s.Errorf("the median booking took %v, while the jobs wrote %d rows", median, rows)
		}
	})
}

// Its commits take about 0.5 s, so those that are under way outlast the usual pause for a successor.
func TestASlowLeaderCanHandOver(t *testing.T) {
	eachStarvedSeed(t, *seeds/16, func(s *starvedStore) {
		for _, manager := range s.managers {
			manager.crash()
		}
		slow := s.leader(s.shards[0])
		heir := s.shards[0][(slices.Index(s.shards[0], slow)+1)%groupSize]
		asker := s.newClient(pki.Manager, s.network.Join(s.Context(), "asker", nearby))
		must.Have(asker.Describe(s.Context(), slow.address))(s)
		s.starve(2600*time.Microsecond, 0)
		var load sync.WaitGroup
		load.Go(func() { s.send(4 * time.Second) })
		time.Sleep(2 * time.Second)
		err := asker.HandOver(s.Context(), slow.address, heir.address)
		load.Wait()
		s.starve(0, 0)
		s.clients.Wait()
		must.Pass(s, err)
		if leader := s.leader(s.shards[0]); leader != heir {
			s.Errorf("%s leads, and not %s", leader.address, heir.address)
		}
	})
}
