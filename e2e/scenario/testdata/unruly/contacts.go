package main

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/placewell/placewell"
	"github.com/placewell/placewell/state"
)

type (
	withPhone struct{ Name, Phone string }
	nameOnly  struct{ Name string }
)

// addPhone is the conversion of the releases up to v0.6.0, whose shape "both" removed the phone.
func addPhone(c nameOnly, previous *withPhone) withPhone {
	if previous == nil {
		return withPhone{Name: c.Name}
	}
	return withPhone{c.Name, previous.Phone}
}

// contacts declares a table whose phone some shapes remove,
// and returns a handler that sets the fields given in the query.
func contacts() func(*front, http.ResponseWriter, *http.Request) {
	set := func(field *string, r *http.Request, name string) {
		if r.Form.Has(name) {
			*field = r.Form.Get(name)
		}
	}
	setBoth := func(c *withPhone, r *http.Request) { set(&c.Name, r, "name"); set(&c.Phone, r, "phone") }
	if shape == "rebuilt" || shape == "merged" {
		return serveContact(state.NewTable[withPhone]("contacts", state.Merge(addPhone)), setBoth)
	}
	if shape == "nophone" {
		return serveContact(state.NewTable[nameOnly]("contacts"),
			func(c *nameOnly, r *http.Request) { set(&c.Name, r, "name") })
	}
	if shape == "expiring" {
		return serveContact(state.NewTable[withPhone]("contacts", state.KeepFor(2*time.Second)), setBoth)
	}
	return serveContact(state.NewTable[withPhone]("contacts"), setBoth)
}

// serveContact answers any error with 409. With "await", it first waits until the
// contact of that key has been written. With "cursor", it lists a page of keys after the next cursor.
func serveContact[T comparable](table *state.Table[T], change func(*T, *http.Request)) func(*front, http.ResponseWriter, *http.Request) {
	return func(_ *front, w http.ResponseWriter, r *http.Request) {
		if r.URL.Query().Has("cursor") {
			listContacts(table, w, r)
			return
		}
		for key := r.FormValue("await"); key != ""; time.Sleep(20 * time.Millisecond) {
			if _, exists, err := table.Get(r.Context(), key); exists || err != nil {
				break
			}
		}
		ctx, cancel := context.WithTimeout(r.Context(), 2*time.Second)
		defer cancel()
		contact, err := table.Update(ctx, r.PathValue("key"), func(c *T, _ bool) error { change(c, r); return nil })
		if err != nil {
			http.Error(w, err.Error(), http.StatusConflict)
			return
		}
		fmt.Fprint(w, placewell.Version(ctx), contact)
	}
}

func listContacts[T any](table *state.Table[T], w http.ResponseWriter, r *http.Request) {
	page, next, err := table.Scan(r.Context(), r.FormValue("cursor"), 30)
	if err != nil {
		http.Error(w, err.Error(), http.StatusConflict)
		return
	}
	fmt.Fprint(w, next)
	for _, entry := range page {
		fmt.Fprint(w, " ", entry.Key)
	}
}
