// Package storekeeper is the leading manager's side of the store. It keeps the shard map, and runs these jobs side by side:
//
//	storekeeper.go  installs shards and raises their floors
//	watch.go        keeps the shard map true to the shards
//	progress.go     remembers how far each shard has come
//	reminders.go    reminds the shards' servers of that
//	inquiry.go      asks the machines whether a shard that has restarted lacks writes
//	databases.go    lets older rows go on only in a new PostgreSQL cluster
//	seals.go        keeps the catalog of schemas true to the records
//	histories.go    keeps a copy of the tables' fields in the store
//	backup.go       gives out the plan of the continuous backup
//	backup_age.go   measures the continuous backup
//	leads.go        moves the shards' leads
//	expiry.go       has old records deleted
//	tasks.go        counts the stored tasks
package storekeeper

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/cluster/notice"
	"github.com/placewell/placewell/internal/manager/fleet"
	"github.com/placewell/placewell/internal/manager/records"
	"github.com/placewell/placewell/internal/manager/rollout"
	"github.com/placewell/placewell/internal/replica"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/manage"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// storeRetry is the pause before a failed command to the shards is repeated.
const storeRetry = 250 * time.Millisecond

// Leader is all that a Keeper uses of the manager that it belongs to.
type Leader struct {
	Logger     *slog.Logger
	Dialer     *rpc.Dialer
	Credential *pki.Credential
	Authority  *pki.Authority
	Notices    *notice.Board
	Fleet      func() fleet.Snapshot
	// Witnesses returns the machines that may be using the store.
	Witnesses func() []Witness

	// Log reads the managers' state, and Commit changes it. End ends the leader's term.
	Log    func() replica.Getter
	Commit func(...records.Write) error
	End    func(cause error)
	// Confirm proves, by a quorum round that begins now, that this manager still leads.
	Confirm func(context.Context) error
	// Deciding is held from reading the Rollouts until Advance has logged their successor.
	Deciding sync.Locker
	Rollouts func() *rollout.State
	Advance  func(*rollout.State) error
	// Changed is rung when the map or the floor has changed.
	Changed *sleep.Bell

	// Upgraded reports whether the log may hold this release's parts. RequireUpgraded tries to make that so.
	Upgraded        func() bool
	RequireUpgraded func(what string) error
	// CheckNewShard may refuse a shard's servers.
	CheckNewShard func(ctx context.Context, servers []string) error
	// UnfitToLead returns the servers that should lead no shard.
	UnfitToLead func() map[string]bool
	// HoldLeads is as in manager.Config.
	HoldLeads bool
}

// A Keeper keeps the shard map for one leader's term, and makes the shards match it and the version floor.
type Keeper struct {
	leader Leader
	ctx    context.Context // ends with the term
	client *manage.Client
	shards atomic.Pointer[kv.Map]
	// topology is what the shards last said, and discovered rings with each new one.
	topology   atomic.Pointer[manage.Topology]
	discovered sleep.Bell
	// silentSince is when the shards stopped all answering, or nil.
	silentSince atomic.Pointer[time.Time]
	// floor has been raised on every shard, and wantedFloor should be.
	floor, wantedFloor atomic.Uint64
	work               sleep.Bell
	// Editing is held from reading the map until its successor is logged. It is
	// never taken with Leader.Deciding held.
	Editing sleep.Mutex
	began   time.Time    // when this manager began to lead
	notices shardNotices // only watch uses it
	// restoreSeen is no earlier than the last announcement of a restore. Editing guards it.
	restoreSeen time.Time
	progress    progress
	inquiries   inquiries
	// remembered is the latest map that a node has on its disk, and doubted the last that was not taken.
	// Postponed is the last that could not be judged, because a shard was silent.
	remembered, doubted, postponed atomic.Pointer[kv.Map]
	// tasks holds the latest []queue.Backlog.
	tasks   atomic.Value
	lookout taskLookout

	knownExpiries knownExpiries
	backup        backupState
}

