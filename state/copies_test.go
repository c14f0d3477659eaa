package state_test

import (
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/state/statetest"
)

type basket[Line any] struct{ Lines []Line }

func TestAFieldIsKnownInEachTableThatItCanBeCopiedTo(t *testing.T) {
	notedCarts, carts := statetest.NewTable[basket[notedLine]]("carts"), statetest.NewTable[basket[oldLine]]("carts")
	notedSales, sales := statetest.NewTable[basket[notedLine]]("sales"), statetest.NewTable[basket[oldLine]]("sales")
	store := statetest.NewStore(t)
	must.Pass(t, notedCarts.Put(store.Deploy(notedCarts).Context(), "k", basket[notedLine]{[]notedLine{one}}))
	store.Deploy(carts)
	store.Settle()

	ctx := store.Deploy(carts, sales).Context()
	cart, _, err := carts.Get(ctx, "k")
	must.Pass(t, err)
	must.Pass(t, sales.Put(ctx, "k", cart))
	expectError(t, store.Check(carts, notedSales), `table "sales"`, "the field Lines.Note was removed")

	store.Erase("carts", "Lines.Note")
	expectError(t, store.Check(carts, sales), "--erase sales:Lines.Note")
	store.Erase("sales", "Lines.Note")
	store.Deploy(carts, sales)
	store.Settle()
	expect(store.Deploy(notedCarts, notedSales).Context(), t, notedSales, basket[notedLine]{[]notedLine{{Item: "a"}}})
}

func TestAFieldIsErasedFromEachPlaceOfItsStructAtOnce(t *testing.T) {
	store := statetest.NewStore(t)
	store.Deploy(notedOrders)
	store.Deploy(oldOrders)
	store.Settle()
	store.Erase("orders", "Lines.Note")
	expectError(t, store.Check(oldOrders), "--erase orders:Best.Note --erase orders:ByKey.Note --erase orders:Gift.Note")
}

func TestPutDoesNotMixTheUnknownFieldsOfTwoStructs(t *testing.T) {
	type tagged struct {
		Item      string
		Note, Tag string `cbor:",omitempty"`
	}
	tags := statetest.NewTable[order[tagged]]("orders")
	store := statetest.NewStore(t)
	blue, green := store.Deploy(oldOrders).Context(), store.Deploy(tags).Context()
	noted, marked := tagged{Item: "a", Note: "1"}, tagged{Item: "b", Tag: "2"}
	must.Pass(t, tags.Put(green, "k", order[tagged]{Best: noted, Gift: &marked}))
	read, _, err := oldOrders.Get(blue, "k")
	must.Pass(t, err)
	read.Best, *read.Gift = *read.Gift, read.Best
	must.Pass(t, oldOrders.Put(blue, "k", read))
	expect(green, t, tags, order[tagged]{Best: marked, Gift: &noted})
}
