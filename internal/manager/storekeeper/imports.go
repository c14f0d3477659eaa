package storekeeper

import (
	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/store/manage"
)

// WatchImports stops the writes of imports whose commands have died, while this manager leads.
func (k *Keeper) WatchImports() {
	var watch manage.ImportWatch
	for sleep.For(k.ctx, 2*lookEvery) {
		if k.shards.Load() != nil {
			_ = watch.DismissLapsed(k.ctx, k.client) // A shard that does not answer is reported by itself.
		}
	}
}
