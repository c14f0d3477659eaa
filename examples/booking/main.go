// Booking takes space on each of its sailings, debits the customer's credit and records the booking, in three
// modules. Wherever those run, and whatever crashes, either all of that happens or none of it does. The same transaction
// sends three tasks (docs/tasks.md):
//
//   - One ends the booking after two days. It has a key, by which the cargo's arrival cancels it.
//   - One has the carrier confirm the booking. If it gives up, a refund takes its place.
//   - One tells a warehouse. It has a key too, so the later steps of the booking arrive after it.
//
// To make a booking:
//
//	go run .
//	for what in space/lisbon space/santos credit/ada; do curl -X POST -H "Idempotency-Key: $what" localhost:8080/$what/1000; done
//	curl -H 'Idempotency-Key: trip-1' -d '{"Customer":"ada","Sailings":["lisbon","santos"],"TEU":2}' localhost:8080/bookings
//
// Those three modules are Contained. So a deploy first tries the new version on copies of real bookings, and
// drops one that would charge another fare (docs/trying-releases.md).
//
// booking.go has the booking. This file declares the program, and adds an office that supplies the space and
// the credit, talks to the carrier and the warehouse, and records cargo at the gate.
package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"github.com/placewell/placewell"
	"github.com/placewell/placewell/state"
)

const (
	farePerTEU = 25
	holdFor    = 48 * time.Hour
	mostTEU    = 50 // that the carrier takes in one booking
)

type (
	desk      struct{}
	inventory struct{}
	billing   struct{}
	office    struct{}
)

var modules = []placewell.Module{
	placewell.Define("desk", placewell.New[desk], placewell.Contained(),
		placewell.Route("POST /bookings", (*desk).book, placewell.RequireKey(), placewell.Atomic()),
		placewell.BindTask(expire, (*desk).expire, placewell.Atomic(), placewell.Retries(20)),
		placewell.BindTask(refund, (*desk).refund, placewell.Atomic(), placewell.Retries(20))),
	placewell.Define("inventory", placewell.New[inventory], placewell.Contained(), placewell.Bind(reserve, (*inventory).reserve)),
	placewell.Define("billing", placewell.New[billing], placewell.Contained(), placewell.Bind(debit, (*billing).debit)),
	placewell.Define("office", placewell.New[office],
		placewell.BindTask(confirm, (*office).confirm, placewell.Retries(20), placewell.OnGiveUp(refund)),
		placewell.BindTask(publish, (*office).publish, placewell.Atomic(), placewell.Retries(20)),
		placewell.Route("POST /gate/{id}", (*office).gateIn, placewell.Atomic()),
		placewell.Route("POST /{counter}/{key}/{amount}", (*office).give, placewell.RequireKey()),
		placewell.Route("GET /{counter}/{key}", (*office).show)),
}

func main() { placewell.Main(modules...) }

var counters = map[string]*state.Counter{"space": space, "credit": credit}

func (*office) give(w http.ResponseWriter, r *http.Request) {
	counter := counters[r.PathValue("counter")]
	amount, err := strconv.ParseUint(r.PathValue("amount"), 10, 32)
	if counter == nil || err != nil {
		http.NotFound(w, r)
	} else if err := counter.Give(r.Context(), r.PathValue("key"), int64(amount)); err != nil {
		placewell.Fail(w, r, err)
	}
}

func (*office) show(w http.ResponseWriter, r *http.Request) {
	counter := counters[r.PathValue("counter")]
	if counter == nil {
		http.NotFound(w, r)
	} else if least, most, err := counter.Bounds(r.Context(), r.PathValue("key")); err != nil {
		placewell.Fail(w, r, err)
	} else {
		fmt.Fprintln(w, "from", least, "to", most)
	}
}

// confirm stands in for the carrier's service, which would be given the task's ID as its idempotency key.
func (*office) confirm(ctx context.Context, id string) error {
	b, _, err := bookings.Get(ctx, id)
	if b.TEU > mostTEU {
		return errors.New("the carrier declines the booking")
	}
	placewell.Logger(ctx).Info("confirming a booking", "booking", id, "idempotency_key", placewell.TaskID(ctx))
	return err
}

// warehouse stands in for another system, which keeps the steps of each booking in the order in which they arrive.
var warehouse = state.NewTable[[]string]("warehouse")

func (*office) publish(ctx context.Context, e event) error {
	_, err := warehouse.Update(ctx, e.Booking, func(steps *[]string, _ bool) error {
		*steps = append(*steps, e.Step)
		return nil
	})
	return err
}

// gateIn is one transaction, so the booking has either expired already, or never will.
func (*office) gateIn(w http.ResponseWriter, r *http.Request) {
	ctx, id := r.Context(), r.PathValue("id")
	_, exists, err := bookings.Get(ctx, id)
	if err == nil && !exists {
		http.Error(w, "there is no such booking, or it has expired", http.StatusNotFound)
	} else if err := errors.Join(err, expire.Cancel(ctx, id), announce(ctx, id, "gated in")); err != nil {
		placewell.Fail(w, r, err)
	}
}
