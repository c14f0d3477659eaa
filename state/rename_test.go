package state_test

import (
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/state/statetest"
)

func TestAFieldThatMayHaveBeenRenamedNeedsConsent(t *testing.T) {
	type tagged struct {
		Name  string `json:"name"`
		Phone string
	}
	type nested struct {
		Name    string
		Details struct{ Phone string }
	}
	type renamed struct {
		Name   string
		Mobile string `cbor:"Phone"`
	}
	type unrelated struct {
		Name string
		Age  int
	}
	tags := statetest.NewTable[tagged]("contacts")
	store := statetest.NewStore(t)
	must.Pass(t, phones.Put(store.Deploy(phones).Context(), "k", withPhone{"a", "555"}))
	expectError(t, store.Check(tags), `table "contacts"`, "removes the field Name and adds name", "--allow-breaking")
	expectError(t, store.Check(statetest.NewTable[nested]("contacts")), "removes the field Phone and adds Details.Phone")
	must.Pass(t, store.Check(statetest.NewTable[renamed]("contacts")))
	must.Pass(t, store.Check(statetest.NewTable[unrelated]("contacts")))

	expect(store.DeployBreaking(tags).Context(), t, tags, tagged{Phone: "555"})
	expect(store.Deploy(phones).Context(), t, phones, withPhone{"a", "555"}) // A rollback needs no consent.
}
