package storekeeper

import "github.com/placewell/placewell/internal/cluster/control"

// Fence returns nil once every shard refuses the writes of one version.
func (k *Keeper) Fence(version control.Version) error { return k.client.Fence(k.ctx, version) }
