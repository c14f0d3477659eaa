package storekeeper

import (
	"context"
	"errors"
	"fmt"

	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/manage"
)

// The managers can settle a kv.Doubt only because their mark is recent, and because most of a shard's disks keep what they have synced.
// Restored managers have no recent mark, and a standby that was not synchronous never synced the latest commits. So those shards wait for the operator.

// needsWord is given the database of a doubtful shard if that is unrecorded, and otherwise 0.
func (k *Keeper) needsWord(shard kv.ShardID, unrecorded uint64) bool {
	_, vouched := k.inquiries.vouched.Load(unrecorded)
	return k.progress.stale(shard) || unrecorded != 0 && !vouched
}

func unrecordedDatabase(in kv.Inspection) uint64 {
	if in.Unrecorded {
		return in.Database
	}
	return 0
}

// unvouched lists the shards that serve nothing until the operator has spoken for their rows.
func (k *Keeper) unvouched(topology *manage.Topology) (shards []int) {
	for i, in := range topology.Shards {
		if in.Doubtful && k.needsWord(topology.Map.ID(i), unrecordedDatabase(in)) {
			shards = append(shards, i)
		}
	}
	return shards
}

// awaitedWord names the shards that wait for the operator, and the commands that end the wait, or returns "".
// It names an unrecorded standby whenever there is one, since one command vouches for them all.
func (k *Keeper) awaitedWord(topology *manage.Topology) string {
	const otherwise = "to go on without writes that may be lost, run `placewell shard resume --accept-data-loss`"
	var restarted, promoted []string
	for _, i := range k.unvouched(topology) {
		if topology.Shards[i].Unrecorded {
			promoted = append(promoted, topology.Name(i))
		} else {
			restarted = append(restarted, topology.Name(i))
		}
	}
	switch {
	case promoted != nil:
		return fmt.Sprintf("the database of %s is a former standby that was not recorded as synchronous, so it may lack confirmed writes; "+
			"use the synchronous standby instead, or, if this is that one, run `placewell shard vouch`; %s", someOf(promoted), otherwise)
	case restarted != nil:
		return fmt.Sprintf("%s restarted or failed over, and the restored managers cannot tell whether writes were lost; "+
			"if the disks are the latest, run `placewell shard vouch`; %s", someOf(restarted), otherwise)
	}
	return ""
}

// vouch takes the operator's word for the shards that wait for it now, and reports whether there were any.
// It does not cover a shard that is down, since nobody has seen the disks with which that will return.
func (k *Keeper) vouch(topology *manage.Topology) bool {
	shards := k.unvouched(topology)
	for _, i := range shards {
		k.progress.refresh(topology.Map.ID(i))
		k.inquiries.vouched.Store(unrecordedDatabase(topology.Shards[i]), nil)
	}
	k.discovered.Ring() // The next leader must find the marks fresh too.
	return shards != nil
}

// Vouch answers admin.OpVouch.
func (k *Keeper) Vouch(ctx context.Context, none struct{}) (struct{}, error) {
	topology, err := k.Discover(ctx)
	if err == nil && !k.vouch(topology) {
		err = errors.New("no shard is waiting for your word; see `placewell status`")
	}
	return none, err
}
