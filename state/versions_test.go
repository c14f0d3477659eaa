package state_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/state"
	"github.com/placewell/placewell/state/statetest"
)

// Three schemas of one table. Each changes the unit.
type (
	v1 struct{ Units int }
	v2 struct{ Tenths int }
	v3 struct{ Hundredths int }
)

func up12(old v1) v2   { return v2{old.Units * 10} }
func down21(now v2) v1 { return v1{now.Tenths / 10} }
func up23(old v2) v3   { return v3{old.Tenths * 10} }
func down32(now v3) v2 { return v2{now.Hundredths / 10} }

var (
	table1 = statetest.NewTable[v1]("t")
	table2 = statetest.NewTable[v2]("t", state.Number(1), state.From(up12, down21))
	table3 = statetest.NewTable[v3]("t", state.Number(2), state.From(up23, down32, state.Number(1)), state.From(up12, down21))
)

// bump adds a unit to a record as one build, and checks that it then has want.
func bump(ctx context.Context, build int, key string, want int) error {
	var got, expected any
	var err error
	switch build {
	case 1:
		expected = v1{want}
		got, err = table1.Update(ctx, key, func(v *v1, _ bool) error { v.Units++; return nil })
	case 2:
		expected = v2{want * 10}
		got, err = table2.Update(ctx, key, func(v *v2, _ bool) error { v.Tenths += 10; return nil })
	case 3:
		expected = v3{want * 100}
		got, err = table3.Update(ctx, key, func(v *v3, _ bool) error { v.Hundredths += 100; return nil })
	}
	if err == nil && got != expected {
		err = fmt.Errorf("build %d got %+v for key %s, want %+v", build, got, key, expected)
	}
	return err
}

func TestNoUpdateIsLostOverChainsAndRollbacks(t *testing.T) {
	tables := []statetest.Table{1: table1, 2: table2, 3: table3}
	for seed := range uint64(200) {
		r := rand.New(rand.NewPCG(seed, 0))
		store, want := statetest.NewStore(t), make([]int, 6)
		builds, versions := []int{1}, []*statetest.Version{store.Deploy(table1)}
		for range 8 {
			builds = append(builds, 1+r.IntN(3))
			versions = append(versions, store.Deploy(tables[builds[len(builds)-1]]))
			for range 10 {
				i, key := len(builds)-1-r.IntN(2), r.IntN(len(want))
				want[key]++
				if err := bump(versions[i].Context(), builds[i], fmt.Sprint(key), want[key]); err != nil {
					t.Fatalf("seed %d, builds %v: %v", seed, builds, err)
				}
			}
		}
	}
}

func TestASweepLetsConversionsBeDeleted(t *testing.T) {
	store, bare := statetest.NewStore(t), statetest.NewTable[v2]("t", state.Number(1))
	blue := store.Deploy(table1)
	for i := range 100 {
		must.Pass(t, table1.Put(blue.Context(), fmt.Sprint(i), v1{Units: i}))
	}
	green := store.Deploy(table2)
	must.Pass(t, table2.Put(green.Context(), "0", v2{}))
	if store.Drain(); store.Check(bare) == nil || store.Check(table1) != nil {
		t.Fatalf("within the window: without the conversion %v, rollback %v", store.Check(bare), store.Check(table1))
	}
	if err := table1.Put(blue.Context(), "late", v1{}); !errors.Is(err, outcome.ErrRefused) {
		t.Errorf("a write from a version that is gone gave %v", err)
	}
	store.Settle()
	expectError(t, store.Check(bare), "until a later deploy has swept the table")
	must.Pass(t, table2.Put(store.Deploy(table2).Context(), "0", v2{}))
	store.Settle()
	for _, key := range []string{"0", "1"} {
		if _, _, err := table1.Get(blue.Context(), key); err == nil {
			t.Errorf("record %s still has its old form", key)
		}
	}
	if err := store.Check(table1); err == nil || !strings.Contains(err.Error(), `table "t"`) {
		t.Errorf("a rollback after the window gave %v", err)
	}
	last := store.Deploy(bare)
	for i := range 100 {
		if got, _, err := bare.Get(last.Context(), fmt.Sprint(i)); err != nil || got.Tenths != i*10 {
			t.Fatalf("record %d: got %+v, %v", i, got, err)
		}
	}
}

func TestABreakingChangeRefusesBlueAndMisleadsNobody(t *testing.T) {
	type price struct{ Amount int }
	dollars := statetest.NewTable[price]("t")
	cents := statetest.NewTable[price]("t", state.Number(1),
		state.From(func(old price) price { return price{old.Amount * 100} }, nil))
	raise := func(p *price, _ bool) error { p.Amount++; return nil }

	store := statetest.NewStore(t)
	blue := store.Deploy(dollars).Context()
	if store.Check(cents) == nil {
		t.Error("no consent was needed")
	}
	green := store.DeployBreaking(cents).Context()
	must.Pass(t, dollars.Put(blue, "k", price{2}))
	if got, _, err := cents.Get(green, "k"); err != nil || got.Amount != 200 {
		t.Errorf("green read %v, %v", got, err)
	}
	if got, err := dollars.Update(blue, "k", raise); err != nil || got.Amount != 3 {
		t.Errorf("after green only read, blue got %v, %v", got, err)
	}
	if got, err := cents.Update(green, "k", raise); err != nil || got.Amount != 301 {
		t.Errorf("green got %v, %v", got, err)
	}
	_, updateErr := dollars.Update(blue, "k", raise)
	_, _, getErr := dollars.Get(blue, "k")
	if !errors.Is(updateErr, outcome.ErrRefused) || !errors.Is(getErr, outcome.ErrRefused) {
		t.Errorf("after green wrote, blue got %v and %v", updateErr, getErr)
	}
	if store.Check(dollars) == nil {
		t.Error("a rollback was accepted")
	}
}
