package statetest_test

import (
	"testing"

	"github.com/placewell/placewell/state"
	"github.com/placewell/placewell/state/statetest"
)

type (
	OldPrice struct{ Dollars int }
	Price    struct{ Cents int }
)

var Prices = state.NewTable[Price]("prices", state.Number(1), state.From(priceUp, priceDown))

func priceUp(old OldPrice) Price { return Price{old.Dollars * 100} }
func priceDown(p Price) OldPrice { return OldPrice{p.Cents / 100} }

// This is the test that a program would write for its own conversion.
func TestTheOldVersionSharesThePrices(t *testing.T) {
	old := statetest.NewTable[OldPrice]("prices")
	store := statetest.NewStore(t)
	blue, green := store.Deploy(old).Context(), store.Deploy(Prices).Context()

	if err := Prices.Put(green, "tea", Price{200}); err != nil {
		t.Fatal(err)
	}
	if _, err := old.Update(blue, "tea", func(p *OldPrice, _ bool) error { p.Dollars++; return nil }); err != nil {
		t.Fatal(err)
	}
	if got, _, err := Prices.Get(green, "tea"); err != nil || got != (Price{300}) {
		t.Errorf("got %v, %v", got, err)
	}
}
