package store

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/placewell/placewell/internal/base/pace"
	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/shard"
)

// A deciding shard resolves the locks of its transactions on other shards in rounds, soon after they end.
// Nothing depends on that but speed. Whoever meets a lock resolves it, and each shard hunts for the rest.

const (
	// A round sends a message to each shard, so in the long run rounds are roundPerShard
	// apart for each shard of the store. After a quiet spell, roundBurst need not wait.
	roundPerShard = 2 * time.Millisecond
	roundBurst    = 8
	// roundTimeout bounds a round, which must outlast a slow shard's answers. What it cuts short is found by the hunt.
	roundTimeout = kv.RetryTimeout
	// peerTimeout bounds a question, or a page of the hunt.
	peerTimeout = 3 * time.Second
	// Every shard hunts, even if it has met no transaction, since a move or a restore can bring it locks.
	huntEvery = kv.MaxTxnTime
	// After each page, a hunt rests for huntRest times as long as that took to read.
	huntRest = 50
)

type resolver struct {
	due chan struct{}

	mu    sync.Mutex
	ended []kv.Lock
	// staged has the commits whose writes some round is looking for, or will. Each that waits for one asks again and
	// again, which must not add to the load of the slow shard that it waits for.
	staged map[kv.Txn]bool
}

// add takes the locks of the transactions that a committed batch has ended.
func (r *resolver) add(locks []kv.Lock) {
	if len(locks) == 0 {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	locks = slices.DeleteFunc(locks, func(l kv.Lock) bool { return l.Fate == kv.Staged && r.staged[l.Txn] })
	r.ended = append(r.ended, locks...)
	r.noteStaged(locks, true)
	sleep.Wake(r.due)
}

// noteStaged needs mu.
func (r *resolver) noteStaged(locks []kv.Lock, sought bool) {
	if r.staged == nil {
		r.staged = map[kv.Txn]bool{}
	}
	for _, l := range locks {
		if l.Fate == kv.Staged && sought {
			r.staged[l.Txn] = true
		} else if l.Fate == kv.Staged {
			delete(r.staged, l.Txn)
		}
	}
}

// end is given the locks of a round that is over.
func (r *resolver) end(locks []kv.Lock) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.noteStaged(locks, false)
}

func (r *resolver) take() (locks []kv.Lock) {
	r.mu.Lock()
	defer r.mu.Unlock()
	locks, r.ended = r.ended, nil
	return locks
}

// noteTransactions returns the locks to resolve once b has committed. A server
// does not connect to the other shards until a batch has met a transaction.
func (s *server) noteTransactions(b *shard.Batch) (ended []kv.Lock) {
	if b.Transacted {
		s.peers.SetMap(b.Settings().Map)
		s.lockWaits.noteFreed(b.Freed)
	}
	return b.Ended
}

// runResolver starts rounds until ctx ends. They overlap, so that a shard which is down holds up no other's locks.
func (s *server) runResolver(ctx context.Context) {
	var rounds sync.WaitGroup
	defer rounds.Wait()
	for bucket := (pace.Bucket{Burst: roundBurst}); ; {
		select {
		case <-ctx.Done():
			return
		case <-s.resolver.due:
		}
		bucket.Every = roundPerShard * time.Duration(len(s.peers.Map().Shards))
		time.Sleep(bucket.Wait(time.Now()))
		bucket.Spend(time.Now())
		locks := s.resolver.take()
		rounds.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, roundTimeout)
			defer cancel()
			_ = kv.Conclude(ctx, s.peers, locks) // The hunt finds what this leaves.
			s.resolver.end(locks)
		})
	}
}

func (s *server) unblock(ctx context.Context, key kv.Key, waiters []kv.Txn) []kv.Txn {
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	aborted, _ := s.lockWaits.deadlocks.Unblock(ctx, s.peers, key, waiters) // It is repeated for as long as anyone waits.
	return aborted
}

// runHunts hunts until ctx ends. A server that cannot serve keeps trying, so it hunts as soon as it takes over.
func (s *server) runHunts(ctx context.Context) {
	for sleep.For(ctx, huntEvery) {
		s.hunt(ctx)
	}
}

// hunt goes once through the rows of transactions.
func (s *server) hunt(ctx context.Context) {
	for found := (shard.Leftovers{}); ; {
		var rest time.Duration
		var shards *kv.Map
		err := s.viewRecords(ctx, nil, func(v *shard.View) {
			began := time.Now()
			found, shards = v.Hunt(found.Next, began), v.Settings().Map
			rest = min(huntRest*time.Since(began), huntEvery)
		})
		if err != nil {
			return
		}
		if found.Rows > 0 {
			s.peers.SetMap(shards)
			s.clearLeftovers(ctx, found)
		}
		if found.Next == "" || !sleep.For(ctx, rest) {
			return
		}
	}
}

// clearLeftovers ignores failures, since the next hunt finds what they leave.
func (s *server) clearLeftovers(ctx context.Context, found shard.Leftovers) {
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	var both sync.WaitGroup
	both.Go(func() { _ = kv.Conclude(ctx, s.peers, found.Decided) })
	both.Go(func() { _ = kv.ClearEnded(ctx, s.peers, found.Overdue) })
	both.Wait()
}
