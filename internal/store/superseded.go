package store

import (
	"context"
	"maps"
	"sync"
	"sync/atomic"

	"github.com/placewell/placewell/internal/base/fanout"
	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/manage"
	"github.com/placewell/placewell/internal/store/shard"
)

// A server is a client of the other shards, and must use no majority that an operator has given up; see kv.Generations.
// The managers may reach it only through its followers, so it takes their word by every way that it comes, and keeps the latest.

// requirements holds what the managers last required of the other shards.
type requirements struct {
	asking atomic.Bool

	mu    sync.Mutex
	least kv.Generations
	since uint64 // the kv.Stopwatch at which least was true, or 0
	// generation is the shard's own, and met the kv.Stopwatch by which it had begun.
	generation, met uint64
}

// requireAsReminded takes a reminder whose Since is by this server's stopwatch.
func (s *server) requireAsReminded(reminder manage.Reminder) {
	r := &s.required
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.since < reminder.Since && reminder.Since <= kv.Stopwatch() {
		r.least, r.since = reminder.Generations, reminder.Since
		s.peers.SetGenerations(r.least)
	}
}

// requireBefore is called before the shard enters a generation. The call may have been delayed, so it withdraws nothing.
func (s *server) requireBefore(next kv.Generation) {
	if next.Least == nil {
		return
	}
	r := &s.required
	r.mu.Lock()
	defer r.mu.Unlock()
	least := maps.Clone(next.Least)
	for id, number := range r.least {
		least[id] = max(least[id], number)
	}
	r.least, r.since = least, kv.Stopwatch()
	r.generation, r.met = next.Number, r.since
	s.peers.SetGenerations(least)
}

// predate reports whether the requirements may be from before a generation that the shard is in, as those of a new leader may.
// A server that no manager has ever reminded has none to wait for.
func (r *requirements) predate(generation uint64) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if generation != r.generation {
		r.generation, r.met = generation, kv.Stopwatch()
	}
	return r.since != 0 && r.since < r.met
}

func (r *requirements) stale() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.since != 0 && kv.Stopwatch()-r.since > uint64(staleAfter)
}

// borrowRequirements asks the shard's other servers once a tick, for as long as the managers do not reach this one.
func (s *server) borrowRequirements(ctx context.Context, of kv.Settings) {
	r := &s.required
	if of.Map == nil || len(of.Map.Shards) == 1 || !r.stale() || r.asking.Swap(true) {
		return
	}
	go func() {
		defer r.asking.Store(false)
		defer sleep.For(ctx, shard.TickEvery)
		ctx, cancel := context.WithTimeout(ctx, stallAfter)
		defer cancel()
		fanout.All(of.Map.Shards[of.Index], func(address string) (manage.Reminder, error) { return s.recallAt(ctx, address, of.ID(), kv.Appeal{}) })
	}()
}
