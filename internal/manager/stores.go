package manager

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/store/kv"
)

// storeRetry is the pause before a failed command to the shards is repeated.
const storeRetry = 250 * time.Millisecond

// stores keeps the shard map, and makes the shards match it and the version floor.
type stores struct {
	leaderState *leaderState
	client      *kv.Client
	shards      atomic.Pointer[kv.Map]
	// topology is what the shards last said, and discovered rings with each new one.
	topology   atomic.Pointer[kv.Topology]
	discovered sleep.Bell
	// silentSince is when the shards stopped all answering, or nil.
	silentSince atomic.Pointer[time.Time]
	// floor has been raised on every shard, and wantedFloor should be.
	floor, wantedFloor atomic.Uint64
	work               sleep.Bell
	// editing is held from reading the map until its successor is logged. It is
	// never taken with leaderState.deciding held.
	editing lock
	began   time.Time    // when this manager began to lead
	notices shardNotices // only watch uses it
	// seen has the mark that each shard last showed to watch.
	seen map[kv.ShardID]kv.Mark
	// remembered is the latest map that a node has on its disk, and doubted the last that was not taken.
	// Postponed is the last that could not be judged, because a shard was silent.
	remembered, doubted, postponed atomic.Pointer[kv.Map]
	// tasks holds the latest []queue.Backlog.
	tasks atomic.Value
}

func newStores(r *leaderState, shards *kv.Map) *stores {
	s := &stores{leaderState: r, editing: newLock(), began: time.Now(), seen: map[kv.ShardID]kv.Mark{}}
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
	jobs.Go(func() { s.persist("raising the store's version floor", &s.work, s.raiseFloor) })
	jobs.Go(func() { s.persist("checking the store's shards", &s.work, s.watch) })
	jobs.Go(func() { s.persist("moving slots", &s.discovered, s.install) })
	jobs.Go(func() { s.persist("reading the store's schemas", &s.discovered, s.audit) })
	jobs.Go(func() { s.persist("giving out the backup's plan", &s.work, s.spreadBackupPlan) })
	jobs.Go(s.balanceLeads)
	jobs.Go(s.expire)
	jobs.Go(s.watchTasks)
	jobs.Wait()
}

// persist runs job at each ring and every lookEvery, and sooner after a failure.
func (s *stores) persist(what string, bell *sleep.Bell, job func(context.Context) error) {
	for ctx := s.leaderState.ctx; ctx.Err() == nil; {
		work := bell.Next()
		if err := job(ctx); err == nil {
			sleep.AtMost(ctx, lookEvery, work)
		} else if sleep.For(ctx, storeRetry) {
			s.leaderState.Logger.Warn(what, "cause", err)
		}
	}
}

func (s *stores) raiseFloor(ctx context.Context) error {
	wanted := s.wantedFloor.Load()
	if wanted <= s.floor.Load() {
		return nil
	}
	if s.shards.Load() != nil {
		if err := s.client.RaiseFloor(ctx, wanted); err != nil {
			return err
		}
	}
	s.floor.Store(wanted)
	s.leaderState.changed.Ring()
	return nil
}

// install sets up the shard that is being added, and waits a while for it to fill.
// It leaves a damaged store alone, since it would take a lost shard for a new one.
func (s *stores) install(ctx context.Context) error {
	topology := s.latest()
	if topology == nil || topology.Map == nil || !topology.Map.Moving || topology.Fault() != "" {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, 2*kv.RetryTimeout)
	defer cancel()
	if err := s.sealNewest(ctx, topology); err != nil {
		return err
	}
	if err := s.client.Install(ctx, topology.Map); errors.Is(err, context.DeadlineExceeded) {
		return nil
	} else if err != nil {
		return err
	}
	s.editing.Lock()
	defer s.editing.Unlock()
	if s.shards.Load() != topology.Map {
		return nil
	}
	return s.replace(topology.Map.Settled(), false)
}

