package statetest_test

import (
	"testing"

	"github.com/placewell/placewell/state"
	"github.com/placewell/placewell/state/statetest"
)

type OldPrice struct{ Cents int }

type Price struct {
	Cents    int
	Currency string
}

var Prices = state.NewTable[Price]("prices", state.From(priceUp, priceDown))

func priceUp(old OldPrice, previous *Price) Price {
	if previous == nil {
		return Price{old.Cents, "USD"}
	}
	return Price{old.Cents, previous.Currency}
}

func priceDown(p Price, _ *OldPrice) OldPrice { return OldPrice{p.Cents} }

// This is the test that a program would write for its own conversion.
func TestTheOldVersionKeepsTheCurrency(t *testing.T) {
	old := statetest.NewTable[OldPrice]("prices")
	store := statetest.NewStore(t)
	blue, green := store.Deploy(old).Context(), store.Deploy(Prices).Context()

	if err := Prices.Put(green, "tea", Price{250, "EUR"}); err != nil {
		t.Fatal(err)
	}
	if _, err := old.Update(blue, "tea", func(p *OldPrice, _ bool) error { p.Cents += 10; return nil }); err != nil {
		t.Fatal(err)
	}
	if got, _, err := Prices.Get(green, "tea"); err != nil || got != (Price{260, "EUR"}) {
		t.Errorf("got %v, %v", got, err)
	}
}
