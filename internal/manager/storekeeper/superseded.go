package storekeeper

import "github.com/placewell/placewell/internal/store/kv"

// Generations returns what clients must require of the shards, so that they use no majority that an operator has given up.
func (k *Keeper) Generations() kv.Generations {
	least := kv.Generations{}
	for id, shard := range k.progress.all() {
		if shard.Seen.Generation != 0 {
			least[id] = shard.Seen.Generation
		}
	}
	topology := k.topology.Load()
	if topology == nil {
		return least
	}
	for i, in := range topology.Shards {
		id := topology.Map.ID(i)
		number := max(least[id], in.Settings.Generation)
		if in.Stopped && in.Members != nil && !in.Rewound {
			number++ // It has been recovered, and the version that follows must not meet its old members before this leader looks again.
		}
		if number != 0 {
			least[id] = number
		}
	}
	return least
}
