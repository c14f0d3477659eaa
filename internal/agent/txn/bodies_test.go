package txn_test

import (
	"context"
	"errors"
	"runtime"
	"runtime/pprof"
	"strings"
	"sync"
	"testing"

	"github.com/placewell/placewell"
	"github.com/placewell/placewell/internal/agent/txn"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/placewelltest"
	"github.com/placewell/placewell/state"
)

// misuse runs a body in start that fails, once it has tried each kind of step with the wrong context.
func misuse(start, wrong context.Context, t *testing.T) {
	t.Helper()
	write := func(ctx context.Context) error { return add(ctx, "stray", 1) }
	wantError(t, state.Atomically(start, func(context.Context) error {
		for _, err := range []error{write(wrong), call(wrong, far, write), state.Atomically(wrong, write)} {
			if err == nil || !strings.Contains(err.Error(), "the context is from outside it") {
				t.Errorf("a step with the outer context gave %v", err)
			}
		}
		return errOwn
	}), errOwn)
}

func TestABodyCannotUseAnOuterContextOfAnyKind(t *testing.T) {
	inEachLayout(t, func(t *testing.T, p *placewelltest.Program) {
		part := func(ctx context.Context) error {
			outside := state.Outside(ctx)
			misuse(ctx, ctx, t)
			misuse(outside, ctx, t)
			misuse(outside, outside, t)
			return state.Atomically(ctx, func(inner context.Context) error {
				return errors.Join(add(outside, "kept", 1), call(inner, far, func(ctx context.Context) error { return add(ctx, "a", 1) }))
			})
		}
		wantError(t, state.Atomically(p.Context(), func(ctx context.Context) error {
			return errors.Join(part(ctx), call(ctx, near, part))
		}), nil)
		wantBalances(p.Context(), t, map[string]int{"a": 2, "kept": 2, "stray": 0})
	})
}

func wantOuterRefused(outer context.Context, t *testing.T) {
	t.Helper()
	write := func(ctx context.Context) error { return add(ctx, "stray", 1) }
	derived, cancel := context.WithCancel(outer)
	defer cancel()
	for _, err := range []error{write(outer), write(derived), call(outer, near, write), call(outer, far, write), state.Atomically(outer, write)} {
		if err == nil || !strings.Contains(err.Error(), "the context is from outside it") {
			t.Errorf("a step with the outer context gave %v", err)
		}
	}
}

func onAnotherGoroutine(work func()) {
	var running sync.WaitGroup
	running.Go(work)
	running.Wait()
}

func TestNoDescendantOfABodyCanUseTheOuterContext(t *testing.T) {
	inEachLayout(t, func(t *testing.T, p *placewelltest.Program) {
		keep := func(ctx context.Context) (err error) {
			onAnotherGoroutine(func() { err = add(ctx, "kept", 1) })
			return err
		}
		part := func(outer context.Context) error {
			returned := make(chan struct{})
			var late sync.WaitGroup
			err := state.Atomically(outer, func(inner context.Context) (err error) {
				grandchild := func() {
					wantOuterRefused(outer, t)
					err = errors.Join(add(inner, "a", 1), call(state.Outside(outer), far, keep))
				}
				onAnotherGoroutine(func() { onAnotherGoroutine(grandchild) })
				late.Go(func() {
					<-returned
					runtime.GC()
					wantError(t, call(state.Outside(outer), near, keep), nil)
					wantOuterRefused(outer, t)
				})
				return err
			})
			close(returned)
			late.Wait()
			return errors.Join(err, add(outer, "after", 1))
		}
		wantError(t, errors.Join(part(p.Context()), call(p.Context(), near, part), state.Atomically(p.Context(), part)), nil)
		wantBalances(p.Context(), t, map[string]int{"a": 3, "kept": 6, "after": 3, "stray": 0})
	})
}

// overlap has an older goroutine take a step with the outer context. Once that waits, the body runs.
func overlap(outer context.Context, t *testing.T, older, body step) (olderErr, bodyErr error) {
	t.Helper()
	var result <-chan error
	hand := startWorker()
	bodyErr = state.Atomically(outer, func(ctx context.Context) error {
		result = hand(func() error { return older(outer) })
		must.Eventually(t, "the step waits for the body", txn.Of(ctx).IsAwaited)
		return body(ctx)
	})
	return <-result, bodyErr
}

func eachKindOfWrite(key string) []step {
	write := func(ctx context.Context) error { return add(ctx, key, 1) }
	return []step{write, inNear(write), inFar(write), nested(write)}
}

