package main

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"

	"github.com/placewell/placewell"
	"github.com/placewell/placewell/state"
)

const farePerTEU = 25

type booking struct {
	Customer string
	Sailings []string
	TEU      uint16
}

var (
	space    = state.NewCounter("space")
	credit   = state.NewCounter("credit")
	bookings = state.NewTable[booking]("bookings")

	reserve = placewell.Method[booking, struct{}]("inventory.Reserve")
	debit   = placewell.Method[booking, struct{}]("billing.Debit")
)

type desk struct{}

func (*desk) book(w http.ResponseWriter, r *http.Request) {
	var b booking
	if err := json.NewDecoder(r.Body).Decode(&b); err != nil || b.TEU == 0 || len(b.Sailings) == 0 || len(b.Sailings) > 3 {
		http.Error(w, "a booking has a Customer, one to three Sailings and a size in TEU", http.StatusBadRequest)
		return
	}
	ctx, id := r.Context(), rand.Text()
	_, reserveErr := reserve.Call(ctx, b)
	_, debitErr := debit.Call(ctx, b)
	switch err := errors.Join(reserveErr, debitErr, bookings.Insert(ctx, id, b), state.Flush(ctx)); {
	case errors.Is(err, state.ErrNotEnough):
		http.Error(w, err.Error(), http.StatusForbidden)
	case err != nil:
		placewell.Fail(w, r, err)
	default:
		fmt.Fprintln(w, id)
	}
}

type inventory struct{}

func (*inventory) reserve(ctx context.Context, b booking) (_ struct{}, err error) {
	for _, sailing := range b.Sailings {
		err = errors.Join(err, space.TakeOrAbort(ctx, sailing, int64(b.TEU)))
	}
	return struct{}{}, err
}

type billing struct{}

func (*billing) debit(ctx context.Context, b booking) (struct{}, error) {
	return struct{}{}, credit.TakeOrAbort(ctx, b.Customer, farePerTEU*int64(b.TEU)*int64(len(b.Sailings)))
}
