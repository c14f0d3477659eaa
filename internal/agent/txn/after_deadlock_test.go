package txn_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/testing/knownbug"
	"github.com/placewell/placewell/state"
)

func TestAChainOfWaitsIsNoDeadlockJustAfterARealOne(t *testing.T) {
	withAccounts(t, func(ctx context.Context, t *testing.T) {
		starts := chainStarts[0]
		wantError(t, chain(starts, pause(500))(ctx), nil)
		wantError(t, chain(starts, addTo(0))(ctx), state.ErrAborted)
		err := chain(starts, pause(500))(ctx)
		if !errors.Is(err, state.ErrAborted) {
			wantError(t, err, nil)
		}
		knownbug.Expect(t, "chain-of-waits-counts-as-deadlock", err)
	})
}

func TestASecondTakeIsNoDeadlock(t *testing.T) {
	withAccounts(t, func(ctx context.Context, t *testing.T) {
		give := func(ctx context.Context) error { return space.Give(ctx, "hold", 1) }
		take := func(ctx context.Context) error { return space.Take(ctx, "hold", 1) }
		from := func(start int, steps ...step) step {
			return inTurn(pause(start), func(ctx context.Context) error { return state.Atomically(state.Outside(ctx), inTurn(steps...)) })
		}
		wantError(t, give(ctx), nil)
		wantError(t, sideBySide(from(0, give, pause(500)), from(5, pause(20), addTo(0)), from(10, addTo(0), take, take))(ctx), nil)

		wantError(t, inTurn(give, give)(ctx), nil)
		began := time.Now()
		wantError(t, sideBySide(from(0, take, pause(20), take), from(5, take, take))(ctx), state.ErrAborted)
		if took := time.Since(began); took > 300*time.Millisecond {
			t.Errorf("two takes that wait for each other took %v of simulated time", took)
		}
		wantSpace(ctx, t, "hold", 0)
	})
}
