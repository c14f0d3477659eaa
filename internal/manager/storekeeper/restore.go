package storekeeper

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/manager/records"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/manage"
)

// A restore from a continuous backup runs in an operator's command, which may die or be suspended at any
// point. So the log says which run may go on, and the run asks before each step that changes the store.
//
// Invariant: once a run has been let into kv.Replacing, no group that it has seen serves again,
// except by the generation of a restore. Before that, any generation cancels the run.

const restoreKey = records.Key[loggedRestore]("restore")

// loggedRestore has the latest run, and the furthest phase that any run has entered since the last generation.
type loggedRestore struct {
	Store uint64
	manage.RestoreOrder
}

const restoringFault = "a restore from a continuous backup has not ended; if `placewell restore store` has stopped, run it again with --replace"

var errHalfRestored = errors.New("a restore from a continuous backup has begun to replace the shards, so they may not show one instant; " +
	"run `placewell restore store` again with --replace, or give the restore up by starting every shard's servers empty")

var errShardsChanging = errors.New("the store's shards or their servers are changing, or have changed since the restore began; " +
	"let any `shard add`, `shard remove`, `shard move` or `replace` end, and run the restore again")

// restore returns the zero value if none is under way in the present store.
func (k *Keeper) restore() (loggedRestore, error) {
	logged, err := restoreKey.Get(k.leader.Log())
	if shards := k.shards.Load(); shards == nil || logged.Store != shards.Store() {
		return loggedRestore{}, err
	}
	return logged, err
}

// OrderRestore serves admin.OpOrderRestore.
func (k *Keeper) OrderRestore(ctx context.Context, order manage.RestoreOrder) (none struct{}, _ error) {
	if order.Attempt == 0 || order.Phase < manage.Fetching || order.Phase > manage.Replacing {
		return none, fmt.Errorf("a restore has no attempt %d with a phase %d", order.Attempt, order.Phase)
	}
	// This question is repeated for each server, and must not wait for a look at shards that are being emptied.
	if logged, err := k.restore(); err != nil || order.Phase == manage.Replacing && logged.Phase == order.Phase && logged.Attempt == order.Attempt {
		return none, err
	}
	k.Editing.Lock()
	defer k.Editing.Unlock()
	topology, err := k.rediscover(ctx)
	if err != nil {
		return none, err
	}
	if topology.Map == nil {
		return none, errors.New("the cluster has no store")
	}
	logged, err := k.restore()
	if err != nil {
		return none, err
	}
	if order.Phase != manage.Fetching && order.Attempt != logged.Attempt {
		return none, manage.ErrRestoreDisplaced
	}
	if !order.Fits(topology) {
		return none, errShardsChanging
	}
	k.restoreSeen = time.Now()
	next := manage.RestoreOrder{Attempt: order.Attempt, Phase: max(order.Phase, logged.Phase), History: order.History, Rival: order.Rival}
	if err := k.leader.Commit(restoreKey.Set(loggedRestore{topology.Map.Store(), next})); err != nil {
		return none, err
	}
	if order.Phase == manage.Stopping {
		k.vouch(topology) // A shard takes no command while it waits, and its rows are about to be replaced.
	}
	for i, in := range topology.Shards {
		// An earlier run that has had its generation could still open the shards that it holds.
		if !in.Stopped && (in.HoldsInstant() || in.Answered() && order.Phase == manage.Stopping) {
			if err := k.client.Stop(ctx, i); err != nil {
				return none, err
			}
		}
	}
	return none, nil
}

// checkRestore refuses a generation that may neither finish nor cancel the restore that is under way. The caller holds k.Editing.
func (k *Keeper) checkRestore(topology *manage.Topology, asked admin.Generation) error {
	logged, err := k.restore()
	if err != nil {
		return err
	}
	if asked.Cause == admin.Restored {
		return logged.checkFinish(topology, asked.Attempt)
	}
	return logged.checkCancel(topology)
}

// endRestore comes before each generation, so that no run goes on once a shard serves again.
// If the generation is the run's own, the history that it has restored becomes the store's.
func (k *Keeper) endRestore(asked admin.Generation) error {
	logged, err := k.restore()
	if err != nil || logged.Attempt == 0 {
		return err
	}
	if asked.Attempt != logged.Attempt {
		return k.leader.Commit(restoreKey.Delete())
	}
	k.backup.planning.Lock()
	defer k.backup.planning.Unlock()
	own, err := backupHistoryKey.Get(k.leader.Log())
	if err != nil {
		return err
	}
	return k.leader.Commit(restoreKey.Delete(), backupHistoryKey.Set(own.Restored(logged.RestoreOrder)))
}

// checkFinish fails unless the attempt holds every shard, and no later one has taken over.
func (r loggedRestore) checkFinish(topology *manage.Topology, attempt uint64) error {
	for _, i := range topology.Map.Present() {
		in := topology.Shards[i]
		displaced := in.HoldsInstant() && r.Attempt != 0 && r.Attempt != attempt
		if !in.Held || in.Restore.Attempt != attempt || displaced {
			return fmt.Errorf("%s: %w", topology.Name(i), manage.ErrRestoreDisplaced)
		}
	}
	return nil
}

// checkCancel fails if a shard that would serve may yet be emptied, or shows another instant than the rest.
// The shards' own marks decide the latter, since the log may be older than the restore.
func (r loggedRestore) checkCancel(topology *manage.Topology) error {
	shards := topology.Shards
	// If a shard serves, the log is from a backup that was taken during a restore which has since ended.
	replacing := r.Phase == manage.Replacing && !slices.ContainsFunc(shards, kv.Inspection.Serves)
	restored := slices.IndexFunc(shards, kv.Inspection.HoldsInstant)
	for _, in := range shards {
		if in.Answered() && (replacing || restored >= 0 && in.Restore.Attempt != shards[restored].Restore.Attempt) {
			return errHalfRestored
		}
	}
	return nil
}

// abandonedAfter is how long every shard may serve before a restore that was to stop them counts as having changed nothing.
const abandonedAfter = 30 * time.Second

// forgetAbandonedRestore keeps a later fault from being blamed on a restore that stopped no shard.
func (k *Keeper) forgetAbandonedRestore(topology *manage.Topology) error {
	if !k.restoring() || !allServe(topology) {
		return nil
	}
	k.Editing.Lock()
	defer k.Editing.Unlock()
	logged, err := k.restore()
	if err != nil || time.Since(k.restoreSeen) < abandonedAfter {
		return err
	}
	logged.Phase = manage.Fetching
	return k.leader.Commit(restoreKey.Set(logged))
}

// allServe reports false from the first shard that a restore stops until the next generation.
func allServe(topology *manage.Topology) bool {
	return topology.Fault() == "" && topology.Silence() == ""
}

// restoring reports whether a restore may have stopped or emptied shards, which cannot say why they are empty.
func (k *Keeper) restoring() bool {
	logged, _ := k.restore() // It only chooses the advice.
	return logged.Phase >= manage.Stopping
}
