// Package memory is a store that lives and dies with its process, for `go run .` and for tests. It is one
// shard on a B-tree, so package shard gives each operation the meaning that it has in a cluster.
package memory

import (
	"bytes"
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/shard"
)

// Store is a kv.Store.
type Store struct {
	// KeepsCommands is that of shard.Batch. It must be set before the store is used.
	KeepsCommands bool

	mu     sync.Mutex
	rows   *tree
	writes uint64
	// freed is closed and replaced whenever a lock is resolved.
	freed     chan struct{}
	deadlocks kv.Deadlocks
}

// New returns an empty store. It starts no goroutine.
func New() *Store {
	s := &Store{rows: newTree(), freed: make(chan struct{})}
	only := &kv.Map{Epoch: 1, Shards: [][]string{{"memory:1"}}, Moving: true}
	if err := s.configure(kv.Settings{Map: only, Format: kv.RowFormat}); err != nil {
		panic(err)
	}
	return s
}

// RaiseFloor makes the store refuse writes from versions below the given one.
func (s *Store) RaiseFloor(_ context.Context, version uint64) error {
	return s.configure(kv.Settings{Floor: version})
}

func (s *Store) configure(want kv.Settings) (rejected error) {
	_, err := s.run(func(b *shard.Batch) { rejected = b.Configure(want) })
	return cmp.Or(err, rejected)
}

// run commits a batch. It returns a channel that is closed once a later batch has resolved a lock.
func (s *Store) run(work func(*shard.Batch)) (freed <-chan struct{}, _ error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	b := shard.NewBatch(s.rows, nil)
	b.SetWallClock(kv.InstantOf(time.Now()))
	b.KeepsCommands = s.KeepsCommands
	work(b)
	changes, _, err := b.Finish()
	if err != nil {
		return nil, outcome.Refused("store: %w", err)
	}
	s.rows.Commit(changes, func(error) {})
	if len(b.Freed) > 0 {
		close(s.freed)
		s.freed = make(chan struct{})
	}
	return s.freed, nil
}

// answer runs a request until it is not blocked.
func (s *Store) answer(ctx context.Context, r kv.Request, reads bool) (answer kv.Answer, _ error) {
	if err := r.Validate(); err != nil {
		return kv.Answer{}, err
	}
	r.Guess = false
	began, waited := time.Now(), time.Duration(0)
	for asked := began; ctx.Err() == nil; {
		var ended []kv.Lock
		freed, err := s.run(func(b *shard.Batch) {
			if reads {
				answer = b.Get(&r)
			} else {
				s.writes++
				r.Ticket = kv.Ticket{Sequence: s.writes, Settled: s.writes}
				answer = b.Swap(&r)
			}
			ended = b.Ended
		})
		if err != nil {
			return kv.Answer{}, err
		}
		if len(ended) > 0 {
			_ = kv.Conclude(context.WithoutCancel(ctx), s, ended) // Whoever meets a lock that is left resolves it.
		}
		if answer.Status != kv.Blocked {
			answer.Value, answer.Waited = bytes.Clone(answer.Value), waited
			r.EndWait(ctx, s, waited)
			return answer, answer.Status.Err()
		}
		if r.Txn().ID != 0 && waited >= kv.MaxLockWait {
			return kv.Answer{Waited: waited}, kv.ErrLongWait
		}
		r.NoteBlocked()
		select {
		case <-freed:
		case <-ctx.Done():
		case asked = <-time.After(time.Until(asked.Add(kv.WoundAfter))):
			if aborted, _ := s.deadlocks.Unblock(ctx, s, r.Key, []kv.Txn{r.Txn()}); len(aborted) > 0 {
				return kv.Answer{Waited: time.Since(began)}, kv.ErrAborted
			}
		}
		waited = time.Since(began)
	}
	return kv.Answer{Waited: time.Since(began)}, expired(ctx)
}

// expired returns a refusal if ctx has ended.
func expired(ctx context.Context) error {
	if ctx.Err() == nil {
		return nil
	}
	return outcome.Refused("store: %w", ctx.Err())
}

// Get implements kv.Store.
func (s *Store) Get(ctx context.Context, key kv.Key) (kv.Record, error) {
	answer, err := s.answer(ctx, kv.Request{Write: kv.Write{Key: key}}, true)
	return answer.Record, err
}

// Swap implements kv.Store.
func (s *Store) Swap(ctx context.Context, w kv.Write) (kv.Record, bool, error) {
	answer, err := s.answer(ctx, kv.Request{Write: w}, false)
	return answer.Record, err == nil && answer.Status == kv.OK, err
}

// Step implements kv.Store.
func (s *Store) Step(ctx context.Context, w kv.Write, step kv.Step) (kv.Answer, error) {
	return s.answer(ctx, kv.Request{Write: w, Step: &step}, step.Reads())
}

// Dismiss implements kv.Store.
func (s *Store) Dismiss(_ context.Context, holder uint64) error {
	_, err := s.run(func(b *shard.Batch) { b.Swap(kv.Dismissal(holder)) })
	return err
}

// Scan implements kv.Store.
func (s *Store) Scan(ctx context.Context, space string, visit func(name string, r kv.Record) error) error {
	return kv.ScanFrom(ctx, s, kv.Listing{From: kv.Key{Space: space}}, visit)
}

// List implements kv.Store.
func (s *Store) List(ctx context.Context, from kv.Listing) (page kv.Page, _ error) {
	if err := cmp.Or(kv.Key{Space: from.From.Space}.Validate(), expired(ctx)); err != nil {
		return page, err
	}
	var locked []kv.Key
	_, err := s.run(func(b *shard.Batch) {
		page = b.Page(from, kv.Slots)
		locked = b.Locked
	})
	if err == nil {
		err = page.Reread(locked, func(key kv.Key) (kv.Record, error) {
			if from.PassesLocks {
				return s.getPast(ctx, key)
			}
			return s.Get(ctx, key)
		})
	}
	for i, e := range page.Entries {
		page.Entries[i].Value = bytes.Clone(e.Value)
	}
	return page, err
}

// getPast needs no wait first, since every lock of a transaction that has ended is resolved at once.
func (s *Store) getPast(ctx context.Context, key kv.Key) (kv.Record, error) {
	if record, err := kv.ReadPast(ctx, s, key); err == nil {
		return record, nil
	}
	return s.Get(ctx, key)
}

// Tend implements kv.Store.
func (s *Store) Tend(ctx context.Context, chore kv.Chore) (kv.Page, error) {
	page, answer := chore.Page, kv.Answer{}
	if err := expired(ctx); err != nil {
		return page, err
	}
	_, err := s.run(func(b *shard.Batch) {
		if chore.KeepFor > 0 {
			page, _ = b.Expiring(&chore)
		}
		page.Entries, answer = b.Tend(&chore, page.Entries)
	})
	return page, cmp.Or(err, answer.Status.Err())
}

// MayDefer implements kv.Deferrer.
func (*Store) MayDefer() bool { return true }

// HasFormat implements kv.Formatted.
func (*Store) HasFormat(format uint64) bool { return format <= kv.RowFormat }

// Map implements kv.Store.
func (s *Store) Map() *kv.Map { return nil }
