package main

import (
	"errors"
	"fmt"
	"net/http"
	"strconv"

	"github.com/placewell/placewell"
)

var orders = placewell.Define("orders", placewell.New[desk], placewell.Resumable(),
	placewell.Route("POST /orders/{item}", (*desk).Order, placewell.RequireKey()))

type desk struct{}

func (*desk) Order(w http.ResponseWriter, r *http.Request) {
	count, err := strconv.Atoi(r.FormValue("count"))
	if err != nil || count < 1 {
		http.Error(w, "count must be a positive number", http.StatusBadRequest)
		return
	}
	// The call means the same whether inventory is in this process or another.
	left, err := Reserve.Call(r.Context(), Hold{Item: r.PathValue("item"), Count: count})
	switch soldOut, ok := errors.AsType[SoldOut](err); {
	case ok:
		http.Error(w, soldOut.Error(), http.StatusGone)
	case err != nil:
		placewell.Fail(w, r, err) // tells the client whether anything may have happened
	default:
		fmt.Fprintf(w, "sold %d, %d left\n", count, left)
	}
}
