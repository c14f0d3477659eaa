package table_test

import (
	"testing"

	"github.com/placewell/placewell/internal/store/memory"
	"github.com/placewell/placewell/state"
	"github.com/placewell/placewell/state/statetest"
)

func TestAnIndexOfAStableEnumIsNotFilledAgain(t *testing.T) {
	h := &harbour{t: t, store: memory.New()}
	renumber(t, "open", "settled")
	for range 2 {
		held := statetest.NewTable[cargo[status]]("held")
		byStatus := state.NewIndex[status](held, "Value", state.StableMethods(0))
		expectListed(h.deploy(held), t, byStatus, 1, 0)
	}
}
