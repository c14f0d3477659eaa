package state_test

import (
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/state"
	"github.com/placewell/placewell/state/statetest"
)

// The runtime cannot tell a field that is computed from another from one that records an earlier fact, such as the price that was agreed.
func TestAWriteLeavesAFieldThatItsVersionLacksEvenIfThatIsDerived(t *testing.T) {
	type counted struct{ N int }
	type totalled struct{ N, Total int }
	before, after := statetest.NewTable[counted]("orders"), statetest.NewTable[totalled]("orders")
	byTotal := state.NewIndex[int](after, "Total")
	store := statetest.NewStore(t)
	old, next := store.Deploy(before).Context(), store.Deploy(after).Context()
	must.Pass(t, after.Put(next, "k", totalled{1, 100}))
	must.Pass(t, change(old, before, func(o *counted) { o.N = 5 }))
	expect(next, t, after, totalled{5, 100})

	store.Settle()
	expectInGroup := func(total int) {
		t.Helper()
		if page, _, err := byTotal.List(next, total, "", 1); len(page) != 1 || page[0].Value.Total != total {
			t.Errorf("the group %d has %v, %v", total, page, err)
		}
	}
	expectInGroup(100)

	// The manual's remedy is to compute the field again, once no version that lacks it can write.
	must.Pass(t, change(next, after, func(o *totalled) { o.Total = 100 * o.N }))
	expectInGroup(500)
}
