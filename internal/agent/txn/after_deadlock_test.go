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
		give := func(ctx context.Context) error { return errors.Join(space.Give(ctx, "hold", 1), state.Flush(ctx)) }
		take := func(ctx context.Context) error { return space.Take(ctx, "hold", 1) }
		wantError(t, give(ctx), nil)
		wantError(t, sideBySide(from(0, give, pause(500)), from(5, pause(20), addTo(0)), from(10, addTo(0), take, take))(ctx), nil)

		// Two that need each other's holds are deadlocked, whatever a third holder does.
		takeFive := func(ctx context.Context) error { return space.Take(ctx, "hold", 5) }
		wantError(t, space.Give(ctx, "hold", 10), nil)
		began := time.Now()
		inTime := func(context.Context) error {
			if took := time.Since(began); took > 300*time.Millisecond {
				t.Errorf("the deadlock took %v of simulated time", took)
			}
			return nil
		}
		wantError(t, sideBySide(from(0, give, pause(2000)), from(0, takeFive, pause(20), takeFive, inTime), from(5, takeFive, takeFive))(ctx), state.ErrAborted)
		wantSpace(ctx, t, "hold", 1)
	})
}

func TestAWaitThatHasEndedIsNoDeadlock(t *testing.T) {
	withAccounts(t, func(ctx context.Context, t *testing.T) {
		give := func(ctx context.Context) error { return errors.Join(space.Give(ctx, "hold", 1), state.Flush(ctx)) }
		take := func(ctx context.Context) error { return space.Take(ctx, "hold", 1) }
		// The first taker waits for 100 ms, and then only sleeps. The second waits later, for another give.
		err := sideBySide(from(0, give, give, pause(100)), from(1, take, pause(900)), from(150, give, pause(500)),
			from(200, pause(20), addTo(0)), from(210, addTo(0), take, take))(ctx)
		wantError(t, err, nil)
	})
}

// from starts a transaction of its own at the given time.
func from(start int, steps ...step) step {
	return inTurn(pause(start), func(ctx context.Context) error { return state.Atomically(state.Outside(ctx), inTurn(steps...)) })
}
