package storekeeper

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/manage"
)

// Every command that lets a shard go on from older rows begins a generation of the store; see
// kv.Generation. The managers log it as a version that never runs, followed by a new version of the
// build that served. Nothing is admitted until the cut to that one, whose processes remember no lost write.
//
// Only the command itself resumes a shard, so the operator's consent covers no later loss. If it
// is interrupted, the shard is still stopped, and the next command begins another generation.

// Resume answers admin.OpBeginGeneration.
func (k *Keeper) Resume(ctx context.Context, asked admin.Generation) (uint64, error) {
	k.Editing.Lock()
	defer k.Editing.Unlock()
	topology, err := k.discoverAll(ctx)
	if err != nil {
		return 0, err
	}
	generation, err := k.beginGeneration(ctx, topology, asked)
	return generation.Number, err
}

// discoverAll returns a topology in which every shard has answered or is empty. The caller holds k.Editing.
func (k *Keeper) discoverAll(ctx context.Context) (*manage.Topology, error) {
	if k.unwitnessed() {
		return nil, outcome.Refused(awaitingWitnesses)
	}
	topology, err := k.rediscover(ctx)
	if err == nil && k.client.Reconnect(ctx, topology) {
		topology, err = k.rediscover(ctx)
	}
	if err == nil && topology.Silence() != "" {
		return nil, outcome.Refused("every shard must answer, and %s", topology.Silence())
	}
	return topology, err
}

// beginGeneration logs a generation, and puts every shard in it that is not empty. The caller holds k.Editing.
func (k *Keeper) beginGeneration(ctx context.Context, topology *manage.Topology, asked admin.Generation) (next kv.Generation, _ error) {
	if topology.Map == nil {
		return next, errors.New("the cluster has no store")
	}
	if err := k.checkRestore(topology, asked); err != nil {
		return next, err
	}
	if outdated := topology.Outdated(); outdated != "" {
		return next, errors.New(outdated)
	}
	if cluster := k.awaitedCluster(topology); cluster != "" {
		return next, errors.New(cluster)
	}
	// Only a resume accepts the loss of every shard. Any other command must not pass for the operator's word on one.
	if word := k.awaitedWord(topology); word != "" && asked.Cause != admin.Resumed {
		return next, errors.New("first, " + word)
	}
	// A recovery's loss has been accepted. Old disks or a database may have stopped a shard by mistake.
	mayResume := func(i int) bool {
		return asked.Cause == admin.Resumed || topology.Shards[i].Members != nil && !topology.Shards[i].Rewound || topology.Shards[i].Held
	}
	var shards []int
	for i, in := range topology.Shards {
		if in.Stopped && !mayResume(i) {
			return next, fmt.Errorf("%s has stopped too; %s", topology.Name(i), manage.AfterStop)
		}
		if in.Answered() {
			shards = append(shards, i)
		}
	}
	if err := k.client.RequireRelease(ctx, topology.Map); err != nil {
		return next, err
	}
	if err := k.endRestore(asked); err != nil {
		return next, err
	}
	number, err := k.logGeneration(topology.Floor(), asked)
	if err != nil {
		return next, err
	}
	k.vouch(topology)
	for _, i := range shards {
		k.progress.refresh(topology.Map.ID(i)) // The generation starts from whatever rows the shard has now.
	}
	next = kv.Generation{Number: number, Began: kv.InstantOf(time.Now()), Map: topology.Map, Least: k.Generations()}
	if err := k.client.Begin(ctx, next, shards, mayResume); err != nil {
		return next, err
	}
	_, err = k.rediscover(ctx)
	return next, err
}

// logGeneration retires every version, and returns a number that is above them all and above floor.
func (k *Keeper) logGeneration(floor uint64, asked admin.Generation) (uint64, error) {
	k.leader.Deciding.Lock()
	defer k.leader.Deciding.Unlock()
	next := k.leader.Rollouts().Restart(floor, string(asked.Cause), time.Now())
	if asked.Cause == admin.Restored {
		next = next.Recalled(time.Now(), historiesOfBackup(sealOf(kv.Inspection{Seal: asked.Seal}), next.Data.Histories))
	}
	if err := k.leader.Advance(next); err != nil {
		return 0, err
	}
	k.leader.Logger.Warn("a generation of the store begins", "generation", next.Floor, "cause", asked.Cause)
	return next.Floor, nil
}
