package storekeeper

import (
	"context"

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
	source := sealOf(kv.Inspection{Seal: table.Seal}).Histories[table.From]
	return next.Serving.Version, k.leader.Advance(next.Expecting(table.Name, table.From, source, table.Holds))
}
