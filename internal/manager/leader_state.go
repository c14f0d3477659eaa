package manager

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/cluster/lease"
	"github.com/placewell/placewell/internal/cluster/notice"
	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/manager/evacuation"
	"github.com/placewell/placewell/internal/manager/fleet"
	"github.com/placewell/placewell/internal/manager/planner"
	"github.com/placewell/placewell/internal/manager/quotes"
	"github.com/placewell/placewell/internal/manager/records"
	"github.com/placewell/placewell/internal/manager/rollout"
	"github.com/placewell/placewell/internal/manager/storekeeper"
	"github.com/placewell/placewell/internal/manager/traffic"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/transport/pki"
)

// What the log holds.
const (
	rolloutsKey = admin.RolloutsKey
	controlsKey = records.Key[admin.Controls]("controls")
	// releaseKeys is numbered by a build's origin, planKeys by version, and
	// holderKeys, which gives machines' names, by incarnation.
	releaseKeys = admin.ReleaseKeys
	planKeys    = records.Family[*planner.State]("plan")
	holderKeys  = records.Family[string]("holder")
)

// A leaderState is the soft state of one leader.
type leaderState struct {
	*manager
	term uint64
	// began is when it became the leader.
	began time.Time
	// logID identifies the managers' group.
	logID uint64
	// descent has the parts of the cluster's identity that are logged.
	descent pki.Cluster
	ctx     context.Context
	end     context.CancelCauseFunc
	jobs    sync.WaitGroup
	// changed rings whenever anything that a job reads has changed.
	changed sleep.Bell

	fleet      *fleet.Fleet
	roster     *roster
	revoker    *revoker
	healer     *healer
	inventory  *machineInventory
	traffic    traffic.Meter
	judging    judging
	mirror     mirrorWatch
	controls   atomic.Pointer[admin.Controls]
	secrets    atomic.Pointer[admin.Secrets]
	evacuation atomic.Pointer[evacuation.Plan]
	gateways   atomic.Pointer[admin.Gateways]
	tableUsers atomic.Pointer[tableUsers]
	stores     *storekeeper.Keeper
	notices    notice.Board
	// raised says that the log is in this release's format.
	raised atomic.Bool
	// restorer is the value of records.Restorer.
	restorer atomic.Pointer[string]
	// alone is the value of aloneKey.
	alone atomic.Uint64
	// oldMoves counts the modules started by the moves of versions that are gone.
	oldMoves atomic.Uint64

	// deciding is held from reading the rollouts or controls until their
	// successor has been logged. It is taken before mu.
	deciding sleep.Mutex

	// mu is on the path of every lease, so it is never held across I/O or planning.
	mu       sync.Mutex
	driver   *rollout.Driver
	releases map[control.Version]*control.Release
	placers  map[control.Version]*placer
	// plans holds what earlier leaders logged.
	plans map[control.Version]*planner.State
	// waiting says what the active rollout waits for.
	waiting     string
	assignments assignments
	// recall is the latest recall of rights. It stays when that ends, which spares sending every node new orders.
	recall lease.Recall
}

