package storekeeper

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/cluster/schema"
	"github.com/placewell/placewell/internal/manager/rollout"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/memory"
	"github.com/placewell/placewell/internal/store/walk"
)

// Every table has a walk of its own, so what a page costs for each other table is paid quadratically. Allocations stand for that work.
func TestAPageOfExpiryCostsNoMoreBesideManyTables(t *testing.T) {
	cost := func(tables int) float64 {
		state := &rollout.State{Data: schema.Catalog{Histories: rollout.Histories{}}}
		for i := range tables {
			state.Data.Histories[fmt.Sprint("table", i)] = schema.History{KeepFor: time.Minute, Fields: map[uint64][]schema.Field{1: {}}}
		}
		k := &Keeper{leader: Leader{Rollouts: func() *rollout.State { return state }, Confirm: func(context.Context) error { return nil }}}
		k.shards.Store(kv.Unlisted(1))
		store := confirmedStore{memory.New(), k, walk.Expiry{Table: "table0", KeepFor: time.Minute}}
		chore := kv.Chore{KeepFor: time.Minute, Now: kv.InstantOf(time.Now()), Page: kv.Page{Next: kv.Listing{From: kv.Key{Space: "table0"}}}}
		return testing.AllocsPerRun(5, func() { must.Have(store.Tend(t.Context(), chore))(t) })
	}
	if few, many := cost(10), cost(1000); many > 4*few {
		t.Errorf("a page makes %.0f allocations beside 1,000 tables, and %.0f beside 10", many, few)
	}
}
