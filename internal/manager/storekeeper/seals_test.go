package storekeeper

import (
	"slices"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/cluster/schema"
	"github.com/placewell/placewell/internal/manager/records"
	"github.com/placewell/placewell/internal/manager/rollout"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/manage"
)

func tablesInDispute(topology *manage.Topology, state *rollout.State) []string {
	tables, _ := disputed(topology, state)
	return tables
}

func TestOnlyADisputeAboutItsOwnChangesHoldsUpABuild(t *testing.T) {
	fields := []schema.Field{{Type: "int"}}
	older, newer := []schema.Form{{ID: 1, Fields: fields}}, []schema.Form{{ID: 2, Fields: fields}}
	both := append(newer, older...)
	tables := func(swept, changed []schema.Form) []schema.Table {
		return []schema.Table{{Name: "swept", Forms: swept}, {Name: "changed", Forms: changed}}
	}
	state := new(rollout.State)
	state.Serving.Build.Tables, state.Data.Held = tables(both, both), schema.Holdings{"swept": {newer}, "changed": {older}}
	state.Data.Surveyed = map[string]bool{"swept": true, "changed": true}
	sealed, err := records.Encode(seal{Known: true, Holds: schema.Holdings{"swept": {older, newer}, "changed": {older}}})
	if err != nil {
		t.Fatal(err)
	}
	shards := new(kv.Map)
	topology := &manage.Topology{Map: shards, Shards: []kv.Inspection{{Settings: kv.Settings{Map: shards}, Seal: sealed}}}
	if reliesOnDisputed(topology, state, tables(both, older)) {
		t.Error("the rollback of another table's change waits")
	}
	if !reliesOnDisputed(topology, state, tables(newer, both)) {
		t.Error("a build that trusts the sweep does not wait")
	}
	if restored := state.Restore(0, time.Time{}); !slices.Contains(tablesInDispute(topology, restored), "changed") {
		t.Error("after a restore, hashed records are not read again")
	}
	if topology.Shards[0].Seal = nil; !reliesOnDisputed(topology, state, tables(both, older)) {
		t.Error("the rollback does not wait for a shard with no seal")
	}
}
