package txn_test

import (
	"context"
	"fmt"
	"sync"
	"testing"

	"github.com/placewell/placewell/placewelltest"
	"github.com/placewell/placewell/state"
)

// whileLocked runs a body while another transaction has taken a step. That one fails once the body has called release.
func whileLocked(ctx context.Context, t *testing.T, lock step, body func(release step) step) error {
	t.Helper()
	signalLocked, awaitLocked := signal()
	release, awaitRelease := signal()
	ended := make(chan error)
	go func() {
		ended <- state.Atomically(state.Outside(ctx), inTurn(lock, signalLocked, awaitRelease, func(context.Context) error { return errOwn }))
	}()
	err := inTurn(awaitLocked, nested(body(release)))(state.Outside(ctx))
	_ = release(ctx) // A body that has failed may not have got that far.
	wantError(t, <-ended, errOwn)
	return err
}

func signal() (send, await step) {
	sent := make(chan struct{})
	once := sync.OnceFunc(func() { close(sent) })
	send = func(context.Context) error {
		once()
		return nil
	}
	return send, func(context.Context) error {
		<-sent
		return nil
	}
}

// besideARemoteCall takes a step while a call runs.
func besideARemoteCall(s step) step {
	signalRunning, awaitRunning := signal()
	signalDone, awaitDone := signal()
	return sideBySide(inFar(inTurn(signalRunning, awaitDone)), inTurn(awaitRunning, s, signalDone))
}

func TestAWriteThatReturnsAtOnceWaitsForNoOtherTransaction(t *testing.T) {
	inEachLayout(t, func(t *testing.T, p *placewelltest.Program) {
		take := func(ctx context.Context) error { return space.TakeOrAbort(ctx, "a", 1) }
		afterAPut := func(s step) step { return inTurn(putA, inFar(s)) }
		for _, place := range []func(step) step{inFar, besideARemoteCall, afterAPut} {
			for _, write := range []step{putA, deleteA, inTurn(putA, deleteA, putA)} {
				wantError(t, whileLocked(p.Context(), t, addToA, func(release step) step { return place(inTurn(write, release)) }), nil)
			}
		}
		wantError(t, space.Give(p.Context(), "a", 2), nil)
		takeAll := func(ctx context.Context) error { return space.Take(ctx, "a", 2) }
		wantError(t, whileLocked(p.Context(), t, takeAll, func(release step) step {
			// A remote call departs only once its process's writes have arrived, so it must be running before the first take.
			signalRunning, awaitRunning := signal()
			signalTaken, awaitTaken := signal()
			return sideBySide(inNear(inTurn(awaitRunning, take, signalTaken)), inFar(inTurn(signalRunning, awaitTaken, take, release)))
		}), nil)
	})
}

func TestNoTransactionCommitsAfterMissingAWriteThatMetALock(t *testing.T) {
	t.Parallel()
	p := placewelltest.Start(t, placewelltest.Apart, placewelltest.Config{Modules: modules})
	here := func(s step) step { return s }
	deep := func(s step) step { return inNear(inFar(s)) }
	for i, places := range [][2]func(step) step{{here, inFar}, {inFar, here}, {inNear, inFar}, {deep, here}, {here, deep}} {
		key, most := fmt.Sprint(i), int64(0)
		wantError(t, space.Give(p.Context(), key, 2), nil)
		takeAll := func(ctx context.Context) error { return space.Take(ctx, key, 2) }
		write := func(ctx context.Context) error { return space.TakeOrAbort(ctx, key, 1) }
		read := func(ctx context.Context) (err error) {
			_, most, err = space.Bounds(ctx, key)
			return err
		}
		wantError(t, whileLocked(p.Context(), t, takeAll, func(release step) step { return inTurn(places[0](inTurn(write, release)), places[1](read)) }), nil)
		if most != 1 {
			t.Errorf("places %d: a later call read %d", i, most)
		}
		wantError(t, space.Give(p.Context(), key, 1), nil)
		wantError(t, whileLocked(p.Context(), t, takeAll, func(release step) step {
			signalRunning, awaitRunning := signal()
			signalWritten, awaitWritten := signal()
			return sideBySide(places[0](inTurn(awaitRunning, write, signalWritten)), places[1](inTurn(signalRunning, awaitWritten, read, release)))
		}), state.ErrAborted)
	}
}