func TestNoOlderGoroutineCanWriteWithTheOuterContextOfABodyThatFails(t *testing.T) {
	inEachLayout(t, func(t *testing.T, p *placewelltest.Program) {
		for _, write := range eachKindOfWrite("stray") {
			part := func(outer context.Context) error {
				refusal, err := overlap(outer, t, write, func(context.Context) error { return errOwn })
				wantMistakeNamed(t, refusal, placewell.ErrRefused)
				return err
			}
			for _, whole := range []step{part, inNear(part), nested(part)} {
				wantError(t, whole(p.Context()), errOwn)
			}
		}
		wantBalances(p.Context(), t, map[string]int{"stray": 0})
	})
}

func TestOtherGoroutinesShareTheOuterContextWhileABodyRuns(t *testing.T) {
	inEachLayout(t, func(t *testing.T, p *placewelltest.Program) {
		for _, write := range eachKindOfWrite("beside") {
			part := func(shared context.Context) error { return errors.Join(overlap(shared, t, write, inFar(write))) }
			wantError(t, inTurn(part, inNear(part), nested(part))(p.Context()), nil)
		}
		wantBalances(p.Context(), t, map[string]int{"beside": 24})
	})
}

func TestAWorkerThatOneBodyStartedCanServeAnother(t *testing.T) {
	inEachLayout(t, func(t *testing.T, p *placewelltest.Program) {
		work, results := make(chan context.Context), make(chan error)
		defer close(work)
		start := sync.OnceFunc(func() {
			go func() {
				for ctx := range work {
					results <- add(ctx, "a", 1)
				}
			}()
		})
		for range 2 {
			wantError(t, state.Atomically(p.Context(), func(ctx context.Context) error {
				start()
				work <- ctx
				return <-results
			}), nil)
		}
		wantBalances(p.Context(), t, map[string]int{"a": 2})
	})
}

func TestAProgramsOwnLabelsDoNotHideABody(t *testing.T) {
	inEachLayout(t, func(t *testing.T, p *placewelltest.Program) {
		outer, labels := p.Context(), pprof.Labels("own", "label")
		wantError(t, state.Atomically(outer, func(ctx context.Context) error {
			pprof.Do(ctx, labels, func(context.Context) { wantOuterRefused(outer, t) })
			defer wantOuterRefused(outer, t)
			return call(ctx, near, func(ctx context.Context) error {
				pprof.Do(ctx, labels, func(context.Context) {})
				return call(state.Outside(ctx), near, func(ctx context.Context) (err error) {
					pprof.Do(ctx, labels, func(ctx context.Context) { err = add(ctx, "kept", 1) })
					return err
				})
			})
		}), nil)
	})
}

func TestCallsSideBySideEachRunATransaction(t *testing.T) {
	inEachLayout(t, func(t *testing.T, p *placewelltest.Program) {
		fanOut := func(ctx context.Context) error {
			var inside, calls sync.WaitGroup
			inside.Add(2)
			transact := func(key string) {
				arrive := sync.OnceFunc(inside.Done)
				defer arrive()
				wantError(t, call(ctx, far, func(ctx context.Context) error {
					return state.Atomically(ctx, func(ctx context.Context) error {
						arrive()
						inside.Wait()
						return add(ctx, key, 1)
					})
				}), nil)
			}
			calls.Go(func() { transact("a") })
			transact("b")
			calls.Wait()
			return nil
		}
		const rounds = 100 // The first calls from a site share nothing.
		for range rounds {
			wantError(t, errors.Join(fanOut(p.Context()), call(p.Context(), near, fanOut)), nil)
		}
		wantBalances(p.Context(), t, map[string]int{"a": 2 * rounds, "b": 2 * rounds})
	})
}

// A module cannot know that its caller is in a body, or whether that runs in the same process.
func TestAWorkerThatAMethodStartedServesCallsAfterTheBody(t *testing.T) {
	inEachLayout(t, func(t *testing.T, p *placewelltest.Program) {
		work, results := make(chan context.Context), make(chan error)
		defer close(work)
		start := sync.OnceFunc(func() {
			go func() {
				for ctx := range work {
					results <- add(ctx, "a", 1)
				}
			}()
		})
		useWorker := func(ctx context.Context) error {
			return call(ctx, far, func(ctx context.Context) error {
				start()
				work <- ctx
				return <-results
			})
		}
		wantError(t, state.Atomically(p.Context(), useWorker), nil)
		wantError(t, useWorker(p.Context()), nil)
		wantBalances(p.Context(), t, map[string]int{"a": 2})
	})
}
