package table_test

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/placewell/placewell/internal/agent/table"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/testing/bubble"
)

func TestAKeyStaysContendedBetweenUpdatesUntilItsRivalHasGone(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		store := newNetwork(0)
		var inFlight atomic.Int32
		var pipelined atomic.Bool
		rival := process(t, table.Config{Store: store})
		ctx := process(t, table.Config{Store: swapper{store, func(ctx context.Context, w kv.Write) (kv.Record, bool, error) {
			if inFlight.Add(1) > 1 {
				pipelined.Store(true)
			}
			defer inFlight.Add(-1)
			return store.Swap(ctx, w)
		}}})
		must.Have(blue.Update(rival, "k", increment))(t)
		must.Have(blue.Update(ctx, "k", increment))(t) // It loses once.
		for burst, want := range []bool{false, false, true} {
			if stream(ctx, 3, roundTrip/10, increment); pipelined.Load() != want {
				t.Fatalf("burst %d: want pipelined = %v", burst, want)
			}
		}
	})
}
