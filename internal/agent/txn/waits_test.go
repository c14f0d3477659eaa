package txn_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/placewell/placewell/state"
)

func pause(milliseconds int) step {
	return func(context.Context) error {
		time.Sleep(time.Duration(milliseconds) * time.Millisecond)
		return nil
	}
}

func addTo(key int) step {
	return func(ctx context.Context) error { return add(ctx, fmt.Sprint(key), 1) }
}

// chain starts transactions at the given times. Each locks a key and then that of the next, but the last takes its own step instead.
func chain(starts []int, last step) step {
	var all []step
	for i, start := range starts {
		next := addTo(i + 1)
		if i == len(starts)-1 {
			next = last
		}
		all = append(all, inTurn(pause(start), func(ctx context.Context) error {
			return state.Atomically(state.Outside(ctx), inTurn(addTo(i), pause(10), next))
		}))
	}
	return sideBySide(all...)
}

var chainStarts = [][]int{{0, 1, 2}, {1, 2, 0}, {0, 4, 1, 3, 2}}

func TestAChainOfWaitsIsNoDeadlock(t *testing.T) {
	withAccounts(t, func(ctx context.Context, t *testing.T) {
		for _, starts := range chainStarts {
			wantError(t, chain(starts, pause(500))(ctx), nil)
		}
	})
}

func TestACycleOfWaitsIsBrokenAtOnce(t *testing.T) {
	withAccounts(t, func(ctx context.Context, t *testing.T) {
		for _, starts := range chainStarts {
			began := time.Now()
			wantError(t, chain(starts, addTo(0))(ctx), state.ErrAborted)
			if took := time.Since(began); took > 300*time.Millisecond {
				t.Errorf("the cycle %v took %v of simulated time", starts, took)
			}
			time.Sleep(2 * time.Second)
			wantError(t, chain(starts, pause(500))(ctx), nil)
		}
	})
}
