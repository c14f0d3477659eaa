package storekeeper

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/placewell/placewell/internal/cluster/schema"
	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/manager/records"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/manage"
)

// The managers keep the plan of the continuous backup, and repeat it to every store server. So a server that
// has restarted, or has just been given a seat, needs no flag, and the target's keys are on no store's disk.
//
// Only an operator gives an order, and a stop is one too. The shards keep the date of the last, and refuse any earlier
// one. So managers that have gone back in time, or have no plan at all, cannot stop, move or shorten a backup.

const (
	backupKey = records.Key[storedPlan]("backup-plan")
	// doubtedPlanKey is set from a restore of the managers until every shard has shown that it knows no later order.
	doubtedPlanKey = records.Key[bool]("backup-plan-doubted")
	// unwitnessedPlanKey is set too if no shard was obeying the plan. One that takes it from these managers then proves nothing.
	unwitnessedPlanKey = records.Key[bool]("backup-plan-unwitnessed")
)

var (
	errOtherStore   = errors.New("it was started for another store; run `placewell backup start` with an empty target")
	errOtherKey     = errors.New("it was started under another manager.json; run `placewell backup start` with an empty target")
	errTakenBack    = errors.New("it was stopped when the store was forgotten; run `placewell backup start` again")
	errLaterOrder   = errors.New("the managers have lost its last order, so nothing is pruned, and a server that restarts ships nothing; run `placewell backup start` again")
	errDoubtedOrder = errors.New("the managers were restored, and may have lost its last order, so nothing is pruned; run `placewell backup start` again")
)

type storedPlan struct {
	// Store is the only one that the plan is for. A drill that restores the managers beside the
	// real ones has another, and so does not write to the real backup.
	Store uint64
	// Plan has no secret key. Sealed is that key, under the managers' credential.
	Plan   manage.BackupPlan
	Sealed []byte
	// Stop is the date of an order to stop, and Retention that of the plan which it ended. Plan is then zero.
	Stop      kv.Instant    `cbor:",omitempty"`
	Retention time.Duration `cbor:",omitempty"`
	// Servers are those that were last given the plan.
	Servers []string `cbor:",omitempty"`
	// Forgotten has the servers of forgotten stores that are yet to be told to stop, each with the date of that order.
	Forgotten map[string]kv.Instant `cbor:",omitempty"`
}

func (s storedPlan) given() kv.Instant { return max(s.Plan.Given, s.Stop) }

// DoubtBackupPlan returns the write for a log that may have lost orders.
func DoubtBackupPlan() records.Write { return doubtedPlanKey.Set(true) }

// PlanBackup serves admin.OpPlanBackup.
func (k *Keeper) PlanBackup(ctx context.Context, plan manage.BackupPlan) (none struct{}, _ error) {
	defer k.work.Ring()
	shards := k.shards.Load()
	switch {
	case plan.Stops():
	case shards == nil:
		return none, errors.New("the cluster has no store")
	default:
		if err := k.client.RequireEmbedded(ctx, shards); err != nil {
			return none, errors.New(err.Error()) // A refusal would be repeated without end.
		}
	}
	topology, err := k.Discover(ctx)
	if err != nil {
		return none, err
	}
	k.backup.planning.Lock()
	defer k.backup.planning.Unlock()
	old, err := backupKey.Get(k.leader.Log())
	if err != nil {
		return none, err
	}
	// The date just after an order's is kept for the stop that follows if its store is forgotten.
	given := max(kv.InstantOf(time.Now()), old.given()+2, lastOrder(topology).Plan+2)
	retention := max(old.Plan.Retention, old.Retention, lastOrder(topology).Retention)
	if plan.AtLeastAsBefore {
		plan.Retention = max(plan.Retention, retention)
	}
	next := storedPlan{Stop: given, Retention: retention, Forgotten: old.Forgotten}
	if !plan.Stops() {
		sealed := k.leader.Authority.Seal([]byte(plan.Target.SecretKey))
		plan.Target.SecretKey = ""
		next = storedPlan{
			Store: shards.Store(), Plan: manage.BackupPlan{Given: given, Target: plan.Target, Retention: plan.Retention}, Sealed: sealed,
			Servers: slices.Concat(shards.Shards...), Forgotten: old.Forgotten,
		}
	}
	return none, k.leader.Commit(backupKey.Set(next), doubtedPlanKey.Delete(), unwitnessedPlanKey.Delete())
}

// lastOrder returns the progress of a shard that knows of no earlier order than any other.
func lastOrder(topology *manage.Topology) (last kv.BackupProgress) {
	for _, in := range topology.Shards {
		if in.Backup.Plan > last.Plan {
			last = in.Backup
		}
	}
	return last
}

