package manager

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/placewell/placewell/internal/control"
	"github.com/placewell/placewell/internal/kv"
	"github.com/placewell/placewell/internal/sleep"
)

// storeRetry is the pause before a failed command to the shards is repeated.
const storeRetry = 250 * time.Millisecond

// stores keeps the shard map, and makes the shards match it and the version floor.
type stores struct {
	reign  *reign
	client *kv.Client
	shards atomic.Pointer[kv.Map]
	// floor has been raised on every shard, and wantedFloor should be.
	floor, wantedFloor atomic.Uint64
	work               sleep.Bell
	// editing is held from reading the map until its successor is logged.
	editing sync.Mutex
}

func newStores(r *reign, shards *kv.Map) *stores {
	s := &stores{reign: r}
	s.shards.Store(shards)
	s.client = kv.NewClient(r.Dialer, rand.Uint64())
	s.client.SetMap(shards)
	return s
}

func (s *stores) demandFloor(version control.Version) {
	if version > s.wantedFloor.Load() {
		s.wantedFloor.Store(version)
		s.work.Ring()
	}
}

func (s *stores) run() {
	defer s.client.Close()
	var jobs sync.WaitGroup
	jobs.Go(func() { s.persist("raising the store's version floor", s.raiseFloor) })
	jobs.Go(func() { s.persist("adding a shard", s.install) })
	jobs.Wait()
}

// persist runs job whenever there may be work, and again until it succeeds.
func (s *stores) persist(what string, job func(context.Context) error) {
	for ctx := s.reign.ctx; ctx.Err() == nil; {
		work := s.work.Next()
		if err := job(ctx); err == nil {
			sleep.AtMost(ctx, time.Hour, work)
		} else if sleep.For(ctx, storeRetry) {
			s.reign.Logger.Warn(what, "cause", err)
		}
	}
}

func (s *stores) raiseFloor(ctx context.Context) error {
	wanted := s.wantedFloor.Load()
	if wanted <= s.floor.Load() {
		return nil
	}
	if err := s.client.RaiseFloor(ctx, wanted); err != nil {
		return err
	}
	s.floor.Store(wanted)
	s.reign.changed.Ring()
	return nil
}

func (s *stores) install(ctx context.Context) error {
	moving := s.shards.Load()
	if moving == nil || !moving.Moving {
		return nil
	}
	if err := s.client.Install(ctx, moving); err != nil {
		return err
	}
	_, err := s.edit(func(m *kv.Map) (*kv.Map, error) { return m.Settled(), nil })
	return err
}

// add starts to add a shard, unless the map has it already.
func (s *stores) add(ctx context.Context, servers []string) (*kv.Map, error) {
	return s.edit(func(m *kv.Map) (*kv.Map, error) {
		if m != nil && slices.ContainsFunc(m.Shards, func(shard []string) bool { return slices.Equal(shard, servers) }) {
			return m, nil
		}
		next, err := m.Add(servers)
		if err != nil {
			return nil, err
		}
		// A mistyped address must not reach the log. The error is not wrapped,
		// since a refusal would make the operator's client try again.
		if err := s.client.Probe(ctx, servers); err != nil {
			return nil, fmt.Errorf("the new shard's servers: %s", err.Error())
		}
		return next, nil
	})
}

// move changes one server's address, unless that has been done.
func (s *stores) move(from, to string) (*kv.Map, error) {
	return s.edit(func(m *kv.Map) (*kv.Map, error) {
		if m == nil {
			return nil, errors.New("the cluster has no store")
		}
		if servers := slices.Concat(m.Shards...); slices.Contains(servers, to) && !slices.Contains(servers, from) {
			return m, nil
		}
		return m.Replace(from, to)
	})
}

func (s *stores) edit(change func(*kv.Map) (*kv.Map, error)) (*kv.Map, error) {
	s.editing.Lock()
	defer s.editing.Unlock()
	old := s.shards.Load()
	next, err := change(old)
	if err != nil || next == old {
		return next, err
	}
	if err := s.reign.commit(storesKey.Set(next)); err != nil {
		return nil, err
	}
	// The client learns first, so that no floor can miss a shard that nodes use.
	s.client.SetMap(next)
	s.shards.Store(next)
	s.work.Ring()
	s.reign.changed.Ring()
	return next, nil
}
