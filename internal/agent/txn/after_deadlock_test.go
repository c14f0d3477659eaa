package txn_test

import (
	"context"
	"errors"
	"testing"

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
