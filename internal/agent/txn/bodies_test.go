package txn_test

import (
	"context"
	"errors"
	"strings"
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
