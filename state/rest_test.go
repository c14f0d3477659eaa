package state_test

import (
	"testing"

	"github.com/placewell/placewell/internal/agent/table"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/state"
	"github.com/placewell/placewell/state/statetest"
)

func TestAStructWithARestCannotBeEmbedded(t *testing.T) {
	type Address struct {
		state.Rest
		City string
	}
	type Customer struct{ Address }
	type stop struct {
		state.Rest
		Address
	}
	for _, unfit := range []table.Any{
		statetest.NewTable[Customer]("t"), statetest.NewTable[[]stop]("t"), statetest.NewTable[struct{ Customer }]("t"),
	} {
		_, err := table.Describe([]table.Any{unfit})
		expectError(t, err, "Address cannot be stored", "embedded and has a state.Rest")
	}
}

func TestARestGoesOnlyWhereAnErasureFollowsIt(t *testing.T) {
	type soldLine oldLine
	type parcel struct {
		state.Rest
		Weight int
	}
	notedCarts, carts := statetest.NewTable[basket[notedLine]]("carts"), statetest.NewTable[basket[oldLine]]("carts")
	sales, parcels := statetest.NewTable[soldLine]("sales"), statetest.NewTable[parcel]("parcels")
	store := statetest.NewStore(t)
	must.Pass(t, notedCarts.Put(store.Deploy(notedCarts).Context(), "k", basket[notedLine]{[]notedLine{one}}))
	ctx := store.Deploy(carts, sales, parcels).Context()
	store.Settle()
	cart, _, err := carts.Get(ctx, "k")
	must.Pass(t, err)
	expectError(t, parcels.Put(ctx, "k", parcel{Rest: cart.Lines[0].Rest}), "another type of struct")
	must.Pass(t, sales.Put(ctx, "k", soldLine(cart.Lines[0])))
	store.Erase("carts", "Lines.Note")
	expectError(t, store.Check(carts, sales, parcels), "--erase sales:Note")
}
