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

func TestARestKeepsItsStructThroughAConversion(t *testing.T) {
	type newLine struct {
		state.Rest
		Name string
	}
	notedCarts, sales := statetest.NewTable[basket[notedLine]]("carts"), statetest.NewTable[newLine]("sales")
	carts := statetest.NewTable[basket[newLine]]("carts", state.Number(1), state.From(
		func(b basket[oldLine]) basket[newLine] {
			return basket[newLine]{[]newLine{{b.Lines[0].Rest, b.Lines[0].Item}}}
		},
		func(b basket[newLine]) basket[oldLine] {
			return basket[oldLine]{[]oldLine{{b.Lines[0].Rest, b.Lines[0].Name}}}
		}))
	store := statetest.NewStore(t)
	store.Deploy(statetest.NewTable[basket[oldLine]]("carts"))
	store.Deploy(carts, sales)
	must.Pass(t, notedCarts.Put(store.Deploy(notedCarts).Context(), "k", basket[notedLine]{[]notedLine{one}}))
	ctx := store.Deploy(carts, sales).Context() // This is a rollback.
	cart, err := carts.Update(ctx, "k", func(b *basket[newLine], _ bool) error {
		b.Lines[0].Name = "changed"
		return nil
	})
	must.Pass(t, err)
	expectError(t, sales.Put(ctx, "k", cart.Lines[0]), "another type of struct")
	must.Pass(t, carts.Put(ctx, "copy", cart))
	copied, _, err := notedCarts.Get(store.Deploy(notedCarts).Context(), "copy")
	if err != nil || copied.Lines[0] != (notedLine{"changed", one.Note}) {
		t.Errorf("the copy is %v, %v", copied, err)
	}
}
