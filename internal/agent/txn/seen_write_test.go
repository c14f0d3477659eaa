package txn_test

import (
	"context"
	"errors"
	"testing"

	"github.com/placewell/placewell/internal/testing/knownbug"
	"github.com/placewell/placewell/placewelltest"
	"github.com/placewell/placewell/state"
)

// The write has arrived before the call that runs beside it reads the key, so that call cannot have missed it.
func TestAWriteThatMetALockAbortsNoCallThatHasSeenIt(t *testing.T) {
	t.Parallel()
	p := placewelltest.Start(t, placewelltest.Apart, placewelltest.Config{Modules: modules})
	wantError(t, space.Give(p.Context(), "a", 2), nil)
	takeAll := func(ctx context.Context) error { return space.Take(ctx, "a", 2) }
	write := func(ctx context.Context) error { return space.TakeOrAbort(ctx, "a", 1) }
	var most int64
	read := func(ctx context.Context) (err error) {
		_, most, err = space.Bounds(ctx, "a")
		return err
	}
	err := whileLocked(p.Context(), t, takeAll, func(release step) step {
		signalRunning, awaitRunning := signal()
		signalArrived, awaitArrived := signal()
		return sideBySide(inTurn(awaitRunning, write, release, state.Flush, signalArrived), inFar(inTurn(signalRunning, awaitArrived, read)))
	})
	if most != 1 || err != nil && !errors.Is(err, state.ErrAborted) {
		t.Fatalf("the call read %d, and the transaction ended with %v", most, err)
	}
	knownbug.Expect(t, "write-that-met-a-lock-aborts", err)
}
