package state_test

import (
	"cmp"
	"strings"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/state"
	"github.com/placewell/placewell/state/statetest"
)

// currencyAfterMove returns what the new version reads once the old one has changed a country that up turns into a currency, and drops.
func currencyAfterMove(t *testing.T, country, byDefault string) string {
	type old struct{ Name, Country string }
	type next struct{ Name, Country, Currency string }
	currencies := map[string]string{"US": "USD", "JP": "JPY", "GB": "GBP"}
	first := statetest.NewTable[old]("t")
	second := statetest.NewTable[next]("t", state.From(
		func(o old, _ *next) next { return next{o.Name, "", currencies[o.Country]} },
		func(n next, previous *old) old {
			return old{n.Name, cmp.Or(previous, &old{Country: byDefault}).Country}
		}))
	store := statetest.NewStore(t)
	before, after := store.Deploy(first).Context(), store.Deploy(second).Context()
	must.Pass(t, first.Put(before, "k", old{"a", "US"}))
	must.Pass(t, replace(after, second, next{"b", "", "USD"}))
	must.Pass(t, replace(before, first, old{"b", country}))
	got, _, err := second.Get(after, "k")
	must.Pass(t, err)
	return got.Currency
}

func TestAFieldThatUpDerivesFromWhatItDropsFollowsAnOldWrite(t *testing.T) {
	for country, want := range map[string]string{"JP": "JPY", "GB": "GBP"} {
		if got := currencyAfterMove(t, country, "GB"); got != want {
			t.Errorf("in %s, the currency is %q", country, got)
		}
	}
}

func TestAFieldThatUpDerivesFromWhatItDropsIsClearedWithIt(t *testing.T) {
	if got := currencyAfterMove(t, "", ""); got != "" {
		t.Errorf("the currency is still %q", got)
	}
}

func TestADerivedFieldThatIsAddedAgainFollowsTheWritesBetween(t *testing.T) {
	type indexed struct{ Name, Lower string }
	strip := func(i indexed, _ *nameOnly) nameOnly { return nameOnly{i.Name} }
	first := statetest.NewTable[indexed]("t")
	second := statetest.NewTable[nameOnly]("t", state.From(strip,
		func(n nameOnly, previous *indexed) indexed { return indexed{n.Name, orZero(previous).Lower} }))
	third := statetest.NewTable[indexed]("t", state.From(
		func(n nameOnly, _ *indexed) indexed { return indexed{n.Name, strings.ToLower(n.Name)} }, strip))
	store := statetest.NewStore(t)
	must.Pass(t, first.Put(store.Deploy(first).Context(), "k", indexed{"Ann", "ann"}))
	without := store.Deploy(second).Context()
	must.Pass(t, replace(without, second, nameOnly{"Bob"}))
	again := store.Deploy(third).Context()
	expectRecord(again, t, third, indexed{"Bob", "bob"})
	must.Pass(t, replace(again, third, indexed{"Cy", "cy"}))
	must.Pass(t, replace(without, second, nameOnly{"Di"}))
	expectRecord(again, t, third, indexed{"Di", "di"})
}

func TestAnOldWriteReachesAFieldThatDownTakesFromPrevious(t *testing.T) {
	type old struct{ Status string }
	type next struct{ Status, Reason string }
	first := statetest.NewTable[old]("t")
	second := statetest.NewTable[next]("t", state.From(
		func(o old, previous *next) next { return next{o.Status, orZero(previous).Reason} },
		func(n next, previous *old) old {
			if n.Status == "held" { // The old version does not know this status.
				return orZero(previous)
			}
			return old{n.Status}
		}))
	store := statetest.NewStore(t)
	before, after := store.Deploy(first).Context(), store.Deploy(second).Context()
	must.Pass(t, first.Put(before, "k", old{"open"}))
	must.Pass(t, replace(after, second, next{"held", "customs"}))
	must.Pass(t, replace(before, first, old{"cancelled"}))
	expectRecord(after, t, second, next{"cancelled", "customs"})
}
