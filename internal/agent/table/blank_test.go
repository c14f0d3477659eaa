package table_test

import (
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/state/statetest"
)

// renumber gives the statuses another build's numbers, until the test ends.
func renumber(t *testing.T, names ...string) {
	before := statusNames
	t.Cleanup(func() { statusNames = before })
	statusNames = names
}

func TestAnOptionalZeroIsStoredByItsMethods(t *testing.T) {
	type wrapped struct{ status }
	type inner struct{ Status status }
	type optional struct {
		Plain   status    `json:",omitempty"`
		Wrapped wrapped   `json:",omitzero"`
		Inner   inner     `json:",omitzero"`
		Array   [1]status `json:",omitzero"`
	}
	optionals := statetest.NewTable[optional]("optionals")
	ctx := statetest.NewStore(t).Deploy(optionals).Context()
	must.Pass(t, optionals.Put(ctx, "k", optional{}))
	renumber(t, "draft", "open", "paid")
	if got, _, err := optionals.Get(ctx, "k"); err != nil || got != (optional{1, wrapped{1}, inner{1}, [1]status{1}}) {
		t.Errorf("what was open reads as %v, %v", got, err)
	}
}