// New returns a Keeper of the logged map, which may be nil, for the term that ends with ctx.
func New(ctx context.Context, leader Leader, shards *kv.Map) *Keeper {
	k := &Keeper{leader: leader, ctx: ctx, Editing: sleep.NewMutex(), began: time.Now(), restoreSeen: time.Now()}
	k.inquiries.open = map[kv.Doubt]*inquiry{}
	var err error
	if k.progress.shards, err = progressKey.Get(leader.Log()); err != nil {
		leader.End(err)
	}
	k.shards.Store(shards)
	k.client = manage.NewClient(leader.Dialer, rand.Uint64())
	k.client.SetMap(shards)
	return k
}

// Map returns the shard map, which is nil until a shard has been added.
func (k *Keeper) Map() *kv.Map { return k.shards.Load() }

// Floor returns the version floor that every shard has taken.
func (k *Keeper) Floor() control.Version { return k.floor.Load() }

// DemandFloor has the shards refuse the writes of earlier versions.
func (k *Keeper) DemandFloor(version control.Version) {
	if version > k.wantedFloor.Load() {
		k.wantedFloor.Store(version)
		k.work.Ring()
	}
}

// Run returns when the term has ended and the jobs have stopped.
func (k *Keeper) Run() {
	defer k.client.Close()
	var jobs sync.WaitGroup
	jobs.Go(func() { k.persist("raising the store's version floor", &k.work, k.raiseFloor) })
	jobs.Go(func() { k.persist("checking the store's shards", &k.work, k.watch) })
	jobs.Go(func() { k.persist("moving slots", &k.discovered, k.install) })
	jobs.Go(func() { k.persist("copying the tables' fields to the store", &k.discovered, k.syncHistories) })
	jobs.Go(func() { k.persist("reading the store's schemas", &k.discovered, k.audit) })
	jobs.Go(func() { k.persist("giving out the backup's plan", &k.work, k.spreadBackupPlan) })
	jobs.Go(func() { k.persist("logging how far the shards have come", &k.discovered, k.logProgress) })
	jobs.Go(func() { k.persist("following silent shards", new(sleep.Bell), k.followSilentShards) })
	jobs.Go(k.remindServers)
	if !k.leader.HoldLeads {
		jobs.Go(k.balanceLeads)
	}
	jobs.Go(k.expire)
	jobs.Go(k.watchTasks)
	jobs.Wait()
}

// persist runs job at each ring and every lookEvery, and sooner after a failure.
func (k *Keeper) persist(what string, bell *sleep.Bell, job func(context.Context) error) {
	for ctx := k.ctx; ctx.Err() == nil; {
		work := bell.Next()
		if err := job(ctx); err == nil {
			sleep.AtMost(ctx, lookEvery, work)
		} else if sleep.For(ctx, storeRetry) {
			k.leader.Logger.Warn(what, "cause", err)
		}
	}
}

func (k *Keeper) raiseFloor(ctx context.Context) error {
	wanted := k.wantedFloor.Load()
	if wanted <= k.floor.Load() {
		return nil
	}
	if k.shards.Load() != nil {
		if err := k.client.RaiseFloor(ctx, wanted); err != nil {
			return err
		}
	}
	k.floor.Store(wanted)
	k.leader.Changed.Ring()
	return nil
}

// install sets up the shard that is being added, and waits a while for it to fill.
// It leaves a damaged store alone, since it would take a lost shard for a new one.
func (k *Keeper) install(ctx context.Context) error {
	topology := k.latest()
	if topology == nil || topology.Map == nil || !topology.Map.Moving || topology.Fault() != "" {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, 2*kv.RetryTimeout)
	defer cancel()
	if err := k.sealNewest(ctx, topology); err != nil {
		return err
	}
	if k.awaitsNewestBase(topology) {
		return k.client.SetUpNewest(ctx, topology.Map)
	}
	if err := k.client.Install(ctx, topology.Map); errors.Is(err, context.DeadlineExceeded) {
		return nil
	} else if err != nil {
		return err
	}
	k.Editing.Lock()
	defer k.Editing.Unlock()
	if k.shards.Load() != topology.Map || k.unshippedLeaver(topology) >= 0 || k.restoring() {
		return nil
	}
	return k.replace(topology.Map.Settled(), false)
}
