package txn_test

import (
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/placewell/placewell"
	"github.com/placewell/placewell/internal/testing/bubble"
	"github.com/placewell/placewell/internal/testing/knownbug"
	"github.com/placewell/placewell/placewelltest"
	"github.com/placewell/placewell/state"
	"github.com/placewell/placewell/state/statetest"
)

func withAccounts(t *testing.T, body func(context.Context, *testing.T)) {
	bubble.Test(t, func(t *testing.T) { body(statetest.NewStore(t).Deploy(accounts).Context(), t) })
}

func TestABodyCanWaitForAnEarlierGoroutine(t *testing.T) {
	withAccounts(t, func(outer context.Context, t *testing.T) {
		hand := startWorker()
		knownbug.Expect(t, "body-times-out-behind-earlier-goroutine", state.Atomically(outer, func(context.Context) error {
			return <-hand(func() error { return getA(outer) })
		}))
	})
}

func TestAModulesFirstFailureRefusesNoGoroutineOfAnEarlierCall(t *testing.T) {
	t.Parallel()
	p := placewelltest.Start(t, placewelltest.Together, placewelltest.Config{Modules: modules})
	var wrong error
	// The first request teaches the process the call. A call that is timed or sampled shares no context, so it takes many.
	for _, warm := range []bool{false, true} {
		wantTold(t, post(t, p.URL+plainPathOf(func(_ http.ResponseWriter, r *http.Request) {
			var earlier context.Context
			hand, failed := startWorker(), false
			method := register(func(ctx context.Context) error {
				if failed = warm && ctx == earlier; failed {
					wantError(t, nested(fail)(ctx), errOwn)
				}
				earlier = ctx
				return nil
			})
			for i := 0; i < 10_000 && !failed; i++ {
				_, err := near.Call(r.Context(), method)
				wantError(t, err, nil)
			}
			wrong = <-hand(func() error { return putA(context.WithoutCancel(earlier)) })
		}), ""), "done 200")
	}
	if wrong != nil {
		wantMistakeNamed(t, wrong, placewell.ErrRefused)
	}
	knownbug.Expect(t, "later-call-refuses-detached-write", wrong)
}

func TestAScansWaitsForLocksDoNotAddUp(t *testing.T) {
	withAccounts(t, func(ctx context.Context, t *testing.T) {
		const records = 8
		for key := range records {
			wantError(t, addTo(key)(ctx), nil)
		}
		page, _, err := accounts.Scan(ctx, "", records)
		wantError(t, err, nil)
		// Each record is locked for a second, from just before the scan gets to it.
		var all []step
		for i, entry := range page {
			hold := nested(inTurn(func(ctx context.Context) error { return add(ctx, entry.Key, 1) }, pause(1000)))
			all = append(all, func(ctx context.Context) error { return inTurn(pause(900*i), hold)(state.Outside(ctx)) })
		}
		var wrong error
		scan := func(ctx context.Context) error {
			ctx, cancel := context.WithTimeout(state.Outside(ctx), 3*time.Second)
			defer cancel()
			for cursor, more := "", true; more; more = cursor != "" {
				_, cursor, wrong = accounts.Scan(ctx, cursor, 1)
			}
			return nil
		}
		wantError(t, sideBySide(append(all, inTurn(pause(1), scan))...)(ctx), nil)
		wantError(t, wrong, nil)
	})
}
