// Carrier books atomically in three modules, of which no two share a process. It logs each run of its handler.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/placewell/placewell"
	"github.com/placewell/placewell/state"
)

var (
	space    = state.NewCounter("space")
	debits   = state.NewTable[int]("debits")
	loyalty  = state.NewTable[int]("loyalty")
	bookings = state.NewTable[int]("bookings")

	reserve = placewell.Method[[]string, struct{}]("inventory.Reserve")
	debit   = placewell.Method[string, struct{}]("billing.Debit")
)

func main() {
	placewell.Main(
		placewell.DefineWith("worker", openDesk, placewell.TellCauses(),
			placewell.Route("POST /book/{id}/{customer}", (*desk).book, placewell.Atomic(), placewell.Timeout(8*time.Second)),
			placewell.Route("POST /audit/{customer}", (*desk).audit, placewell.Timeout(8*time.Second)),
			placewell.Route("POST /give/{sailing}/{amount}", (*desk).give),
			placewell.Route("POST /dump", (*desk).dump)),
		placewell.Define("inventory", placewell.New[clerk], placewell.Isolated(), placewell.Bind(reserve, (*clerk).reserve)),
		placewell.Define("billing", placewell.New[clerk], placewell.Isolated(), placewell.Bind(debit, (*clerk).debit)))
}

type desk struct{ runs *os.File }

func openDesk(_ context.Context, settings struct{ Dir string }) (*desk, error) {
	runs, err := os.OpenFile(filepath.Join(settings.Dir, "runs"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	return &desk{runs}, err
}

func (d *desk) book(w http.ResponseWriter, r *http.Request) {
	ctx, id, customer := r.Context(), r.PathValue("id"), r.PathValue("customer")
	_, logErr := fmt.Fprintln(d.runs, id)
	_, reserveErr := reserve.Call(ctx, r.URL.Query()["sailing"])
	_, debitErr := debit.Call(ctx, customer)
	switch err := errors.Join(logErr, reserveErr, debitErr, bookings.Put(ctx, id, 1), addOne(ctx, loyalty, customer), state.Flush(ctx)); {
	case errors.Is(err, state.ErrNotEnough):
		w.WriteHeader(http.StatusGone)
	case err != nil:
		placewell.Fail(w, r, err)
	}
}

// audit answers with the difference of two records that every booking changes alike.
func (*desk) audit(w http.ResponseWriter, r *http.Request) {
	var difference int
	err := state.Atomically(r.Context(), func(ctx context.Context) error {
		debited, _, debitsErr := debits.Get(ctx, r.PathValue("customer"))
		points, _, loyaltyErr := loyalty.Get(ctx, r.PathValue("customer"))
		difference = debited - points
		return errors.Join(debitsErr, loyaltyErr)
	})
	reply(w, r, difference, err)
}

func (*desk) give(w http.ResponseWriter, r *http.Request) {
	amount, err := strconv.ParseInt(r.PathValue("amount"), 10, 64)
	reply(w, r, amount, errors.Join(err, space.Give(r.Context(), r.PathValue("sailing"), amount)))
}

// dump answers with every record, and the bounds of some sailings.
func (*desk) dump(w http.ResponseWriter, r *http.Request) {
	all := map[string]int{}
	var failure error
	for name, table := range map[string]*state.Table[int]{"debits": debits, "loyalty": loyalty, "bookings": bookings} {
		page, _, err := table.Scan(r.Context(), "", 1e6)
		failure = errors.Join(failure, err)
		for _, entry := range page {
			all[name+"/"+entry.Key] = entry.Value
		}
	}
	for _, sailing := range r.URL.Query()["sailing"] {
		least, most, err := space.Bounds(r.Context(), sailing)
		failure = errors.Join(failure, err)
		all["least/"+sailing], all["most/"+sailing] = int(least), int(most)
	}
	reply(w, r, all, failure)
}

func reply(w http.ResponseWriter, r *http.Request, value any, err error) {
	if err == nil {
		err = json.NewEncoder(w).Encode(value)
	}
	if err != nil {
		placewell.Fail(w, r, err)
	}
}

type clerk struct{}

func (*clerk) reserve(ctx context.Context, sailings []string) (_ struct{}, err error) {
	for _, sailing := range sailings {
		err = errors.Join(err, space.TakeOrAbort(ctx, sailing, 1))
	}
	return struct{}{}, err
}

func (*clerk) debit(ctx context.Context, customer string) (struct{}, error) {
	return struct{}{}, addOne(ctx, debits, customer)
}

func addOne(ctx context.Context, table *state.Table[int], key string) error {
	_, err := table.Update(ctx, key, func(n *int, _ bool) error {
		*n++
		return nil
	})
	return err
}
