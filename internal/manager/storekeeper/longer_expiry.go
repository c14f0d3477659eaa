package storekeeper

import (
	"slices"

	"github.com/placewell/placewell/internal/cluster/schema"
	"github.com/placewell/placewell/internal/manager/records"
	"github.com/placewell/placewell/internal/manager/rollout"
	"github.com/placewell/placewell/internal/store/manage"
)

// Invariant: an expiry that a cut has lengthened survives the loss of the managers. No version is cut to, even in a rollback,
// until some shard's seal has its expiries. Restored managers delete no record until they have read every shard's seal.

// unreadSealsKey lists the shards that were silent at the first cut after a restore, and have been ever since.
const unreadSealsKey = records.Key[[]int]("unread-seals")

// nextTables returns those of the version whose cut comes next. A rollback may be cut to without being admitted first.
func nextTables(state *rollout.State) []schema.Table {
	if next := state.Active(); next.Phase == rollout.Starting || next.Phase == rollout.Queued && next.Rollback {
		return state.BuildOf(next.Request).Tables
	}
	return nil
}

func lacksNextExpiries(histories rollout.Histories, state *rollout.State) bool {
	return slices.ContainsFunc(nextTables(state), func(t schema.Table) bool { return histories[t.Name].ExpiresBefore(t.KeepFor) })
}

func withNextExpiries(state *rollout.State) *rollout.State {
	declared := rollout.Histories{}
	for _, t := range nextTables(state) {
		declared[t.Name] = schema.History{KeepFor: t.KeepFor}
	}
	return state.Lengthened(declared)
}

// awaitsExpiries reports whether no shard has yet noted an expiry that the next cut lengthens.
func awaitsExpiries(topology *manage.Topology, state *rollout.State) bool {
	lengthens := lacksNextExpiries(state.Data.Histories, state)
	if topology == nil || !lengthens && !state.Restored {
		return lengthens
	}
	mayNote := lengthens && topology.Silence() != ""
	for _, in := range topology.Shards {
		if sealed := sealOf(in).Histories; lacksNextExpiries(sealed, state) {
			mayNote = mayNote || withHistories(in, state) != nil
		} else if sealed != nil {
			return false
		}
	}
	return mayNote
}

// noteUnreadSeals comes before the first cut after a restore.
func (k *Keeper) noteUnreadSeals(state *rollout.State) error {
	shards, topology := k.shards.Load(), k.latest()
	if shards == nil {
		return nil
	}
	unread := shards.Present()
	if topology != nil && recalled(topology, state) == state {
		unread = silentAmong(topology, unread)
	}
	if len(unread) == 0 {
		return nil
	}
	return k.leader.Commit(unreadSealsKey.Set(unread))
}

func silentAmong(topology *manage.Topology, shards []int) []int {
	return slices.DeleteFunc(slices.Clone(shards), func(i int) bool {
		return i >= len(topology.Shards) || topology.Shards[i].Answered() || topology.Shards[i].Empty || topology.Shards[i].Removed
	})
}

// readLateSeals logs the longer expiries of the unread shards that now answer. It comes before their seals are overwritten.
func (k *Keeper) readLateSeals(topology *manage.Topology) error {
	if !k.hasUnreadSeals() {
		return nil
	}
	k.leader.Deciding.Lock()
	defer k.leader.Deciding.Unlock()
	unread, err := unreadSealsKey.Get(k.leader.Log())
	left := silentAmong(topology, unread)
	if err != nil || len(left) == len(unread) {
		return err
	}
	next := k.leader.Rollouts()
	for i, in := range topology.Shards {
		if slices.Contains(unread, i) {
			next = next.Lengthened(sealOf(in).Histories)
		}
	}
	if err := k.leader.Advance(next); err != nil {
		return err
	}
	return k.leader.Commit(unreadSealsKey.Set(left))
}

func (k *Keeper) hasUnreadSeals() bool {
	unread, err := unreadSealsKey.Get(k.leader.Log())
	return err != nil || len(unread) > 0
}
