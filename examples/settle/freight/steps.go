package freight

import (
	"context"
	"fmt"
	"slices"

	"github.com/placewell/placewell"
	"github.com/placewell/placewell/state"
)

// The steps of a booking.
var (
	// Reserve returns the booking's place on its voyage, from 1, or 0 if that is full.
	Reserve = placewell.Method[Booking, int]("ships.Reserve")
	// Charge returns the cents that the booking has cost its customer.
	Charge = placewell.Method[Booking, int]("bank.Charge")
	// Record keeps the receipt.
	Record = placewell.Method[Receipt, struct{}]("books.Record")
)

// Receipt is a finished booking.
type Receipt struct {
	Booking      Booking
	Place, Cents int
}

const (
	places    = 10
	fareCents = 2500
)

// Each record holds both an effect and the IDs that it is for, so one write changes both. None can grow without bound.
type (
	voyage struct{ Bookings []string }
	// A payment is kept under its booking's ID. With a real payment provider, send the ID as its idempotency key.
	payment struct {
		Customer string
		Cents    int
	}
)

var (
	voyages  = state.NewTable[voyage]("voyages")
	payments = state.NewTable[payment]("payments")
	receipts = state.NewTable[Receipt]("receipts")
)

type (
	ships struct{}
	bank  struct{}
	books struct{}
)

var (
	shipsModule = placewell.Define("ships", placewell.New[ships], placewell.Resumable(), placewell.Bind(Reserve, (*ships).reserve))
	bankModule  = placewell.Define("bank", placewell.New[bank], placewell.Resumable(), placewell.Bind(Charge, (*bank).charge))
	booksModule = placewell.Define("books", placewell.New[books], placewell.Resumable(), placewell.Bind(Record, (*books).record))
)

// reserve need not remember a refusal, since a full voyage stays full. If places could be
// given back, it would have to.
func (*ships) reserve(ctx context.Context, b Booking) (int, error) {
	v, err := voyages.Update(ctx, b.Voyage, func(v *voyage, _ bool) error {
		if !slices.Contains(v.Bookings, b.ID) && len(v.Bookings) < places {
			v.Bookings = append(v.Bookings, b.ID)
		}
		return nil
	})
	return slices.Index(v.Bookings, b.ID) + 1, err
}

func (*bank) charge(ctx context.Context, b Booking) (int, error) {
	p, err := payments.Update(ctx, b.ID, func(p *payment, paid bool) error {
		if !paid {
			*p = payment{b.Customer, fareCents}
		}
		return nil
	})
	return p.Cents, err
}

func (*books) record(ctx context.Context, r Receipt) (struct{}, error) {
	return struct{}{}, receipts.Put(ctx, fmt.Sprint(r.Booking.Voyage, "/", r.Place), r)
}
