package txn_test

import (
	"context"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/placewell/placewell"
	"github.com/placewell/placewell/internal/testing/bubble"
	"github.com/placewell/placewell/placewelltest"
	"github.com/placewell/placewell/state"
	"github.com/placewell/placewell/state/statetest"
)

// A test's context is of the same kind as that of an open function.
func TestNoFunctionInATransactionCanUseTheContextOfOpen(t *testing.T) {
	inEachLayout(t, func(t *testing.T, p *placewelltest.Program) {
		opened := p.Context()
		mistake := func(context.Context) error {
			wantOuterRefused(opened, t)
			onAnotherGoroutine(func() { wantOuterRefused(opened, t) })
			return add(state.Outside(opened), "kept", 1)
		}
		wantTold(t, post(t, p.URL+pathOf(func(w http.ResponseWriter, r *http.Request) {
			wantError(t, inTurn(mistake, nested(mistake), inNear(inTurn(inFar(mistake), mistake)), mistake)(r.Context()), nil)
			w.WriteHeader(http.StatusConflict)
		}), ""), "done 409")
		wantBalances(opened, t, map[string]int{"kept": 5, "stray": 0})
	})
}

func TestOnlyAPoolsWorkerMayUseAnotherRequestsContext(t *testing.T) {
	inEachLayout(t, func(t *testing.T, p *placewelltest.Program) {
		second := func(first context.Context) string {
			return pathOf(func(w http.ResponseWriter, _ *http.Request) {
				wantOuterRefused(first, t)
				onAnotherGoroutine(func() { wantError(t, addToA(first), nil) })
				w.WriteHeader(http.StatusConflict)
			})
		}
		wantTold(t, post(t, p.URL+pathOf(func(_ http.ResponseWriter, r *http.Request) {
			wantTold(t, post(t, p.URL+second(r.Context()), ""), "done 409")
		}), ""), "done 200")
		wantBalances(p.Context(), t, map[string]int{"a": 1, "stray": 0})
	})
}

func TestAPutThatIsRefusedForItsContextFailsTheBody(t *testing.T) {
	t.Parallel()
	outer := statetest.NewStore(t).Deploy(accounts).Context()
	err := state.Atomically(outer, func(ctx context.Context) error {
		_ = accounts.Put(ctx, "debit", 1)
		_ = accounts.Put(outer, "credit", 1)
		return state.Flush(ctx)
	})
	if err == nil || !strings.Contains(err.Error(), "the context is from outside it") {
		t.Errorf("the transaction gave %v", err)
	}
	wantBalances(outer, t, map[string]int{"debit": 0, "credit": 0})
}

func TestAWorkersWriteOnTheOuterContextFollowsOnlyACommit(t *testing.T) {
	loseConflict := inTurn(getA, func(ctx context.Context) error { return addToA(state.Outside(ctx)) })
	ends := []struct {
		step step
		want error
	}{{getA, nil}, {func(context.Context) error { return errOwn }, errOwn}, {loseConflict, state.ErrAborted}}
	charge := func(ctx context.Context) error { return accounts.Put(ctx, "charge", 1) }
	for _, end := range ends {
		for _, work := range []step{charge, nested(charge)} {
			bubble.Test(t, func(t *testing.T) {
				outer, writer, reader := statetest.NewStore(t).Deploy(accounts).Context(), startWorker(), startWorker()
				var written, read <-chan error
				wantError(t, state.Atomically(outer, func(ctx context.Context) error {
					written, read = writer(func() error { return work(outer) }), reader(func() error { return getA(outer) })
					synctest.Wait()
					return end.step(ctx)
				}), end.want)
				wantError(t, <-read, nil)
				charged := 0
				if end.want == nil {
					charged = 1
					wantError(t, <-written, nil)
				} else {
					wantMistakeNamed(t, <-written, placewell.ErrRefused)
				}
				wantBalances(outer, t, map[string]int{"charge": charged})
			})
		}
	}
}
