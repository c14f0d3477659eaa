package state_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/state"
	"github.com/placewell/placewell/state/statetest"
)

func TestAnIndexIsRightOrRefusesWhenItsConversionChanges(t *testing.T) {
	t.Parallel()
	type before struct{ Name string }
	type after struct{ Name, Group string }
	store, first := statetest.NewStore(t), statetest.NewTable[before]("people")
	must.Pass(t, first.Put(store.Deploy(first).Context(), "a", before{"Ann"}))

	type build struct {
		*statetest.Version
		table *state.Table[after]
		index *state.Index[string, after]
	}
	deploy := func(group func(string) string) build {
		table := statetest.NewTable[after]("people", state.Number(1), state.From(
			func(b before) after { return after{b.Name, group(b.Name)} },
			func(a after) before { return before{a.Name} }))
		index := state.NewIndex[string](table, "Group")
		return build{store.DeployBreaking(table), table, index}
	}
	check := func(b build, group string, want int, mayRefuse bool) {
		t.Helper()
		got, err := listAll(b.Context(), b.index, group, 10)
		if refused := errors.Is(err, state.ErrIndexIncomplete); len(got) != want && (!refused || !mayRefuse) {
			t.Errorf("the group %s has %v, %v; want %d records", group, got, err, want)
		}
	}
	wrong := deploy(strings.ToUpper)
	store.Settle()
	check(wrong, "ANN", 1, false)

	mended := deploy(strings.ToLower)
	check(mended, "ann", 1, true)
	store.Settle()
	check(mended, "ann", 1, false)

	// No record is converted any more, so the next deploy keeps the index.
	check(deploy(strings.ToLower), "ann", 1, false)
}
