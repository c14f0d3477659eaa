// Thrifty has a route for each thing whose cost is held to a budget: a request, a remote call and a write.
// Each answers with the number of allocations so far in the processes that it has used.
package main

import (
	"context"
	"fmt"
	"net/http"
	"runtime"

	"github.com/placewell/placewell"
	"github.com/placewell/placewell/state"
)

type module struct{}

var (
	allocationsThere = placewell.Method[struct{}, uint64]("far.Allocations")
	counts           = state.NewTable[uint64]("counts")
)

func allocations() uint64 {
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return stats.Mallocs
}

func answer(w http.ResponseWriter, r *http.Request, elsewhere uint64, err error) {
	if err != nil {
		placewell.Fail(w, r, err)
		return
	}
	fmt.Fprint(w, elsewhere+allocations())
}

func main() {
	near := placewell.Define("near", placewell.New[module], placewell.RequireLabel("near"),
		placewell.Route("/nothing", func(_ *module, w http.ResponseWriter, r *http.Request) { answer(w, r, 0, nil) }),
		placewell.Route("/call", func(_ *module, w http.ResponseWriter, r *http.Request) {
			there, err := allocationsThere.Call(r.Context(), struct{}{})
			answer(w, r, there, err)
		}),
		placewell.Route("/write", func(_ *module, w http.ResponseWriter, r *http.Request) {
			_, err := counts.Update(r.Context(), "one", func(count *uint64, _ bool) error {
				*count++
				return nil
			})
			answer(w, r, 0, err)
		}),
	)
	far := placewell.Define("far", placewell.New[module], placewell.RequireLabel("far"),
		placewell.Bind(allocationsThere, func(*module, context.Context, struct{}) (uint64, error) { return allocations(), nil }),
	)
	placewell.Main(near, far)
}
