// Program is what the soak deploys. All that it stores expires, so a cluster that runs it must reach a steady size.
package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/placewell/placewell"
	"github.com/placewell/placewell/state"
)

type booking struct{ Papers []byte }

var (
	bookings = state.NewTable[booking]("bookings", state.KeepFor(time.Minute))
	sold     = state.NewCounter("sold")
	sell     = placewell.Method[string, struct{}]("inventory.Sell")
)

type desk struct{}

func (*desk) book(w http.ResponseWriter, r *http.Request) {
	b := booking{Papers: make([]byte, 2000)}
	rand.Read(b.Papers)
	_, err := sell.Call(r.Context(), r.PathValue("sailing"))
	if err := errors.Join(err, bookings.Insert(r.Context(), r.PathValue("id"), b)); err != nil {
		placewell.Fail(w, r, err)
		return
	}
	fmt.Fprint(w, r.PathValue("id"))
}

type inventory struct{}

func (*inventory) sell(ctx context.Context, sailing string) (struct{}, error) {
	return struct{}{}, sold.Give(ctx, sailing, 1)
}

func main() {
	placewell.Main(
		placewell.Define("desk", placewell.New[desk], placewell.Route("POST /book/{sailing}/{id}", (*desk).book, placewell.Atomic())),
		placewell.Define("inventory", placewell.New[inventory], placewell.Bind(sell, (*inventory).sell)),
	)
}
