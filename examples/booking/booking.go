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

type booking struct {
	Customer string
	Sailings []string
	TEU      uint16
	GatedIn  bool
}

func (b booking) fare() int64 { return farePerTEU * int64(b.TEU) * int64(len(b.Sailings)) }

var (
	space    = state.NewCounter("space")
	credit   = state.NewCounter("credit")
	bookings = state.NewTable[booking]("bookings")
	reserve  = placewell.Method[booking, struct{}]("inventory.Reserve")
	debit    = placewell.Method[booking, struct{}]("billing.Debit")
	expire   = placewell.Task[string]("desk.Expire")
	confirm  = placewell.Task[string]("office.Confirm")
)

func (*desk) book(w http.ResponseWriter, r *http.Request) {
	var b booking
	if err := json.NewDecoder(r.Body).Decode(&b); err != nil || b.GatedIn || b.TEU == 0 || len(b.Sailings) == 0 || len(b.Sailings) > 3 {
		http.Error(w, "a booking has a Customer, one to three Sailings and a size in TEU", http.StatusBadRequest)
		return
	}
	ctx, id := r.Context(), rand.Text()
	_, reserveErr := reserve.Call(ctx, b)
	_, debitErr := debit.Call(ctx, b)
	sendErr := errors.Join(confirm.Send(ctx, id), expire.Send(ctx, id, placewell.After(holdFor)))
	switch err := errors.Join(reserveErr, debitErr, sendErr, bookings.Insert(ctx, id, b), state.Flush(ctx)); {
	case errors.Is(err, state.ErrNotEnough):
		http.Error(w, err.Error(), http.StatusForbidden)
	case err != nil:
		placewell.Fail(w, r, err)
	default:
		fmt.Fprintln(w, id)
	}
}

// expire cancels a booking whose cargo has not come, and gives back its space and its fare.
func (*desk) expire(ctx context.Context, id string) error {
	b, exists, err := bookings.Get(ctx, id)
	if !exists || b.GatedIn {
		return err
	}
	for _, sailing := range b.Sailings {
		err = errors.Join(err, space.Give(ctx, sailing, int64(b.TEU)))
	}
	return errors.Join(err, credit.Give(ctx, b.Customer, b.fare()), bookings.Delete(ctx, id))
}

func (*inventory) reserve(ctx context.Context, b booking) (_ struct{}, err error) {
	for _, sailing := range b.Sailings {
		err = errors.Join(err, space.TakeOrAbort(ctx, sailing, int64(b.TEU)))
	}
	return struct{}{}, err
}

func (*billing) debit(ctx context.Context, b booking) (struct{}, error) {
	return struct{}{}, credit.TakeOrAbort(ctx, b.Customer, b.fare())
}
