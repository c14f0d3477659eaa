// Chain is a program whose requests pass from front through rates to tax, which does as the path
// says. Tax has a process of its own.
package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"time"

	"github.com/placewell/placewell"
	"github.com/placewell/placewell/state"
)

var (
	quote = placewell.Method[string, int]("rates.Quote")
	levy  = placewell.Method[string, int]("tax.Levy")
	tally = state.NewTable[struct{ Levies int }]("tally")
)

type module struct{}

func (*module) serve(w http.ResponseWriter, r *http.Request) {
	if _, err := quote.Call(r.Context(), r.PathValue("how")); err != nil && r.FormValue("own") != "" {
		http.Error(w, "sorry", http.StatusBadGateway)
	} else if err != nil {
		placewell.Fail(w, r, err)
	}
}

func (*module) quote(ctx context.Context, how string) (int, error) {
	if _, err := levy.Call(ctx, how); err != nil {
		return 0, fmt.Errorf("quoting: %w", err)
	}
	return 0, nil
}

func (*module) levy(ctx context.Context, how string) (int, error) {
	switch how {
	case "rare":
		placewell.Logger(ctx).Warn("the table of rates looks old")
		return 0, errors.New("no rate for Narnia")
	case "flood":
		return 0, fmt.Errorf("request %s is over its quota: %1000s", placewell.RequestID(ctx), "")
	case "sleep":
		time.Sleep(400 * time.Millisecond)
	case "hang":
		<-ctx.Done()
	case "exit":
		os.Exit(1)
	}
	_, err := tally.Update(ctx, how, func(t *struct{ Levies int }, _ bool) error { t.Levies++; return nil })
	return 0, err
}

func main() {
	placewell.Main(
		placewell.Define("front", placewell.New[module], placewell.Route("/quote/{how}", (*module).serve),
			placewell.Route("/yearly/{how}", (*module).serve), placewell.Route("/brief/{how}", (*module).serve, placewell.Timeout(time.Second))),
		placewell.Define("rates", placewell.New[module], placewell.Bind(quote, (*module).quote)),
		placewell.Define("tax", placewell.New[module], placewell.Bind(levy, (*module).levy), placewell.Isolated()),
	)
}
