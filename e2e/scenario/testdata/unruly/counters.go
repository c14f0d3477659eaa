package main

import (
	"fmt"
	"net/http"
	"strconv"

	"github.com/placewell/placewell"
	"github.com/placewell/placewell/state"
)

// shape is set by the linker: "old", "both" or "new". The shape "nophone" is "old" without one field,
// and "merged" and "rebuilt" have the types of "both" and "new" in the releases up to v0.6.0, which needed no number.
var shape string

type (
	units  struct{ Units int }
	tenths struct{ Tenths int }
)

// counters declares the table in this build's shape, and returns a handler that
// adds n to a counter and answers with its value.
func counters() func(*front, http.ResponseWriter, *http.Request) {
	addTenths := func(c *tenths, n int) int { c.Tenths += 10 * n; return c.Tenths / 10 }
	switch shape {
	case "merged":
		up := func(old units, _ *tenths) tenths { return tenths{10 * old.Units} }
		return serve(state.NewTable[tenths]("counters", state.Merge(up)), addTenths)
	case "rebuilt":
		return serve(state.NewTable[tenths]("counters"), addTenths)
	case "old", "expiring", "nophone":
		return serve(state.NewTable[units]("counters"), func(c *units, n int) int { c.Units += n; return c.Units })
	case "both":
		return serve(state.NewTable[tenths]("counters", state.Number(1), state.From(
			func(old units) tenths { return tenths{10 * old.Units} },
			func(c tenths) units { return units{c.Tenths / 10} })), addTenths)
	}
	return serve(state.NewTable[tenths]("counters", state.Number(1)), addTenths)
}

func serve[T any](table *state.Table[T], add func(*T, int) int) func(*front, http.ResponseWriter, *http.Request) {
	return func(_ *front, w http.ResponseWriter, r *http.Request) {
		n, _ := strconv.Atoi(r.PathValue("n"))
		var value int
		if _, err := table.Update(r.Context(), r.PathValue("key"), func(c *T, _ bool) error { value = add(c, n); return nil }); err != nil {
			placewell.Fail(w, r, err)
			return
		}
		fmt.Fprint(w, value)
	}
}
