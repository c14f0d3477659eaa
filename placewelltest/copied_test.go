package placewelltest_test

import (
	"context"
	"testing"
	"time"

	"github.com/placewell/placewell"
	"github.com/placewell/placewell/placewelltest"
	"github.com/placewell/placewell/state"
)

var (
	rates  = state.NewTable[int]("rates", state.Copied(time.Minute))
	rateOf = placewell.Method[string, int]("rates.Of")
)

func TestACopiedTableShowsEachWriteAtOnceAndAtAnyRate(t *testing.T) {
	of := func(_ *struct{}, ctx context.Context, key string) (int, error) {
		rate, _, err := rates.Recent(ctx, key)
		return rate, err
	}
	module := placewell.Define("rates", placewell.New[struct{}], placewell.Bind(rateOf, of))
	placewelltest.Run(t, placewelltest.Config{Modules: []placewell.Module{module}}, func(t *testing.T, p *placewelltest.Program) {
		for want := range 100 {
			if err := rates.Put(p.Context(), "EUR", want); err != nil {
				t.Fatal(err)
			}
			if got, err := rateOf.Call(p.Context(), "EUR"); got != want || err != nil {
				t.Fatalf("got %d, %v; want %d", got, err, want)
			}
		}
	})
}
