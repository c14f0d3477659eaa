package storekeeper

import (
	"context"
	"fmt"

	"github.com/placewell/placewell/internal/cluster/schema"
	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/store/kv"
)

// BeginCopy serves admin.OpBeginCopy.
func (k *Keeper) BeginCopy(_ context.Context, table admin.TableCopy) (version uint64, _ error) {
	k.leader.Deciding.Lock()
	defer k.leader.Deciding.Unlock()
	next, err := k.leader.Rollouts().Copying(table.Name)
	if err != nil {
		return 0, err
	}
	return next.Serving.Version, k.leader.Advance(next.Expecting(table.Name, table.From, sourceOf(table.CopiedTable), table.Holds))
}

// Erasures serves admin.OpErasures.
func (k *Keeper) Erasures(_ context.Context, table admin.CopiedTable) (schema.Use, error) {
	state, err := k.leader.Rollouts().Copying(table.Name) // Until a version serves, the log may lack some.
	if err != nil {
		return schema.Use{}, err
	}
	if state.Data.AboutToErase(table.From) {
		return schema.Use{}, fmt.Errorf("a deploy is about to erase a field of %s; copy the table once that has been cut to", table.From)
	}
	return state.Data.ErasingCopy(table.From, sourceOf(table)), nil
}

func sourceOf(table admin.CopiedTable) schema.History {
	return sealOf(kv.Inspection{Seal: table.Seal}).Histories[table.From]
}
