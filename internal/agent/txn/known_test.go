package txn_test

import (
	"context"
	"errors"
	"net/http"
	"testing"
	"testing/synctest"

	"github.com/placewell/placewell/internal/testing/knownbug"
	"github.com/placewell/placewell/placewelltest"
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

func TestAPoolThatKeepsAnEndedRequestsContextCannotWriteForABody(t *testing.T) {
	t.Parallel()
	p, kept := placewelltest.Start(t, placewelltest.Together, placewelltest.Config{Modules: modules}), make(chan context.Context, 1)
	wantTold(t, post(t, p.URL+plainPathOf(func(_ http.ResponseWriter, r *http.Request) { kept <- context.WithoutCancel(r.Context()) }), ""), "done 200")
	var wrong error
	hand := startWorker()
	wantError(t, state.Atomically(p.Context(), func(context.Context) error {
		if <-hand(func() error { return putA(<-kept) }) == nil {
			wrong = errors.New("the write was made")
		}
		return errOwn
	}), errOwn)
	knownbug.Expect(t, "pool-still-outlives-abort", wrong)
}

func TestAValueFromAnEarlierTurnOverwritesNoChange(t *testing.T) {
	withAccounts(t, func(ctx context.Context, t *testing.T) {
		var balance int
		fetch := func(ctx context.Context) (err error) {
			balance, _, err = accounts.Get(ctx, "a")
			return err
		}
		put := func(ctx context.Context) error { return accounts.Put(ctx, "a", balance+1) }
		err := state.Atomically(ctx, inTurn(sideBySide(inTurn(fetch, put)), sideBySide(inTurn(getA, put))))
		wantError(t, fetch(ctx), nil)
		var wrong error
		if err == nil && balance != 2 {
			wrong = errors.New("the commit lacks an addition")
		}
		knownbug.Expect(t, "checking-read-hides-shared-value", wrong)
	})
}