// load reads the log.
func (r *leaderState) load() error {
	group, _ := r.group.Status()
	r.logID = group.Group
	log, release, err := r.group.Pin()
	if err != nil {
		return err
	}
	defer release()
	state, err1 := r.loggedRollouts(log)
	controls, err2 := controlsKey.Get(log)
	shards, err3 := storekeeper.MapKey.Get(log)
	restore, err4 := r.unfinishedRestore()
	holders, err5 := holderKeys.All(log)
	releases, err6 := releaseKeys.All(log)
	plans, err7 := planKeys.All(log)
	listings, err8 := listingKeys.All(log)
	raised, errRaised := upgradedKey.Get(log)
	r.raised.Store(raised)
	migrated, errMigrated := migratedKey.Get(log)
	alone, errAlone := aloneKey.Get(log)
	r.alone.Store(alone)
	restorer, errRestorer := records.Restorer.Get(log)
	r.restorer.Store(&restorer)
	servers, errServers := serversKey.Get(log)
	users, errUsers := tableUsersKey.Get(log)
	r.tableUsers.Store(&users)
	if err := errors.Join(r.loadDescent(log), errRestorer, errServers, errUsers, errRaised, errMigrated, errAlone, err1, err2, err3, err4, err5, err6, err7, err8, r.enforceLogged()); err != nil {
		return err
	}
	if state == nil {
		// Later leaders must wait out leases of the same length.
		if err := r.commit(rolloutsKey.Set(&rollout.State{Lease: r.Lease}), newLineage()); err != nil {
			return err
		}
		return r.load()
	}
	if restore != nil {
		if err := r.commit(unlistedKey.Set(true), storekeeper.OutdateMarks(log)); err != nil {
			return err
		}
		if err := r.finishRestore(state, shards, restore); err != nil {
			return err
		}
		return r.load()
	}

	r.driver = rollout.NewDriver(clock.Now(), state, slices.Collect(maps.Keys(holders)))
	// A standby puts off the start of the window, so it is no longer than that.
	r.driver.RollbackWindow, r.driver.Standby = r.RollbackWindow, min(r.Standby, cmp.Or(r.RollbackWindow, r.Standby))
	if err := errors.Join(r.unseal(releases), r.loadSecrets(log), r.resealPlans(plans, migrated)); err != nil {
		return err
	}
	r.releases, r.plans, r.placers = releases, plans, map[control.Version]*placer{}
	r.controls.Store(&controls)
	r.evacuation.Store(new(evacuation.Plan))
	r.roster, r.inventory, r.stores = newRoster(r, holders), newCensus(r, listings), r.newStorekeeper(shards)
	r.revoker = newRevoker(r)
	delete(holders, lease.Stranger)
	r.fleet = fleet.New(state.Lease, slices.Collect(maps.Values(holders)), r.changed.Ring)
	for _, l := range listings {
		if !l.Left {
			r.fleet.Reserve(control.Machine{Name: l.Name, Address: l.Address, Boot: l.Boot, Incarnation: l.Incarnation})
		}
	}
	r.healer = newHealer(r, servers)
	if !migrated {
		if err := r.migrate(); err != nil {
			return err
		}
	}
	_ = r.requireUpgraded("") // A new cluster is upgraded before its first command. Otherwise awaitUpgrade tries again.
	return nil
}

func (r *leaderState) newStorekeeper(shards *kv.Map) *storekeeper.Keeper {
	return storekeeper.New(r.ctx, storekeeper.Leader{
		Logger: r.Logger, Dialer: r.Dialer, Credential: r.Credential, Authority: r.Authority, Notices: &r.notices,
		Log: r.group.State, Commit: r.commit, End: r.end, Deciding: r.deciding, Rollouts: r.state, Changed: &r.changed,
		Confirm: r.confirm, Witnesses: r.storeWitnesses, Upgraded: r.upgraded, RequireUpgraded: r.requireUpgraded,
		CheckNewShard: r.checkNewShard, UnfitToLead: r.unfitToLead, HoldLeads: r.HoldLeads,
		Fleet:   func() fleet.Snapshot { return r.fleet.Snapshot() },
		Advance: func(next *rollout.State) error { return r.advance(next, nil) },
	}, shards)
}

