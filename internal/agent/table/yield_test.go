package table_test

import (
	"context"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/memory"
	"github.com/placewell/placewell/internal/testing/bubble"
	"github.com/placewell/placewell/state"
)

// A queuedStore has its work wait a second for each turn.
type queuedStore struct{ kv.Store }

func (queuedStore) Reserve(int, kv.Priority, time.Duration) (time.Duration, bool) {
	return time.Second, true
}

func TestOnlyWorkOfALowPriorityThatHoldsNoLockYields(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		deployed := (&harbour{t: t, store: queuedStore{memory.New()}}).deploy(indexedCrates)
		get := func(ctx context.Context) error { _, _, err := indexedCrates.Get(ctx, "a"); return err }
		for priority, want := range map[kv.Priority]time.Duration{kv.Background: time.Second, kv.Sheddable: time.Second, kv.Normal: 0} {
			ctx, began := context.WithValue(deployed, kv.PriorityKey{}, priority), time.Now()
			must.Pass(t, get(ctx))
			must.Pass(t, state.Atomically(ctx, get))
			if took := time.Since(began); took != want {
				t.Errorf("at the priority %d, a read and a transaction took %v", priority, took)
			}
		}
	})
}
