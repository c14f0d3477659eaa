package txn_test

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"testing"

	"github.com/placewell/placewell"
	"github.com/placewell/placewell/placewelltest"
	"github.com/placewell/placewell/state"
)

func fail(context.Context) error { return errOwn }

func TestALateWorkerCannotWriteForAFailedBody(t *testing.T) {
	withAccounts(t, func(outer context.Context, t *testing.T) {
		var result <-chan error
		hand, failed := startWorker(), make(chan struct{})
		wantError(t, state.Atomically(outer, func(context.Context) error {
			result = hand(func() error {
				<-failed
				return putA(outer)
			})
			return errOwn
		}), errOwn)
		close(failed)
		wantMistakeNamed(t, <-result, placewell.ErrRefused)
	})
}

// ignored takes a step that is meant to fail with errOwn.
func ignored(t *testing.T, s step) step {
	return func(ctx context.Context) error {
		wantError(t, s(ctx), errOwn)
		return nil
	}
}

// failures are the ways in which a body can fail under a function that goes on.
func failures(t *testing.T) []step {
	failure := ignored(t, nested(fail))
	return []step{failure, inTurn(failure, nested(getA)), nested(failure), sideBySide(failure), inTurn(failure, inFar(failure))}
}

func TestNoEarlierGoroutineWritesOnceABodyHasFailed(t *testing.T) {
	inEachLayout(t, func(t *testing.T, p *placewelltest.Program) {
		for _, failure := range failures(t) {
			for _, write := range eachKindOfWrite("stray") {
				part := func(outer context.Context) error {
					hand := startWorker()
					wantError(t, failure(outer), nil)
					return <-hand(func() error {
						wantMistakeNamed(t, write(context.WithoutCancel(outer)), placewell.ErrRefused)
						wantError(t, nested(addToA)(state.Outside(p.Context())), nil)
						wantMistakeNamed(t, sideBySide(write)(outer), placewell.ErrRefused)
						return errOwn
					})
				}
				for _, whole := range []step{part, inNear(part), nested(part), nested(inNear(part))} {
					if err := whole(p.Context()); !errors.Is(err, state.ErrAborted) { // The worker changes what a body may have read.
						wantError(t, err, errOwn)
					}
				}
			}
		}
		wantBalances(p.Context(), t, map[string]int{"stray": 0})
	})
}

func TestAFunctionAndItsLaterGoroutinesWriteOnceABodyHasFailed(t *testing.T) {
	inEachLayout(t, func(t *testing.T, p *placewelltest.Program) {
		failure := ignored(t, nested(fail))
		parts := []step{inTurn(failure, sideBySide(addToA)), inTurn(nested(failure), inFar(failure), sideBySide(addToA))}
		for _, failure := range failures(t) {
			parts = append(parts, func(outer context.Context) error {
				hand := startWorker()
				byWorker := func(ctx context.Context) error { return <-hand(func() error { return addToA(ctx) }) }
				return inTurn(failure, addToA, sideBySide(addToA), nested(byWorker))(outer)
			})
		}
		for _, part := range parts {
			wantError(t, inTurn(part, inNear(part), sideBySide(inNear(part)), nested(part))(p.Context()), nil)
		}
		wantError(t, sideBySide(inTurn(failure, addToA, sideBySide(addToA)))(p.Context()), nil)
	})
}

func TestAMethodsFailureIsForgottenByItsNextCall(t *testing.T) {
	inEachLayout(t, func(t *testing.T, p *placewelltest.Program) {
		const rounds = 100 // The first calls from a site share nothing.
		for range rounds {
			hand := startWorker()
			byWorker := func(ctx context.Context) error { return <-hand(func() error { return addToA(ctx) }) }
			wantTold(t, post(t, p.URL+plainPathOf(func(_ http.ResponseWriter, r *http.Request) {
				wantError(t, inTurn(inFar(ignored(t, nested(fail))), inFar(byWorker))(r.Context()), nil)
			}), ""), "done 200")
		}
	})
}

// A pool does all its work with the context of open, and writes once more as it closes.
type pool struct {
	runner
	opened context.Context
	closed chan<- error
}

func (p *pool) Close() { p.closed <- addToA(p.opened) }

func TestTheContextOfOpenIsRefusedOnceItsModuleIsInATransaction(t *testing.T) {
	t.Parallel()
	var opened context.Context
	byConsumer := func(context.Context) error { return state.Atomically(state.Outside(opened), getA) }
	for _, transaction := range []step{nested(inNear(getA)), inNear(nested(getA)), byConsumer} {
		opens, closed := make(chan context.Context, 1), make(chan error, 1)
		open := func(ctx context.Context) (*pool, error) {
			opens <- ctx
			return &pool{opened: ctx, closed: closed}, nil
		}
		t.Run("", func(t *testing.T) {
			config := placewelltest.Config{Modules: []placewell.Module{modules[0], modules[2], placewell.Define("near", open, placewell.Bind(near, (*pool).run))}}
			p := placewelltest.Start(t, placewelltest.Together, config)
			opened = <-opens
			wantError(t, nested(inFar(getA))(p.Context()), nil)
			wantError(t, inTurn(addToA, nested(addToA), addToA)(opened), nil)
			wantError(t, transaction(p.Context()), nil)
			for _, work := range append(eachKindOfWrite("stray"), getA) {
				wantMistakeNamed(t, work(opened), placewell.ErrRefused)
				wantMistakeNamed(t, work(context.WithoutCancel(opened)), placewell.ErrRefused)
			}
			wantError(t, inTurn(eachKindOfWrite("kept")...)(state.Outside(opened)), nil)
			wantBalances(p.Context(), t, map[string]int{"stray": 0, "kept": 4})
		})
		wantError(t, <-closed, nil)
	}
}

func TestAMethodsFailureRefusesNoGoroutineOfItsEarlierCall(t *testing.T) {
	inEachLayout(t, func(t *testing.T, p *placewelltest.Program) {
		const rounds = 100 // The first calls from a site share nothing.
		for range rounds {
			var detached context.Context
			detach := func(ctx context.Context) error {
				detached = context.WithoutCancel(ctx)
				return state.Atomically(ctx, addToA)
			}
			wantTold(t, post(t, p.URL+plainPathOf(func(_ http.ResponseWriter, r *http.Request) {
				hand := startWorker()
				wantError(t, inTurn(inFar(detach), inFar(ignored(t, nested(fail))))(r.Context()), nil)
				if err := <-hand(func() error { return addToA(detached) }); err != nil && strings.Contains(err.Error(), "has failed") { // A move may refuse it too.
					t.Error(err)
				}
			}), ""), "done 200")
		}
	})
}
