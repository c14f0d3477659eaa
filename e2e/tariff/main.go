// Tariff is a program whose settings can make its prices, its bookings or its speed wrong.
package main

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"net/http"
	"sync"
	"time"

	"github.com/placewell/placewell"
	"github.com/placewell/placewell/state"
)

type settings struct {
	// Quoted and Booked are added to the price in a quote and in a booking.
	Quoted, Booked int
	// Slow delays every price, and Cold only the first for each key.
	Slow, Cold time.Duration
}

type booking struct {
	Customer string
	Cents    int
}

var (
	bookings = state.NewTable[booking]("bookings")
	sold     = state.NewCounter("sold")
	price    = placewell.Method[string, int]("pricing.Price")
	send     = placewell.Method[string, struct{}]("mail.Send")
	confirm  = placewell.Task[string]("mail.Confirm")
)

type desk struct{ settings }

type pricing struct {
	settings
	warm sync.Map
}

func (p *pricing) price(_ context.Context, key string) (int, error) {
	if _, warm := p.warm.LoadOrStore(key, nil); !warm {
		time.Sleep(p.Cold)
	}
	time.Sleep(p.Slow)
	return 100 + len(key), nil
}

func (d *desk) quote(w http.ResponseWriter, r *http.Request) {
	cents, err := price.Call(r.Context(), r.PathValue("key"))
	answer(w, r, map[string]any{"cents": cents + d.Quoted, "quote": rand.Text(), "at": time.Now(), "for": r.PathValue("key")}, err)
}

func (d *desk) book(w http.ResponseWriter, r *http.Request) {
	ctx, key := r.Context(), r.PathValue("key")
	cents, err := price.Call(ctx, key)
	if err == nil {
		err = bookings.Insert(ctx, key, booking{key, cents + d.Booked})
	}
	if err == nil {
		err = errors.Join(sold.Give(ctx, "all", 1), confirm.Send(ctx, key))
	}
	answer(w, r, "booked", err)
}

func (*desk) write(w http.ResponseWriter, r *http.Request) {
	_, err := send.Call(r.Context(), r.PathValue("key"))
	answer(w, r, "sent", err)
}

type mail struct{}

// totals gives the number of bookings, and the counter's.
func (*mail) totals(w http.ResponseWriter, r *http.Request) {
	page, _, scanErr := bookings.Scan(r.Context(), "", 1<<20)
	least, _, err := sold.Bounds(r.Context(), "all")
	answer(w, r, []int{len(page), int(least)}, errors.Join(scanErr, err))
}

func answer(w http.ResponseWriter, r *http.Request, value any, err error) {
	if err != nil {
		placewell.Fail(w, r, err)
	} else {
		_ = json.NewEncoder(w).Encode(value) // The client has gone.
	}
}

func main() {
	placewell.Main(
		placewell.DefineWith("desk", func(_ context.Context, s settings) (*desk, error) { return &desk{s}, nil }, placewell.Contained(),
			placewell.Route("GET /quote/{key}", (*desk).quote),
			placewell.Route("POST /book/{key}", (*desk).book, placewell.Atomic()),
			placewell.Route("POST /write/{key}", (*desk).write)),
		placewell.DefineWith("pricing", func(_ context.Context, s settings) (*pricing, error) { return &pricing{settings: s}, nil },
			placewell.Contained(), placewell.Isolated(), placewell.Bind(price, (*pricing).price)),
		placewell.Define("mail", placewell.New[mail],
			placewell.Route("GET /totals", (*mail).totals),
			placewell.Bind(send, func(*mail, context.Context, string) (struct{}, error) { return struct{}{}, nil }),
			placewell.BindTask(confirm, func(*mail, context.Context, string) error { return nil })),
	)
}