// backupPlan returns the last order that the managers or a shard know of, which is zero if there is none.
// An error says why the operator must give it again.
func (k *Keeper) backupPlan(topology *manage.Topology) (manage.BackupPlan, error) {
	now := kv.InstantOf(time.Now()) // It is read first, in case the process is paused.
	doubted, err1 := doubtedPlanKey.Get(k.leader.Log())
	stored, err2 := backupKey.Get(k.leader.Log())
	plan, last := stored.Plan, lastOrder(topology)
	outdated := last.Plan > stored.given()
	switch err := errors.Join(err1, err2); {
	case err != nil:
		return manage.BackupPlan{}, err
	case !plan.Stops() && last.Plan == plan.Given+1:
		return plan, errTakenBack
	case outdated && last.Stopped():
		return manage.BackupPlan{Given: last.Plan}, nil
	case outdated && (plan.Stops() || last.Target != plan.Target.Location):
		target := manage.BackupTarget{Location: cmp.Or(last.Target, "an unknown target")}
		return manage.BackupPlan{Given: last.Plan, Target: target, Retention: last.Retention}, errLaterOrder
	case plan.Stops():
		return manage.BackupPlan{Given: stored.Stop}, nil
	case stored.Store != topology.Map.Store():
		return plan, errOtherStore
	case outdated:
		plan.Given, plan.Retention = last.Plan, last.Retention
	}
	secret, err := k.leader.Authority.Unseal(stored.Sealed)
	if err != nil {
		return plan, errOtherKey
	}
	plan.Target.SecretKey = string(secret)
	if doubted || outdated {
		return plan, errDoubtedOrder
	}
	plan.InForce = now
	return plan, nil
}

// shipsDespite reports whether a plan is given out although backupPlan returned err. Shipping destroys nothing, and to wait might.
func shipsDespite(err error) bool { return err == nil || errors.Is(err, errDoubtedOrder) }

// checkBackedUp refuses a new shard that would end the continuous backup, given one of its servers.
func (k *Keeper) checkBackedUp(ctx context.Context, next *kv.Map, server string) error {
	if k.backsUp(&manage.Topology{Map: next}) {
		if d, _ := k.client.Describe(ctx, server); d.Database != "" { // It has just answered a probe.
			return errors.New("a PostgreSQL shard cannot be part of the continuous backup; run `placewell backup stop` first")
		}
	}
	return nil
}

// unshippedLeaver returns a shard that is being removed, and whose last commits the backup has yet to get, or -1.
// Its servers have the only copy of that log, so the removal must not end.
func (k *Keeper) unshippedLeaver(topology *manage.Topology) int {
	plan, err := k.backupPlan(topology)
	for _, i := range topology.Map.Present() {
		p := topology.Shards[i].Backup
		if backedUp := !plan.Stops() && (shipsDespite(err) || p.Chain != ""); backedUp && !p.Ended && topology.Map.Spans(i) == nil {
			return i
		}
	}
	return -1
}

// checkLeaverShips fails if a removal has only the backup left to wait for, and that has a problem.
func (k *Keeper) checkLeaverShips(topology *manage.Topology) error {
	i := k.unshippedLeaver(topology)
	if i < 0 || !topology.Shards[i].Answered() || len(topology.Shards[i].Keeps) > 0 {
		return nil
	}
	if h := k.backupHealth(topology); h != nil && h.Problem != "" && h.AgeSeconds > backupLate.Seconds() {
		return fmt.Errorf("shard %d leaves once the backup has its last writes, so keep its servers running, and repeat the command after "+
			"you have mended or stopped the backup: %s", i+1, h.Problem)
	}
	return nil
}

// spreadBackupPlan gives every server the last order, and takes the backup's measure.
func (k *Keeper) spreadBackupPlan(ctx context.Context) error {
	topology := k.latest()
	if topology == nil {
		return nil
	}
	forgotten, err := k.followStore(topology)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, lookEvery)
	defer cancel()
	var calls sync.WaitGroup
	defer calls.Wait()
	for address, given := range forgotten {
		calls.Go(func() {
			if k.client.PlanBackup(ctx, address, manage.BackupPlan{Given: given}) == nil {
				k.backup.told.Store(address, given)
			}
		})
	}
	if topology.Map == nil {
		return nil
	}
	var unlogged error
	if plan, err := k.backupPlan(topology); shipsDespite(err) && plan.Given != 0 && (err == nil || anyHeard(topology)) { // Status shows the error.
		plan, unlogged = k.followChains(topology, plan)
		for _, address := range slices.Concat(topology.Map.Shards...) {
			// A server that is away needs no plan, and a shard that has none shows in the backup's age.
			calls.Go(func() { _ = k.client.PlanBackup(ctx, address, plan) })
		}
		for i, in := range topology.Shards {
			// A leader whose account came through a follower gets the plan that way.
			if in.Answered() && in.Server == "" && topology.Map == k.shards.Load() {
				calls.Go(func() { _ = k.client.PlanBackupAtLeader(ctx, i, plan) })
			}
		}
	}
	return errors.Join(unlogged, k.recordBackup(topology))
}

