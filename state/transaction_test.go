package state_test

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/testing/bubble"
	"github.com/placewell/placewell/state"
	"github.com/placewell/placewell/state/statetest"
)

func TestATransactionKeepsAnotherVersionsFieldsAndCannotCommitOnceItsVersionHasDrained(t *testing.T) {
	t.Parallel()
	type before struct{ TEU int }
	type after struct{ TEU, Tonnes int }
	old, newer := statetest.NewTable[before]("cargo"), statetest.NewTable[after]("cargo")
	store := statetest.NewStore(t)
	blue, green := store.Deploy(old).Context(), store.Deploy(newer).Context()
	must.Pass(t, state.Atomically(green, func(ctx context.Context) error {
		return errors.Join(newer.Insert(ctx, "put", after{1, 9}), newer.Put(ctx, "updated", after{1, 9}))
	}))
	must.Pass(t, state.Atomically(blue, func(ctx context.Context) error {
		_, err := old.Update(ctx, "updated", func(b *before, _ bool) error {
			b.TEU++
			return nil
		})
		return errors.Join(err, old.Put(ctx, "put", before{2}))
	}))
	err := state.Atomically(blue, func(ctx context.Context) error {
		defer store.Drain()
		return errors.Join(old.Put(ctx, "put", before{3}), state.Flush(ctx))
	})
	if !errors.Is(err, state.ErrAborted) {
		t.Errorf("a commit after the drain gave %v", err)
	}
	if err := newer.Insert(green, "put", after{}); !errors.Is(err, state.ErrExists) {
		t.Errorf("a second insert gave %v", err)
	}
	for _, key := range []string{"put", "updated"} {
		if got, _, err := newer.Get(green, key); got != (after{2, 9}) {
			t.Errorf("%s is %+v, %v", key, got, err)
		}
	}
}

func TestACounterOutsideATransactionStaysWithinItsBounds(t *testing.T) {
	t.Parallel()
	ctx, seats := statetest.NewStore(t).Deploy().Context(), state.NewCounter("seats")
	must.Pass(t, errors.Join(seats.Give(ctx, "k", 3), seats.Take(ctx, "k", 1), seats.TakeOrAbort(ctx, "k", 1)))
	for want, err := range map[string]error{
		`counter "seats", key "k": there is less than 2`: seats.Take(ctx, "k", 2),
		"there is less than 3":                           seats.TakeOrAbort(ctx, "k", 3),
		"the amount is -1":                               seats.Give(ctx, "k", -1),
		"over its limit":                                 seats.Give(ctx, "k", 1<<60),
		"the key has 1025 bytes":                         seats.Give(ctx, strings.Repeat("k", 1025), 1),
		"does not come from Placewell":                   seats.Give(t.Context(), "k", 1),
	} {
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("the error is %v, want %q", err, want)
		}
	}
	if least, most, err := seats.Bounds(ctx, "k"); least != 1 || most != 1 {
		t.Errorf("there are from %d to %d, %v", least, most, err)
	}
}

func TestAPutOfTheSameValueRenewsItsRecordInATransactionAsOutside(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		table := keptFor(2)
		v := statetest.NewStore(t).Deploy(table)
		for range 2 {
			must.Pass(t, table.Put(v.Context(), "a", 1))
			must.Pass(t, state.Atomically(v.Context(), func(ctx context.Context) error { return table.Put(ctx, "b", 1) }))
			time.Sleep(week * 3 / 2)
		}
		wantKept(t, v, table, "ab")
	})
}
