package state_test

import (
	"context"
	"encoding/json"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/placewell/placewell/internal/agent/codec"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/state"
	"github.com/placewell/placewell/state/statetest"
)

type (
	nameOnly  struct{ Name string }
	withPhone struct{ Name, Phone string }
)

var (
	names  = statetest.NewTable[nameOnly]("contacts")
	phones = statetest.NewTable[withPhone]("contacts")
)

// expect checks the value of the key "k".
func expect[T any](ctx context.Context, t *testing.T, table *state.Table[T], want T) {
	t.Helper()
	if got, _, err := table.Get(ctx, "k"); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %.200v, %v, want %.200v", got, err, want)
	}
}

// change updates the key "k".
func change[T any](ctx context.Context, table *state.Table[T], edit func(*T)) error {
	_, err := table.Update(ctx, "k", func(value *T, _ bool) error { edit(value); return nil })
	return err
}

func expectError(t *testing.T, err error, phrases ...string) {
	t.Helper()
	for _, phrase := range phrases {
		if err == nil || !strings.Contains(err.Error(), phrase) {
			t.Errorf("got %v, want an error with %q", err, phrase)
		}
	}
}

func TestPutAndUpdateKeepAnAddedFieldAndDeleteDoesNot(t *testing.T) {
	type inner struct{ A, B int }
	type wide struct {
		Name string
		In   inner `json:"in,omitempty"`
		More []string
	}
	type narrow struct {
		Name string
		In   struct{ A int } `json:"in,omitempty"`
	}
	before, after := statetest.NewTable[narrow]("t"), statetest.NewTable[wide]("t")
	store := statetest.NewStore(t)
	blue, green := store.Deploy(before).Context(), store.Deploy(after).Context()
	must.Pass(t, after.Put(green, "k", wide{"a", inner{1, 2}, []string{"x"}}))
	must.Pass(t, before.Put(blue, "k", narrow{Name: "b"}))
	expect(green, t, after, wide{"b", inner{0, 2}, []string{"x"}})
	must.Pass(t, change(blue, before, func(n *narrow) { n.In.A = 3 }))
	expect(green, t, after, wide{"b", inner{3, 2}, []string{"x"}})
	must.Pass(t, before.Delete(blue, "k"))
	must.Pass(t, before.Put(blue, "k", narrow{Name: "c"}))
	expect(green, t, after, wide{Name: "c"})
}

type (
	bareLine struct{ Item string }
	oldLine  struct {
		state.Rest
		Item string
	}
	notedLine struct{ Item, Note string }

	order[Line any] struct {
		Views int
		Best  Line
		Lines []Line
		ByKey map[string]Line
		Gift  *Line
	}
)

var (
	bareOrders  = statetest.NewTable[order[bareLine]]("orders")
	oldOrders   = statetest.NewTable[order[oldLine]]("orders")
	notedOrders = statetest.NewTable[order[notedLine]]("orders")

	one, two, three, four, five = notedLine{"a", "1"}, notedLine{"b", "2"}, notedLine{"c", "3"}, notedLine{"d", "4"}, notedLine{"e", "5"}
	noted                       = order[notedLine]{0, one, []notedLine{two, three}, map[string]notedLine{"x": four}, &five}
)

func TestAFieldGoesWhereverAnOldWriteMovesItsStruct(t *testing.T) {
	store := statetest.NewStore(t)
	blue, green := store.Deploy(oldOrders).Context(), store.Deploy(notedOrders).Context()
	must.Pass(t, notedOrders.Put(green, "k", noted))
	must.Pass(t, change(blue, oldOrders, func(o *order[oldLine]) {
		slices.Reverse(o.Lines)
		o.Lines = append(o.Lines, o.Best, oldLine{Item: "new"})
		o.Best, o.ByKey = *o.Gift, map[string]oldLine{"y": o.ByKey["x"]}
	}))
	want := order[notedLine]{0, five, []notedLine{three, two, one, {Item: "new"}}, map[string]notedLine{"y": four}, &five}
	expect(green, t, notedOrders, want)

	// The value also survives a call between modules, and shows nothing more to a client.
	read, _, err := oldOrders.Get(blue, "k")
	must.Pass(t, err)
	if text := must.Get(json.Marshal(read.Best)); string(text) != `{"Item":"e"}` {
		t.Errorf("in JSON it is %s", text)
	}
	must.Pass(t, oldOrders.Delete(blue, "k"))
	must.Pass(t, oldOrders.Put(blue, "k", throughACall(t, read)))
	expect(green, t, notedOrders, want)
}

func throughACall[T any](t *testing.T, value T) T {
	c := must.Have(codec.For[T]())(t)
	var copied T
	must.Pass(t, c.Decode(must.Have(c.Append(nil, &value))(t), &copied))
	return copied
}

func TestAStructInAListNeedsARestToGainOrLoseAField(t *testing.T) {
	store := statetest.NewStore(t)
	blue := store.Deploy(bareOrders).Context()
	expectError(t, store.Check(notedOrders), `table "orders"`, "version 1", "cannot carry the field ByKey.Note", "state.Rest")

	green := store.DeployBreaking(notedOrders).Context()
	must.Pass(t, notedOrders.Put(green, "k", noted))
	expectError(t, change(blue, bareOrders, func(o *order[bareLine]) { o.Views++ }), "nothing was written", ".Note")
	expectError(t, bareOrders.Put(blue, "k", order[bareLine]{}), "nothing was written", ".Note")
	expect(green, t, notedOrders, noted)

	store.Settle()
	expectError(t, store.Check(bareOrders), `table "orders"`, "ByKey.Note", "state.Rest")
	must.Pass(t, store.Check(oldOrders))
}

