package txn_test

import (
	"context"
	"testing"
	"testing/synctest"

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
