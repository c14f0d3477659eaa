package storekeeper

import (
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/manage"
)

func TestClientsAreToldTheLeastGenerationOfAShard(t *testing.T) {
	shards := must.Have((*kv.Map)(nil).Add([]string{"a:1"}))(t).Settled()
	in := func(generation uint64) kv.Settings { return kv.Settings{Map: shards, Generation: generation} }
	members := shards.Shards[0]
	for name, test := range map[string]struct {
		seen, want uint64
		found      kv.Inspection
	}{
		"that has lost nothing":            {0, 0, kv.Inspection{Settings: in(0), Members: members}},
		"that has just begun one":          {3, 5, kv.Inspection{Settings: in(5), Members: members}},
		"that is silent":                   {3, 3, kv.Inspection{}},
		"that has been recovered":          {0, 1, kv.Inspection{Settings: in(0), Members: members, Stopped: true}},
		"whose survivor had missed one":    {3, 4, kv.Inspection{Settings: in(0), Members: members, Stopped: true}},
		"whose later disks may yet return": {3, 3, kv.Inspection{Settings: in(3), Members: members, Stopped: true, Rewound: true}},
		"one of whose databases is a copy": {3, 3, kv.Inspection{Settings: in(3), Stopped: true}},
	} {
		k := new(Keeper)
		k.progress.adopt(kv.Mark{Shard: shards.ID(0), Generation: test.seen})
		k.topology.Store(&manage.Topology{Map: shards, Shards: []kv.Inspection{test.found}})
		if got := k.Generations()[shards.ID(0)]; got != test.want {
			t.Errorf("a shard %s must be in generation %d, want %d", name, got, test.want)
		}
	}
}
