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
}

// An event is one step in the life of a booking.
type event struct{ Booking, Step string }

func (b booking) fare() int64 { return farePerTEU * int64(b.TEU) * int64(len(b.Sailings)) }

var (
	space    = state.NewCounter("space")
	credit   = state.NewCounter("credit")
	bookings = state.NewTable[booking]("bookings")
	reserve  = placewell.Method[booking, struct{}]("inventory.Reserve")
	debit    = placewell.Method[booking, struct{}]("billing.Debit")
	expire   = placewell.Task[string]("desk.Expire")
	refund   = placewell.Task[string]("desk.Refund")
	confirm  = placewell.Task[string]("office.Confirm")
	publish  = placewell.Task[event]("office.Publish")
)

// announce tells the warehouse of a step. The key keeps each booking's steps in the order of their commits.
func announce(ctx context.Context, id, step string) error {
	return publish.Send(ctx, event{id, step}, placewell.Key(id))
}

func (*desk) book(w http.ResponseWriter, r *http.Request) {
	var b booking
	if err := json.NewDecoder(r.Body).Decode(&b); err != nil || b.TEU == 0 || len(b.Sailings) == 0 || len(b.Sailings) > 3 {
		http.Error(w, "a booking has a Customer, one to three Sailings and a size in TEU", http.StatusBadRequest)
		return
	}
	ctx, id := r.Context(), rand.Text()
	_, reserveErr := reserve.Call(ctx, b)
	_, debitErr := debit.Call(ctx, b)
	sendErr := errors.Join(confirm.Send(ctx, id), expire.Send(ctx, id, placewell.Key(id), placewell.After(holdFor)), announce(ctx, id, "booked"))
	switch err := errors.Join(reserveErr, debitErr, sendErr, bookings.Insert(ctx, id, b), state.Flush(ctx)); {
	case errors.Is(err, state.ErrNotEnough):
		http.Error(w, err.Error(), http.StatusForbidden)
	case err != nil:
		placewell.Fail(w, r, err)
	default:
		fmt.Fprintln(w, id)
	}
}

// expire runs unless the cargo has come in time, which cancels it.
func (*desk) expire(ctx context.Context, id string) error { return release(ctx, id, "expired") }

// refund runs if the booking's confirmation has given up.
func (*desk) refund(ctx context.Context, id string) error {
	return errors.Join(release(ctx, id, "refunded"), expire.Cancel(ctx, id))
}

// release deletes a booking, and gives back its space and its fare.
func release(ctx context.Context, id, why string) error {
	b, exists, err := bookings.Get(ctx, id)
	if !exists {
		return err
	}
	for _, sailing := range b.Sailings {
		err = errors.Join(err, space.Give(ctx, sailing, int64(b.TEU)))
	}
	return errors.Join(err, credit.Give(ctx, b.Customer, b.fare()), bookings.Delete(ctx, id), announce(ctx, id, why))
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
