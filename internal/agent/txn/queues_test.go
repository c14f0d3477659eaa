package txn_test

import (
	"context"
	"errors"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/agent/table"
	"github.com/placewell/placewell/internal/agent/txn"
	"github.com/placewell/placewell/internal/cluster/notice"
	"github.com/placewell/placewell/internal/store/memory"
	"github.com/placewell/placewell/internal/testing/bubble"
	"github.com/placewell/placewell/state"
	"github.com/placewell/placewell/state/statetest"
)

func TestARecordWithAQueueIsNamedUntilThatIsGoneAndACounterHasNone(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var board notice.Board
		session := table.NewSession(table.Config{Store: txn.WatchQueues(memory.New(), &board), Version: 1})
		defer session.Close()
		ctx := context.WithValue(t.Context(), table.SessionKey{}, session)
		crowd := func(write func(context.Context) error) []notice.Notice {
			var all sync.WaitGroup
			for range 30 {
				all.Go(func() {
					_ = state.Atomically(ctx, func(ctx context.Context) error {
						defer time.Sleep(20 * time.Millisecond)
						return write(ctx)
					})
				})
			}
			time.Sleep(6 * time.Second)
			all.Wait()
			return board.List()
		}
		told := crowd(func(ctx context.Context) error { return add(ctx, "hot", 1) })
		if len(told) != 1 || !strings.Contains(told[0].Text, `key "hot" of table "accounts"; keep its quantity in a state.Counter`) {
			t.Errorf("a hot record gave the notices %v", told)
		}
		if told = crowd(func(ctx context.Context) error { return space.Give(ctx, "hot", 1) }); len(told) > 0 {
			t.Errorf("a hot counter gave the notices %v", told)
		}
	})
}

func TestATransactionThatTakesTooLongIsToldAtItsNextStep(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		ctx := statetest.NewStore(t).Deploy(accounts).Context()
		wantError(t, state.Atomically(ctx, func(ctx context.Context) error {
			wantError(t, add(ctx, "a", 1), nil)
			time.Sleep(txn.MaxTime)
			wantError(t, add(ctx, "b", 1), state.ErrAborted)
			return nil
		}), state.ErrAborted)
		wantBalances(ctx, t, map[string]int{"a": 0, "b": 0})
	})
}

func TestAnOverloadedRecordGoesOnCommitting(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		ctx := statetest.NewStore(t).Deploy(accounts).Context()
		var all sync.WaitGroup
		for range 100 {
			all.Go(func() {
				var lockErr error
				err := state.Atomically(state.Outside(ctx), func(ctx context.Context) error {
					defer time.Sleep(500 * time.Millisecond)
					lockErr = accounts.Delete(ctx, "hot")
					lockErr = errors.Join(lockErr, state.Flush(ctx))
					return lockErr
				})
				if lockErr == nil && err != nil {
					t.Errorf("a transaction had its turn, and wasted it: %v", err)
				}
			})
			time.Sleep(100 * time.Millisecond)
		}
		all.Wait()
	})
}
