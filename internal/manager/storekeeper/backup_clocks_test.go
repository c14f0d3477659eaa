package storekeeper

import (
	"maps"
	"testing"

	"github.com/placewell/placewell/internal/store/kv"
)

func TestManagersCountOnFromASilentShardsLastTime(t *testing.T) {
	t.Parallel()
	var b backupState
	m := &kv.Map{Shards: [][]string{{"a"}, {"b"}}}
	b.shardClocks(&kv.Topology{Map: m, Shards: []kv.Inspection{{}, {Time: 500, Heard: 1000}}}, 2000)
	if got := b.shardClocks(&kv.Topology{Map: m, Shards: make([]kv.Inspection, 2)}, 8000); !maps.Equal(got, map[int]kv.Instant{1: 507}) {
		t.Errorf("the shards are told %v", got)
	}
}
