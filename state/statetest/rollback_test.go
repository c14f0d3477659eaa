package statetest_test

import (
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/state"
	"github.com/placewell/placewell/state/statetest"
)

func TestARollbackKeepsTheFieldsOfAVersionWithNoConversion(t *testing.T) {
	type short struct{ Name string }
	type full struct{ Name, Note string }
	shorten := func(f full, _ *short) short { return short{f.Name} }
	lengthen := func(s short, previous *full) full {
		if previous == nil {
			return full{Name: s.Name}
		}
		return full{s.Name, previous.Note}
	}
	removed, reverted := statetest.NewTable[short]("t", state.From(shorten, lengthen)), statetest.NewTable[full]("t")
	store := statetest.NewStore(t)
	store.Deploy(statetest.NewTable[full]("t"))
	store.Deploy(removed)
	must.Pass(t, reverted.Put(store.Deploy(reverted).Context(), "k", full{"a", "kept"}))
	store.Deploy(removed)
	store.Settle()

	added := statetest.NewTable[full]("t", state.From(lengthen, shorten))
	if got, _, err := added.Get(store.Deploy(added).Context(), "k"); err != nil || got.Note != "kept" {
		t.Errorf("got %+v, %v", got, err)
	}
}
