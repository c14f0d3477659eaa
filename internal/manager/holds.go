package manager

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/manager/admin"
)

// A spare stays empty until it has its seat, so it cannot itself refuse a second one. The leader
// therefore hands out every spare: to a new shard, to a move of its own, or to an operator's `replace`.

// A hold keeps a spare for the seat of one member, while an operator's `replace` runs.
type hold struct {
	seat  string
	until time.Time
}

// holdSpare answers admin.OpHoldSpare.
func (r *leaderState) holdSpare(_ context.Context, move [2]string) (none struct{}, _ error) {
	old, spare := move[0], move[1]
	r.stores.Editing.Lock()
	defer r.stores.Editing.Unlock()
	if shards := r.stores.Map(); shards != nil && slices.Contains(r.stores.Servers(), old) {
		if i := slices.IndexFunc(shards.Shards, func(members []string) bool { return slices.Contains(members, spare) }); i >= 0 {
			return none, fmt.Errorf("%s has a seat in %s; choose a spare", spare, shardName(i))
		}
	}
	_, taken := r.healer.taken.Load(spare)
	if seat := r.healer.heldFor(spare); taken || seat != "" && seat != old {
		return none, outcome.Refused("the spare %s is being given another seat", spare)
	}
	r.healer.held.Store(spare, hold{old, time.Now().Add(admin.HoldTime)})
	return none, nil
}

// heldFor returns the member whose seat an operator is giving to a spare, or "".
func (h *healer) heldFor(spare string) string {
	if held, ok := h.held.Load(spare); ok && time.Now().Before(held.(hold).until) {
		return held.(hold).seat
	}
	return ""
}
