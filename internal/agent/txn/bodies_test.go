package txn_test

import (
	"context"
	"errors"
	"strings"
	"sync"
	"testing"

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

func TestNoGoroutineCanUseTheContextThatABodyHasBorrowed(t *testing.T) {
	inEachLayout(t, func(t *testing.T, p *placewelltest.Program) {
		write := func(ctx context.Context) error { return add(ctx, "stray", 1) }
		part := func(outer context.Context) error {
			derived, cancel := context.WithCancel(outer)
			defer cancel()
			begun, result := make(chan context.Context), make(chan error)
			go func() { // It is older than the body, as a pool's worker is.
				inner := <-begun
				for _, err := range []error{write(outer), write(derived), call(outer, near, write), call(outer, far, write), state.Atomically(outer, write)} {
					if err == nil || !strings.Contains(err.Error(), "state.Outside") {
						t.Errorf("a step with the outer context gave %v", err)
					}
				}
				result <- errors.Join(add(inner, "a", 1), call(state.Outside(outer), far, func(ctx context.Context) error { return add(ctx, "kept", 1) }))
			}()
			err := state.Atomically(outer, func(inner context.Context) error {
				begun <- inner
				return <-result
			})
			return errors.Join(err, add(outer, "after", 1))
		}
		wantError(t, errors.Join(part(p.Context()), call(p.Context(), near, part), state.Atomically(p.Context(), part)), nil)
		wantBalances(p.Context(), t, map[string]int{"a": 3, "kept": 3, "after": 3, "stray": 0})
	})
}

func TestCallsSideBySideEachHaveAContextToLend(t *testing.T) {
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
