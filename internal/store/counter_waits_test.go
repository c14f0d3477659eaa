package store_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/memory"
	"github.com/placewell/placewell/internal/testing/bubble"
)

var berths = kv.Key{Space: kv.CounterPrefix + "berths"}

func withBerths(t *testing.T, quantity int64, body func(*testing.T, kv.Store)) {
	bubble.Test(t, func(t *testing.T) {
		s := memory.New()
		outside(t, s).give(berths, quantity)
		body(t, s)
	})
}

func TestATakeIsPaidFirstFromItsTransactionsGives(t *testing.T) {
	withBerths(t, 30, func(t *testing.T, s kv.Store) {
		amending, even, other := begin(t, s), begin(t, s), begin(t, s)
		amending.give(berths, 50)
		even.give(berths, 5)
		if !amending.take(berths, 51) || even.take(berths, 99) || !even.take(berths, 5) {
			t.Error("a take gave the wrong answer")
		}
		outside(t, s).wantCount(berths, 29, 30)
		if !other.take(berths, 29) {
			t.Error("a covered take fell short")
		}
		for _, x := range []*txn{other, even, amending} {
			must.Pass(t, x.commit())
		}
		outside(t, s).wantCount(berths, 0, 0)
		wantNoLeftovers(t, s)
	})
}

func TestATakeStaysHeldThoughItsTransactionGivesItBack(t *testing.T) {
	withBerths(t, 30, func(t *testing.T, s kv.Store) {
		x := begin(t, s)
		x.take(berths, 30)
		x.give(berths, 30)
		wantBlocked(t, func(ctx context.Context) error {
			_, _, err := kv.Txn{}.Take(ctx, s, kv.Writer{}, berths, 1)
			return err
		})
	})
}

func TestABusyCounterCanBeDeleted(t *testing.T) {
	withBerths(t, 1000, func(t *testing.T, s kv.Store) {
		var sales sync.WaitGroup
		defer sales.Wait()
		for i := range time.Duration(200) {
			sales.Go(func() {
				time.Sleep(i * 25 * time.Millisecond)
				x := begin(t, s)
				if x.take(berths, 1) {
					time.Sleep(1500 * time.Millisecond)
					x.take(berths, 1) // It has a hold, and so must not wait for the deletion.
				}
				must.Pass(t, x.commit())
			})
		}
		time.Sleep(time.Second)
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		must.Pass(t, kv.DeleteCounter(ctx, s, kv.Writer{}, berths))
		outside(t, s).wantCount(berths, 0, 0)
	})
}

func TestACounterOpensAgainOnceItsDeletionHasGivenUp(t *testing.T) {
	withBerths(t, 2, func(t *testing.T, s kv.Store) {
		begin(t, s).take(berths, 1)
		wantBlocked(t, func(ctx context.Context) error { return kv.DeleteCounter(ctx, s, kv.Writer{}, berths) })
		began := time.Now()
		if !begin(t, s).take(berths, 1) || time.Since(began) > 1100*time.Millisecond {
			t.Errorf("the next take fell short, or waited %v", time.Since(began))
		}
	})
}