// followStore keeps the logged plan true to the store, and returns its Forgotten.
// Managers that doubt their plan stop no store, since they may be a rehearsal's.
func (k *Keeper) followStore(topology *manage.Topology) (map[string]kv.Instant, error) {
	k.backup.planning.Lock()
	defer k.backup.planning.Unlock()
	doubted, err1 := doubtedPlanKey.Get(k.leader.Log())
	old, err2 := backupKey.Get(k.leader.Log())
	if err := errors.Join(err1, err2); err != nil {
		return nil, err
	}
	if doubted {
		return nil, k.confirmPlan(topology, old.Plan)
	}
	if topology.Map != k.shards.Load() {
		return old.Forgotten, nil
	}
	next := old
	next.Forgotten = map[string]kv.Instant{}
	for address, given := range old.Forgotten {
		if told, _ := k.backup.told.Load(address); told != given {
			next.Forgotten[address] = given
		}
	}
	switch {
	case old.Plan.Stops():
	case topology.Map != nil && topology.Map.Store() == old.Store:
		next.Servers = slices.Concat(topology.Map.Shards...)
	default:
		for _, address := range old.Servers {
			next.Forgotten[address] = old.Plan.Given + 1
		}
		next.Servers = nil
	}
	if slices.Equal(next.Servers, old.Servers) && maps.Equal(next.Forgotten, old.Forgotten) {
		return next.Forgotten, nil
	}
	return next.Forgotten, k.leader.Commit(backupKey.Set(next).Repair())
}

// confirmPlan ends the doubt about a plan that a shard was obeying already, once all have answered and none knows better.
// It must be called before the plan is given out.
func (k *Keeper) confirmPlan(topology *manage.Topology, plan manage.BackupPlan) error {
	unwitnessed, err := unwitnessedPlanKey.Get(k.leader.Log())
	obeys := func(in kv.Inspection) bool { return in.Backup.Plan == plan.Given && in.Backup.Chain != "" }
	// A shard that has the plan only from managers that were restored earlier knows no more than these.
	vouches := func(in kv.Inspection) bool { return obeys(in) && in.Backup.Vouched }
	switch {
	case err != nil || unwitnessed || plan.Stops() || !anyHeard(topology):
		return err
	case !slices.ContainsFunc(topology.Shards, obeys):
		return k.leader.Commit(unwitnessedPlanKey.Set(true).Repair())
	case topology.Silence() == "" && lastOrder(topology).Plan == plan.Given && slices.ContainsFunc(topology.Shards, vouches):
		return k.leader.Commit(doubtedPlanKey.Delete().Repair())
	}
	return nil
}

func anyHeard(topology *manage.Topology) bool {
	return slices.ContainsFunc(topology.Shards, kv.Inspection.Answered)
}

// NoteCopiedTable serves admin.OpNoteTable.
func (k *Keeper) NoteCopiedTable(ctx context.Context, table admin.CopiedTable) (none struct{}, _ error) {
	k.leader.Deciding.Lock()
	err := k.leader.Advance(k.leader.Rollouts().Copied(table.Name, sealOf(kv.Inspection{Seal: table.Seal}).Histories[table.From]))
	if err == nil && table.From == "" {
		err = k.noteDeletedCopy(table.Name)
	}
	k.leader.Deciding.Unlock()
	// The new history is being copied to the seals meanwhile.
	for again := err == nil; again; again = errors.Is(err, manage.ErrSealBroken) {
		err = k.dispute(ctx, table.Name)
	}
	return none, err
}

// dispute makes the seals claim more of a table than the log does, so its records are read again.
func (k *Keeper) dispute(ctx context.Context, table string) error {
	topology, err := k.Discover(ctx)
	if err != nil {
		return err
	}
	return k.reseal(ctx, slices.Clone(topology.Shards), func(old seal) seal {
		holds := schema.Holdings{}
		maps.Copy(holds, old.Holds)
		holds[table] = append(holds[table], []schema.Form{{}})
		old.Holds, old.Survey = holds, 0
		return old
	})
}
