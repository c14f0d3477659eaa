package state_test

import (
	"strings"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/state"
	"github.com/placewell/placewell/state/statetest"
)

type (
	withPhone struct{ Name, Phone string }
	nameOnly  struct{ Name string }
	withEmail struct{ Name, Email string }
)

func dropPhone(c withPhone, _ *nameOnly) nameOnly { return nameOnly{c.Name} }
func addPhone(c nameOnly, previous *withPhone) withPhone {
	return withPhone{c.Name, orZero(previous).Phone}
}

// The contacts first have a phone, then lose it, then have it again.
var (
	original = statetest.NewTable[withPhone]("contacts")
	removed  = statetest.NewTable[nameOnly]("contacts", state.From(dropPhone, addPhone))
	restored = statetest.NewTable[withPhone]("contacts", state.From(addPhone, dropPhone))
)

func rename(t *testing.T, v *statetest.Version, name string) {
	t.Helper()
	must.Have(removed.Update(v.Context(), "k", func(c *nameOnly, _ bool) error { c.Name = name; return nil }))(t)
}

func expectContact(t *testing.T, v *statetest.Version, want withPhone) {
	t.Helper()
	if got, _, err := restored.Get(v.Context(), "k"); err != nil || got != want {
		t.Fatalf("got %+v, %v, want %+v", got, err, want)
	}
}

func TestAFieldThatIsAddedAgainIsKept(t *testing.T) {
	store := statetest.NewStore(t)
	must.Pass(t, original.Put(store.Deploy(original).Context(), "k", withPhone{"a", "removed"}))
	blue := store.Deploy(removed)
	store.Settle()
	green := store.Deploy(restored)
	expectContact(t, green, withPhone{"a", ""})

	must.Pass(t, restored.Put(green.Context(), "k", withPhone{"a", "555"}))
	rename(t, blue, "in flight")
	expectContact(t, green, withPhone{"in flight", "555"})

	// The second rollback comes after the window, and the third is swept too.
	for i, name := range []string{"rolled back", "late", "swept"} {
		if i > 0 {
			store.Settle()
		}
		rename(t, store.Deploy(removed), name)
		if i > 1 {
			store.Settle()
		}
		expectContact(t, store.Deploy(restored), withPhone{name, "555"})
	}
}

func TestAFieldThatWasAddedIsRemovedOnlyWhenTheWindowCloses(t *testing.T) {
	for closes, want := range map[bool]string{false: "555", true: ""} {
		store := statetest.NewStore(t)
		store.Deploy(statetest.NewTable[nameOnly]("contacts"))
		blue := store.Deploy(restored)
		store.Settle()
		must.Pass(t, restored.Put(blue.Context(), "k", withPhone{"a", "555"}))
		rename(t, store.Deploy(removed), "b")
		expectContact(t, blue, withPhone{"b", "555"})
		if closes {
			store.Settle()
		}
		expectContact(t, store.Deploy(restored), withPhone{"b", want})
	}
}

func TestAFieldIsKeptOnTheWayDownThroughAFormThatWasNeverStored(t *testing.T) {
	type both struct{ Name, Phone, Email string }
	addEmail := state.From(
		func(c withPhone, previous *both) both { return both{c.Name, c.Phone, orZero(previous).Email} },
		func(c both, _ *withPhone) withPhone { return withPhone{c.Name, c.Phone} })
	second := statetest.NewTable[both]("contacts", addEmail)
	third := statetest.NewTable[nameOnly]("contacts", state.From(
		func(c both, _ *nameOnly) nameOnly { return nameOnly{c.Name} },
		func(c nameOnly, previous *both) both {
			return both{c.Name, orZero(previous).Phone, orZero(previous).Email}
		},
	), addEmail)

	store := statetest.NewStore(t)
	must.Pass(t, original.Put(store.Deploy(original).Context(), "k", withPhone{"a", "555"}))
	blue, green := store.Deploy(second).Context(), store.Deploy(third).Context()
	must.Have(third.Update(green, "k", func(c *nameOnly, _ bool) error { c.Name = "b"; return nil }))(t)
	if got, _, err := second.Get(blue, "k"); err != nil || got != (both{"b", "555", ""}) {
		t.Errorf("got %+v, %v", got, err)
	}
}

func TestASchemaThatReturnsByAnotherWayNeedsANumber(t *testing.T) {
	addEmail := state.From(
		func(c nameOnly, previous *withEmail) withEmail { return withEmail{c.Name, orZero(previous).Email} },
		func(c withEmail, _ *nameOnly) nameOnly { return nameOnly{c.Name} })
	emailToPhone := state.From(
		func(c withEmail, previous *withPhone) withPhone { return withPhone{c.Name, orZero(previous).Phone} },
		func(c withPhone, previous *withEmail) withEmail { return withEmail{c.Name, orZero(previous).Email} })
	store := statetest.NewStore(t)
	store.Deploy(statetest.NewTable[withEmail]("contacts", addEmail, state.From(dropPhone, addPhone)))
	err := store.Check(statetest.NewTable[withPhone]("contacts", emailToPhone))
	if err == nil || !strings.Contains(err.Error(), "state.Number") || !strings.Contains(err.Error(), `table "contacts"`) {
		t.Errorf("got %v", err)
	}
	must.Pass(t, store.Check(statetest.NewTable[withPhone]("contacts", state.Number(1), emailToPhone)))
}
