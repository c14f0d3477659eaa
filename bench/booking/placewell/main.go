// Placewell makes each booking one transaction across three modules. As on PostgreSQL, that holds two sailings,
// an account, the booking, its stored answer and a row of the outbox, and a worker confirms the booking afterwards.
package main

import (
	"context"
	"errors"
	"net/http"
	"strconv"
	"time"

	"github.com/placewell/placewell"
	"github.com/placewell/placewell/bench/booking/job"
	"github.com/placewell/placewell/state"
)

type booking struct {
	A, B, Account int32
	Confirmed     bool
}

var (
	space    = state.NewCounter("space")
	debited  = state.NewCounter("debited")
	bookings = state.NewTable[booking]("bookings")
	outbox   = state.NewTable[bool]("outbox")

	reserve = placewell.Method[int32, struct{}]("inventory.Reserve")
	debit   = placewell.Method[int32, struct{}]("billing.Debit")
)

func main() {
	slow := placewell.Timeout(3 * time.Minute)
	placewell.Main(
		placewell.Define("inventory", placewell.New[inventory], placewell.Bind(reserve, (*inventory).reserve)),
		placewell.Define("billing", placewell.New[billing], placewell.Bind(debit, (*billing).debit)),
		placewell.Define("desk", openDesk, placewell.Background((*desk).confirmAll),
			placewell.Route("POST /book", (*desk).book, placewell.Atomic()),
			placewell.Route("POST /stock", (*desk).stock, slow),
			placewell.Route("GET /totals", (*desk).totals, slow),
			placewell.Route("GET /done", (*desk).done)))
}

func keyOf(id int32) string { return strconv.Itoa(int(id)) }

type inventory struct{}

func (*inventory) reserve(ctx context.Context, sailing int32) (struct{}, error) {
	return struct{}{}, space.TakeOrAbort(ctx, keyOf(sailing), 1)
}

type billing struct{}

func (*billing) debit(ctx context.Context, account int32) (struct{}, error) {
	return struct{}{}, debited.Give(ctx, keyOf(account), job.Price)
}

func (d *desk) book(w http.ResponseWriter, r *http.Request) {
	o, err := job.Read(r)
	if err != nil {
		job.Reply(w, nil, err)
		return
	}
	ctx := r.Context()
	_, errA := reserve.Call(ctx, o.A)
	_, errB := reserve.Call(ctx, o.B)
	_, debitErr := debit.Call(ctx, o.Account)
	err = errors.Join(errA, errB, debitErr,
		outbox.Put(ctx, o.Key, true),
		bookings.Insert(ctx, o.Key, booking{A: o.A, B: o.B, Account: o.Account}),
		state.Flush(ctx))
	if errors.Is(err, state.ErrNotEnough) {
		job.Reply(w, job.Full, nil)
		return
	}
	d.unconfirmed <- o.Key
	job.Reply(w, job.Booked(o.Key), err)
}
