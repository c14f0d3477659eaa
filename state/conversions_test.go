package state_test

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/state"
	"github.com/placewell/placewell/state/statetest"
)

func same[T any](value T) T { return value }

func TestDetailThatTheOldSchemaLacksIsRefusedUntilTheSecondDeploy(t *testing.T) {
	type load[W any] struct{ Parcels []struct{ Weight W } }
	up := func(old load[int]) (l load[float64]) {
		for _, p := range old.Parcels {
			l.Parcels = append(l.Parcels, struct{ Weight float64 }{float64(p.Weight)})
		}
		return l
	}
	down := func(l load[float64]) (old load[int]) {
		for _, p := range l.Parcels {
			old.Parcels = append(old.Parcels, struct{ Weight int }{int(p.Weight)})
		}
		return old
	}
	weighing := func(kg float64) load[float64] { return load[float64]{[]struct{ Weight float64 }{{kg}}} }
	whole, exact := statetest.NewTable[load[int]]("t"), statetest.NewTable[load[float64]]("t", state.Number(1), state.From(up, down))
	store := statetest.NewStore(t)
	store.Deploy(whole)
	second := store.Deploy(exact).Context()
	must.Pass(t, exact.Put(second, "k", weighing(2)))
	expectError(t, exact.Put(second, "k", weighing(2.75)), "nothing was written", "the field Parcels.Weight")
	expect(second, t, exact, weighing(2))

	store.Settle()
	third := store.Deploy(exact).Context()
	must.Pass(t, exact.Put(third, "k", weighing(2.75)))
	// The version that still writes the old schema leaves this record in the new one.
	must.Pass(t, change(second, exact, func(l *load[float64]) { l.Parcels[0].Weight++ }))
	expect(third, t, exact, weighing(3.75))
}

func TestAnOldWriteThatEndsWhereItBeganIsWhatTheNewVersionReads(t *testing.T) {
	store := statetest.NewStore(t)
	blue, green := store.Deploy(table1).Context(), store.Deploy(table2).Context()
	must.Pass(t, table2.Put(green, "k", v2{100}))
	expectError(t, table2.Put(green, "k", v2{105}), "the field Tenths")
	must.Pass(t, table1.Put(blue, "k", v1{11}))
	must.Pass(t, table1.Put(blue, "k", v1{10}))
	expect(green, t, table2, v2{100})
}

func TestAnElementOrEntryThatDownLeavesOutIsRefused(t *testing.T) {
	type sums struct {
		Lines []int
		ByKey map[string]int
	}
	// It changes its argument, which must do no harm.
	down := func(s sums) sums {
		maps.DeleteFunc(s.ByKey, func(key string, _ int) bool { return strings.HasPrefix(key, "gift") })
		return sums{slices.DeleteFunc(s.Lines, func(cents int) bool { return cents < 0 }), s.ByKey}
	}
	before, after := statetest.NewTable[sums]("t"), statetest.NewTable[sums]("t", state.Number(1), state.From(same[sums], down))
	store := statetest.NewStore(t)
	blue, green := store.Deploy(before).Context(), store.Deploy(after).Context()
	must.Pass(t, after.Put(green, "k", sums{[]int{5}, map[string]int{"tea": 1}}))
	expectError(t, change(green, after, func(s *sums) { s.Lines = append(s.Lines, -5) }), "the field Lines")
	expectError(t, change(green, after, func(s *sums) { s.ByKey["gift"] = 1 }), "the field ByKey")
	must.Pass(t, change(blue, before, func(s *sums) { s.Lines = append(s.Lines, 7) }))
	expect(green, t, after, sums{[]int{5, 7}, map[string]int{"tea": 1}})
}

func TestATwoWayConversionNeverLosesWhatIsStored(t *testing.T) {
	up, down := func(c withPhone) nameOnly { return nameOnly{c.Name} }, func(c nameOnly) withPhone { return withPhone{Name: c.Name} }
	twoWay := statetest.NewTable[nameOnly]("contacts", state.Number(1), state.From(up, down))
	oneWay := statetest.NewTable[nameOnly]("contacts", state.Number(1), state.From(up, nil))
	store := statetest.NewStore(t)
	blue, green := store.Deploy(phones).Context(), store.Deploy(twoWay).Context()
	must.Pass(t, phones.Put(blue, "k", withPhone{"a", "555"}))
	expect(green, t, twoWay, nameOnly{"a"})
	expectError(t, twoWay.Put(green, "k", nameOnly{"b"}), "the field Phone")
	expect(blue, t, phones, withPhone{"a", "555"})

	store.Drain()
	expectError(t, store.Check(oneWay), "the rollback window of version 1")
	store.Settle()
	expectError(t, twoWay.Put(store.Deploy(twoWay).Context(), "k", nameOnly{"b"}), "the field Phone")
	expectError(t, store.Check(oneWay), "has no way back", "--allow-breaking")
	last := store.DeployBreaking(oneWay).Context()
	must.Pass(t, store.Check(oneWay))
	store.Settle()
	expect(last, t, oneWay, nameOnly{"a"})
}

func TestAConversionMayNotDropARemovedField(t *testing.T) {
	upper := statetest.NewTable[nameOnly]("contacts", state.Number(1), state.From(same[nameOnly], same[nameOnly]))
	store := statetest.NewStore(t)
	must.Pass(t, phones.Put(store.Deploy(phones).Context(), "k", withPhone{"a", "555"}))
	store.Deploy(names)
	store.Settle()
	expectError(t, store.Check(upper), `table "contacts"`, "the field Phone", "--erase contacts:Phone")
	store.Erase("contacts", "Phone")
	ctx := store.Deploy(upper).Context()
	must.Pass(t, upper.Put(ctx, "k", nameOnly{"b"}))
	expect(ctx, t, upper, nameOnly{"b"})
}

func TestASecondChangeInTheWindowLosesNothing(t *testing.T) {
	type wider struct{ Tenths, Extra int }
	up, down := func(old v1) wider { return wider{Tenths: old.Units * 10} }, func(w wider) v1 { return v1{w.Tenths / 10} }
	widened := statetest.NewTable[wider]("t", state.Number(1), state.From(up, down))
	store := statetest.NewStore(t)
	store.Deploy(table1)
	must.Pass(t, table2.Put(store.Deploy(table2).Context(), "k", v2{40}))
	ctx := store.Deploy(widened).Context()
	expect(ctx, t, widened, wider{Tenths: 40})
	expectError(t, widened.Put(ctx, "k", wider{40, 1}), "the field Extra")
}