func TestARecursiveStructNeedsARestAndIsErasedAtEveryDepth(t *testing.T) {
	type bare struct{ Kids []bare }
	type carrying struct {
		state.Rest
		Kids []carrying
	}
	type tagged struct {
		Tag  string
		Kids []tagged
	}
	tags, trees := statetest.NewTable[tagged]("t"), statetest.NewTable[carrying]("t")
	store := statetest.NewStore(t)
	blue := store.Deploy(tags).Context()
	must.Pass(t, tags.Put(blue, "k", tagged{"a", []tagged{{"b", []tagged{{Tag: "c"}}}}}))
	expectError(t, store.Check(statetest.NewTable[bare]("t")), "the field Tag", "state.Rest")
	must.Pass(t, change(store.Deploy(trees).Context(), trees, func(c *carrying) { c.Kids = append(c.Kids, carrying{}) }))
	expect(blue, t, tags, tagged{"a", []tagged{{"b", []tagged{{Tag: "c"}}}, {}}})
	store.Settle()
	store.Erase("t", "Tag")
	store.Deploy(trees)
	store.Settle()
	expect(store.Deploy(tags).Context(), t, tags, tagged{Kids: []tagged{{Kids: []tagged{{}}}, {}}})
}

func TestANameKeepsItsTypeUntilItIsErased(t *testing.T) {
	type numeric struct {
		Name  string
		Phone int
	}
	numbers := statetest.NewTable[numeric]("contacts")
	store := statetest.NewStore(t)
	must.Pass(t, phones.Put(store.Deploy(phones).Context(), "k", withPhone{"a", "555"}))
	expectError(t, store.Check(numbers), `table "contacts"`, "the field Phone is stored as string, and it declares int")
	store.Deploy(names)
	store.Settle()
	expectError(t, store.Check(numbers), "the field Phone is stored as string")
	store.Erase("contacts", "Phone")
	store.Deploy(names)
	expectError(t, store.Check(numbers), "the field Phone, which is being erased")
	store.Settle()
	expect(store.Deploy(numbers).Context(), t, numbers, numeric{"a", 0})
}

func TestARemovedFieldReturnsOnlyIfItIsAskedFor(t *testing.T) {
	again := statetest.NewTable[withPhone]("contacts")
	store := statetest.NewStore(t)
	must.Pass(t, phones.Put(store.Deploy(phones).Context(), "k", withPhone{"a", "555"}))
	must.Pass(t, names.Put(store.Deploy(names).Context(), "k", nameOnly{"b"}))
	store.Settle()
	expectError(t, store.Check(again), `table "contacts"`, "the field Phone was removed", "--revive contacts:Phone")
	must.Pass(t, store.Check(phones)) // It is a rollback.
	store.Revive("contacts", "Phone")
	expect(store.Deploy(again).Context(), t, again, withPhone{"b", "555"})
}

func TestTheBuildThatMendsARolledBackOneFindsItsFields(t *testing.T) {
	mended := statetest.NewTable[withPhone]("contacts")
	store := statetest.NewStore(t)
	store.Deploy(names)
	must.Pass(t, phones.Put(store.Deploy(phones).Context(), "k", withPhone{"a", "555"}))
	must.Pass(t, names.Put(store.Deploy(names).Context(), "k", nameOnly{"b"}))
	store.Settle()
	expect(store.Deploy(mended).Context(), t, mended, withPhone{"b", "555"})
}

func TestAFieldIsNotErasedWhileAVersionMayWantIt(t *testing.T) {
	store := statetest.NewStore(t)
	store.Deploy(phones)
	store.Erase("contacts", "Phone")
	expectError(t, store.Check(names), "version 1", "the field Phone")

	store = statetest.NewStore(t)
	store.Deploy(phones)
	store.Deploy(names)
	store.Drain()
	store.Erase("contacts", "Phone")
	expectError(t, store.Check(names), "the rollback window of version 1", "the field Phone")
	store.Settle()
	must.Pass(t, store.Check(names))
	store.Erase("contacts", "Name")
	expectError(t, store.Check(names), "no removed field Name")
}

func TestTheVersionThatErasedAFieldCarriesItsSuccessor(t *testing.T) {
	again := statetest.NewTable[withPhone]("contacts")
	store := statetest.NewStore(t)
	must.Pass(t, phones.Put(store.Deploy(phones).Context(), "k", withPhone{"a", "old"}))
	store.Deploy(names)
	store.Settle()
	store.Erase("contacts", "Phone")
	blue := store.Deploy(names).Context()
	store.Settle()
	green := store.Deploy(again).Context()
	expect(green, t, again, withPhone{Name: "a"})
	must.Pass(t, again.Put(green, "k", withPhone{"a", "new"}))
	for _, name := range []string{"b", "c"} {
		must.Pass(t, names.Put(blue, "k", nameOnly{name}))
	}
	expect(green, t, again, withPhone{"c", "new"})
}