// add starts to add a shard, unless the store has it already. Servers that hold
// one which the log has not heard of lead the managers back to its whole store.
// An error from a shard is not wrapped, since a refusal makes the operator's client try again.
func (s *stores) add(ctx context.Context, servers []string) (*kv.Map, error) {
	if _, err := (*kv.Map)(nil).Add(servers); err != nil {
		return nil, err
	}
	s.editing.Lock()
	defer s.editing.Unlock()
	if s.unwitnessed() {
		return nil, outcome.Refused(awaitingWitnesses)
	}
	if s.shards.Load() == nil {
		if _, err := s.rediscover(ctx); err != nil {
			return nil, err
		}
	}
	known, err := s.startFrom(s.client.Inspect(ctx, servers), servers)
	if err != nil {
		return nil, err
	}
	topology, err := s.discoverFrom(ctx, known)
	if err != nil {
		return nil, err
	}
	has := topology.Map != nil && slices.ContainsFunc(topology.Map.Shards, func(shard []string) bool { return kv.SameServers(shard, servers) })
	if standing, err := awaited(topology, has); standing != nil || err != nil {
		return standing, err
	}
	next, err := topology.Map.Add(servers)
	if err != nil {
		return nil, err
	}
	// A mistyped address must not reach the log.
	if err := s.client.Probe(ctx, servers); err != nil {
		return nil, fmt.Errorf("the new shard's servers: %s", err.Error())
	}
	if topology.Map != nil {
		if err := cmp.Or(s.leaderState.requireUpgraded("moving slots"), s.client.RequireRelease(ctx, next)); err != nil {
			return nil, err
		}
	}
	if err := cmp.Or(s.checkNewShard(ctx, servers), s.checkBackedUp(ctx, next, servers[0])); err != nil {
		return nil, err
	}
	return next, s.replace(next, topology.Map == nil)
}

// startFrom returns the map from which to look for the store, given what some servers hold.
func (s *stores) startFrom(held kv.Inspection, servers []string) (*kv.Map, error) {
	known, theirs, index := s.shards.Load(), held.Settings.Map, held.Settings.Index
	if theirs == nil {
		return known, nil
	}
	if held.Members != nil && !kv.SameServers(held.Members, servers) {
		return nil, fmt.Errorf("%s holds a shard whose servers are %s; name them all", servers[0], strings.Join(held.Members, ","))
	}
	last, err := s.lastEpoch()
	switch store := (&kv.Map{Epoch: last}).Store(); {
	case err != nil:
		return nil, err
	case theirs.Store() < store:
		return nil, fmt.Errorf("%s holds a shard of a store that a later one has replaced; start these servers empty", servers[0])
	case known != nil && theirs.Store() > store && s.answers():
		return nil, fmt.Errorf("%s holds a shard of a later store than the one in use; to change to it, first run `placewell shard forget`", servers[0])
	case known != nil && theirs.Store() == store && index < len(known.Shards):
		if known.Removed(index) {
			return nil, fmt.Errorf("%s holds shard %d, which has been removed; start these servers empty", servers[0], index+1)
		}
		if topology := s.latest(); topology != nil && topology.Shards[index].Answered() {
			return known, nil
		}
		theirs = known
	}
	from := theirs.Clone()
	from.Shards[index] = servers
	return from, from.Validate()
}

// answers reports whether some shard of the map answered when it was last asked.
func (s *stores) answers() bool {
	topology := s.latest()
	return topology != nil && slices.ContainsFunc(topology.Shards, kv.Inspection.Answered)
}

// move changes one server's address, unless that has been done.
func (s *stores) move(ctx context.Context, from, to string) (*kv.Map, error) {
	s.editing.Lock()
	defer s.editing.Unlock()
	topology, err := s.rediscover(ctx)
	if err != nil {
		return nil, err
	}
	if topology.Map == nil {
		return nil, errors.New("the cluster has no store")
	}
	if servers := slices.Concat(topology.Map.Shards...); slices.Contains(servers, to) && !slices.Contains(servers, from) {
		return topology.Map, nil
	}
	next, err := topology.Map.Replace(from, to)
	if err != nil {
		return nil, err
	}
	return next, s.replace(next, false)
}

// lastEpoch returns the epoch of the latest map that the log has had.
func (s *stores) lastEpoch() (uint64, error) {
	if m := s.shards.Load(); m != nil {
		return m.Epoch, nil
	}
	return forgottenKey.Get(s.leaderState.group.State())
}

// replace gives next its epoch and logs it. With fresh, it begins another store.
// The caller holds s.editing.
func (s *stores) replace(next *kv.Map, fresh bool) error {
	last, err := s.lastEpoch()
	if err != nil {
		return err
	}
	if fresh {
		disowned, err := disownedKey.Get(s.leaderState.group.State())
		if err != nil {
			return err
		}
		last = max(last, disowned)
	}
	next.Stamp(last, time.Since(s.leaderState.Credential.Founded()), fresh)
	if err := s.leaderState.commit(storesKey.Set(next)); err != nil {
		return err
	}
	// The client learns first, so that no floor can miss a shard that nodes use.
	s.client.SetMap(next)
	s.shards.Store(next)
	s.work.Ring()
	s.leaderState.changed.Ring()
	return nil
}
