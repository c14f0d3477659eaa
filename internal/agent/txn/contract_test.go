package txn_test

import (
	"context"
	"errors"
	"net/http"
	"testing"

	"github.com/placewell/placewell"
	"github.com/placewell/placewell/placewelltest"
	"github.com/placewell/placewell/state"
)

// These tests state the contract in docs/transactions.md, under "What a transaction covers".

func TestAnOperationBelongsToTheTransactionOfItsContext(t *testing.T) {
	t.Parallel()
	// An ended request's work is refused once its replica has closed. So this front stays in place, while the others move.
	front := placewell.Define("front", placewell.New[runner], placewell.Route("/plain/{function}", (*runner).serve), placewell.MaxReplicas(1))
	placewelltest.Run(t, placewelltest.Config{Modules: []placewell.Module{front, modules[1], modules[2]}}, func(t *testing.T, p *placewelltest.Program) {
		kept := make(chan context.Context, 1)
		wantTold(t, post(t, p.URL+plainPathOf(func(_ http.ResponseWriter, r *http.Request) { kept <- context.WithoutCancel(r.Context()) }), ""), "done 200")
		ofEndedRequest, ofPool := <-kept, state.Outside(p.Context())
		for name, c := range map[string]struct {
			given  func(body context.Context) context.Context
			isPart bool
		}{
			"the body's":         {func(body context.Context) context.Context { return body }, true},
			"outside the body's": {state.Outside, false},
			"an ended request's": {func(context.Context) context.Context { return ofEndedRequest }, false},
			"the pool's own":     {func(context.Context) context.Context { return ofPool }, false},
		} {
			for _, result := range []error{nil, errOwn} {
				key, hand := name, startWorker()
				if result != nil {
					key += ", aborted"
				}
				wantError(t, state.Atomically(p.Context(), func(body context.Context) error {
					charge := inFar(func(ctx context.Context) error { return add(ctx, key, 1) })
					wantError(t, <-hand(func() error { return charge(c.given(body)) }), nil)
					return result
				}), result)
				want := 1
				if c.isPart && result != nil {
					want = 0
				}
				wantBalances(p.Context(), t, map[string]int{key: want})
			}
		}
	})
}

func TestAWriteStoresTheValueThatItIsGiven(t *testing.T) {
	withAccounts(t, func(ctx context.Context, t *testing.T) {
		var read int
		fetch := func(ctx context.Context) (err error) {
			read, _, err = accounts.Get(ctx, "a")
			return err
		}
		put := func(ctx context.Context) error { return accounts.Put(ctx, "a", read+1) }
		raise := func(ctx context.Context) error {
			return errors.Join(fetch(ctx), accounts.Put(ctx, "a", max(read, 1)))
		}
		update := func(ctx context.Context) error {
			_, err := accounts.Update(ctx, "a", func(n *int, _ bool) error { *n = read + 1; return nil })
			return err
		}
		for name, c := range map[string]struct {
			body step
			want int
		}{
			"each turn adds to its own read": {inTurn(sideBySide(inTurn(fetch, put)), sideBySide(inTurn(fetch, put))), 2},
			// The next two make the same calls, with the same values.
			"a turn adds to an earlier read":      {inTurn(sideBySide(inTurn(fetch, put)), sideBySide(inTurn(getA, put))), 1},
			"each turn raises it to at least one": {inTurn(sideBySide(raise), sideBySide(raise)), 1},
			"an Update ignores its argument":      {inTurn(fetch, update, update), 1},
		} {
			wantError(t, accounts.Delete(ctx, "a"), nil)
			wantError(t, state.Atomically(ctx, c.body), nil)
			if wantError(t, fetch(ctx), nil); read != c.want {
				t.Errorf("if %s, the commit leaves %d, want %d", name, read, c.want)
			}
		}
	})
}
