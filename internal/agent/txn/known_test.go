package txn_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/placewell/placewell/internal/testing/knownbug"
	"github.com/placewell/placewell/state"
	"github.com/placewell/placewell/state/statetest"
)

func withAccounts(t *testing.T, body func(context.Context, *testing.T)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) { body(statetest.NewStore(t).Deploy(accounts).Context(), t) })
}

func TestABodyCanWaitForAnEarlierGoroutine(t *testing.T) {
	withAccounts(t, func(outer context.Context, t *testing.T) {
		hand := startWorker()
		knownbug.Expect(t, "body-times-out-behind-earlier-goroutine", state.Atomically(outer, func(context.Context) error {
			return <-hand(func() error { return getA(outer) })
		}))
	})
}

func TestAChainOfWaitsIsNoDeadlock(t *testing.T) {
	withAccounts(t, func(ctx context.Context, t *testing.T) {
		pause := func(d time.Duration) step {
			return func(context.Context) error {
				time.Sleep(d * time.Millisecond)
				return nil
			}
		}
		transaction := func(after time.Duration, steps ...step) step {
			return inTurn(pause(after), func(ctx context.Context) error { return state.Atomically(state.Outside(ctx), inTurn(steps...)) })
		}
		addToB := func(ctx context.Context) error { return add(ctx, "b", 1) }
		knownbug.Expect(t, "chain-of-waits-counts-as-deadlock", sideBySide(
			transaction(0, pause(10), addToA),
			transaction(1, addToA, pause(10), addToB),
			transaction(2, addToB, pause(500)),
		)(ctx))
	})
}
