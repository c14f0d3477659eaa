package leasing

import "github.com/placewell/placewell/internal/cluster/control"

// Floor returns the version below which the node never serves again.
func (k *Keeper) Floor() control.Version {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.holder.Rights().Floor
}