// run returns when the leader's term has ended and its jobs have stopped.
func (r *leaderState) run() {
	r.mu.Lock()
	r.matchPlacers()
	r.mu.Unlock()
	r.jobs.Go(func() { r.fleet.Run(r.ctx) })
	r.jobs.Go(r.awaitUpgrade)
	r.jobs.Go(r.reseal)
	r.jobs.Go(r.roster.run)
	r.jobs.Go(r.revoker.run)
	r.jobs.Go(r.inventory.run)
	r.jobs.Go(r.stores.Run)
	r.jobs.Go(r.stores.WatchImports)
	r.jobs.Go(r.stores.SweepReturnedCopies)
	r.jobs.Go(r.healer.run)
	r.jobs.Go(r.watchPaths)
	r.jobs.Go(r.watchHearing)
	r.jobs.Go(r.runJudge)
	r.jobs.Go(func() { repeat(r.ctx, &r.changed, (&rolloutRunner{leaderState: r}).pass) })
	r.jobs.Go(func() { repeat(r.ctx, &r.changed, (&exitWatcher{leaderState: r}).pass) })
	r.jobs.Go(func() { repeat(r.ctx, &r.changed, (&dispatcher{leaderState: r}).pass) })
	<-r.ctx.Done()
	r.mu.Lock() // matchPlacers starts no job after this
	r.placers = nil
	r.mu.Unlock()
	r.jobs.Wait()
}

// commit logs writes. If their fate is unknown the leader's term ends, since its state
// may no longer be the log's; the next one starts from the log.
func (r *leaderState) commit(writes ...records.Write) error { return r.commitAs(r.format(), writes...) }

func (r *leaderState) commitAs(format records.Format, writes ...records.Write) error {
	if r.ctx.Err() != nil {
		return outcome.Refused("no longer leading: %w", context.Cause(r.ctx))
	}
	err := records.Commit(r.ctx, r.group, r.term, format, r.sealQuotes(writes)...)
	if errors.Is(err, outcome.ErrUnknown) {
		r.end(err)
	}
	return err
}

// confirm proves, by a quorum round that begins now, that this manager still leads.
func (r *leaderState) confirm(ctx context.Context) error {
	term, err := r.group.Confirm(ctx)
	if err == nil && (term != r.term || r.ctx.Err() != nil) {
		return outcome.Refused("manager %s no longer leads", r.Address)
	}
	return err
}

func (r *leaderState) state() *rollout.State {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.driver.State()
}

// release returns that of the build with the given origin, or nil if the log no longer has it.
func (r *leaderState) release(origin control.Version) *control.Release {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.releases[origin]
}

// cutting reports whether a cut is scheduled. An election would then hold requests.
func (r *leaderState) cutting() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.driver.Scheduled()
}

// advance logs next in place of the present state, with the release of a new
// build if there is one, and deletes those of builds that can no longer run.
// The caller holds r.deciding.
func (r *leaderState) advance(next *rollout.State, added *control.Release, also ...records.Write) error {
	writes := append([]records.Write{rolloutsKey.Set(next)}, also...)
	if added != nil {
		writes = append(writes, r.storeRelease(added.Version, added))
	}
	kept := map[control.Version]*control.Release{}
	r.mu.Lock()
	before := r.driver.State()
	for _, build := range next.Builds() {
		kept[build.Origin] = cmp.Or(r.releases[build.Origin], added)
	}
	for origin := range r.releases {
		if kept[origin] == nil {
			writes = append(writes, releaseKeys.Key(origin).Delete())
		}
	}
	r.mu.Unlock()
	writes = append(writes, r.judging.notesFor(before, next)...)
	if err := r.commit(writes...); err != nil {
		return err
	}

	r.mu.Lock()
	r.driver.Committed(clock.Now(), next)
	r.releases = kept
	r.matchPlacers()
	if before.Active().Version != next.Active().Version || before.Active().Phase != next.Active().Phase {
		r.waiting = ""
	}
	r.mu.Unlock()
	r.changed.Ring()
	for _, now := range next.Rollouts {
		if now.Phase != before.Find(now.ID).Phase {
			r.Logger.Info("rollout", "version", now.Version, "phase", now.Phase, "reason", quotes.Omit(now.Reason))
		}
	}
	return nil
}

// members returns the managers' addresses.
func (m *manager) members() []string {
	status, _ := m.group.Status()
	var addresses []string
	for _, member := range status.Members {
		addresses = append(addresses, member.Address)
	}
	return addresses
}
