package storekeeper

import (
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
)

// The managers keep the plan of the continuous backup, and repeat it to every store server. So a server that
// has restarted, or has just been given a seat, needs no flag, and the target's keys are on no store's disk.

const backupKey = records.Key[storedPlan]("backup-plan")

// backupLate is the age at which a backup is a problem. It leaves room for an election, and for a look that is a few seconds old.
const backupLate = 10 * time.Second

type storedPlan struct {
	// Store is the only one that the plan is for. A drill that restores the managers beside the
	// real ones has another, and so does not write to the real backup.
	Store uint64
	// Plan has no secret key. Sealed is that key, under the managers' credential.
	Plan   kv.BackupPlan
	Sealed []byte
}

// PlanBackup serves admin.OpPlanBackup.
func (k *Keeper) PlanBackup(ctx context.Context, plan kv.BackupPlan) (none struct{}, _ error) {
	defer k.work.Ring()
	shards := k.shards.Load()
	switch {
	case plan == kv.BackupPlan{}:
		return none, k.leader.Commit(backupKey.Delete())
	case shards == nil:
		return none, errors.New("the cluster has no store")
	}
	if err := k.client.RequireEmbedded(ctx, shards); err != nil {
		return none, errors.New(err.Error()) // A refusal would be repeated without end.
	}
	sealed := k.leader.Authority.Seal([]byte(plan.Target.SecretKey))
	plan.Given, plan.Target.SecretKey = kv.InstantOf(time.Now()), ""
	return none, k.leader.Commit(backupKey.Set(storedPlan{shards.Store(), plan, sealed}))
}

// backupPlan returns the plan, which is zero if there is none. An error says why it cannot be carried out.
func (k *Keeper) backupPlan(shards *kv.Map) (kv.BackupPlan, error) {
	stored, err := backupKey.Get(k.leader.Log())
	if err != nil || stored.Plan.Given == 0 {
		return kv.BackupPlan{}, err
	}
	secret, err := k.leader.Authority.Unseal(stored.Sealed)
	if err != nil || stored.Store != shards.Store() {
		return stored.Plan, errors.New("it was started for another store, or under another manager.json; run `placewell backup start` again")
	}
	stored.Plan.Target.SecretKey = string(secret)
	return stored.Plan, nil
}

// checkBackedUp refuses a new shard that would end the continuous backup, given one of its servers.
func (k *Keeper) checkBackedUp(ctx context.Context, next *kv.Map, server string) error {
	if plan, err := k.backupPlan(next); plan.Given != 0 && err == nil {
		if d, _ := k.client.Describe(ctx, server); d.Database != "" { // It has just answered a probe.
			return errors.New("a PostgreSQL shard cannot be part of the continuous backup; run `placewell backup stop` first")
		}
	}
	return nil
}

// spreadBackupPlan gives every server the plan. If there is none, it says so to the servers of shards that think otherwise.
func (k *Keeper) spreadBackupPlan(ctx context.Context) error {
	topology := k.latest()
	if topology == nil || topology.Map == nil {
		return nil
	}
	plan, err := k.backupPlan(topology.Map)
	if err != nil {
		return nil //nolint:nilerr // Status shows it.
	}
	ctx, cancel := context.WithTimeout(ctx, lookEvery)
	defer cancel()
	var calls sync.WaitGroup
	for i, in := range topology.Shards {
		for _, address := range topology.Map.Shards[i] {
			if plan.Given != 0 || in.Backup.Plan != 0 {
				// A server that is away needs no plan, and a shard that has none shows in the backup's age.
				calls.Go(func() { _ = k.client.PlanBackup(ctx, address, plan) })
			}
		}
	}
	calls.Wait()
	return nil
}

// backupHealth returns nil if no continuous backup is planned.
func (k *Keeper) backupHealth(topology *kv.Topology) *admin.BackupHealth {
	if topology == nil || topology.Map == nil {
		return nil
	}
	plan, err := k.backupPlan(topology.Map)
	if plan.Given == 0 {
		return nil
	}
	h := judgeBackup(plan, topology, time.Now())
	if err != nil {
		h.Problem = err.Error()
	}
	return h
}

func judgeBackup(plan kv.BackupPlan, topology *kv.Topology, now time.Time) *admin.BackupHealth {
	h := &admin.BackupHealth{Target: plan.Target.Location, Retention: plan.Retention.String()}
	for _, i := range topology.Map.Present() {
		in := topology.Shards[i]
		if !in.Answered() || in.Held || in.Stopped || in.Backup.Ended {
			continue // It commits nothing, and is reported for itself.
		}
		logged, restorable := plan.Given, plan.Given
		if in.Backup.Plan == plan.Given {
			logged = max(logged, in.Backup.Instant)
		}
		if in.Backup.Plan == plan.Given && in.Backup.Base != 0 {
			restorable = logged
		} else {
			h.Copying = true
		}
		h.AgeSeconds = max(h.AgeSeconds, now.Sub(restorable.Time()).Seconds())
		switch lag := now.Sub(logged.Time()); {
		case in.Members == nil:
			h.Problem = topology.Name(i) + " is on PostgreSQL, which leaves continuous backup to the database's own tools"
		case in.Backup.Plan == plan.Given && in.Backup.Problem != "":
			h.Problem = topology.Name(i) + ": " + in.Backup.Problem
		case lag > backupLate && h.Problem == "":
			h.Problem = fmt.Sprintf("%s has shipped nothing that is later than %v", topology.Name(i), logged)
		}
	}
	return h
}

// PermitCopy serves admin.OpPermitCopy.
func (k *Keeper) PermitCopy(_ context.Context, table string) (version uint64, _ error) {
	k.leader.Deciding.Lock()
	defer k.leader.Deciding.Unlock()
	next, err := k.leader.Rollouts().Copying(table)
	if err != nil {
		return 0, err
	}
	return next.Serving.Version, k.leader.Advance(next)
}

// NoteCopiedTable serves admin.OpNoteTable.
func (k *Keeper) NoteCopiedTable(ctx context.Context, table admin.CopiedTable) (none struct{}, _ error) {
	k.leader.Deciding.Lock()
	err := k.leader.Advance(k.leader.Rollouts().Copied(table.Name, sealOf(kv.Inspection{Seal: table.Seal}).Histories[table.From]))
	k.leader.Deciding.Unlock()
	// The new history is being copied to the seals meanwhile.
	for again := err == nil; again; again = errors.Is(err, kv.ErrSealBroken) {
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
