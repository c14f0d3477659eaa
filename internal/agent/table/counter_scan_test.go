package table_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/placewell/placewell/internal/agent/table"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/memory"
	"github.com/placewell/placewell/internal/testing/bubble"
	"github.com/placewell/placewell/state"
)

var berths = state.NewCounter("berths")

func wantBerths(ctx context.Context, t *testing.T, want string) {
	t.Helper()
	got := map[string][2]int64{}
	for cursor, more := "", true; more; more = cursor != "" {
		page, next, err := berths.Scan(ctx, cursor, 1)
		must.Pass(t, err)
		for _, q := range page {
			got[q.Key] = [2]int64{q.Least, q.Most}
		}
		cursor = next
	}
	if fmt.Sprint(got) != want {
		t.Errorf("the counter has %v, want %s", got, want)
	}
}

func TestACountersKeysAreListedUntilTheyAreDeleted(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		store := memory.New()
		ctx := process(t, table.Config{Store: store})
		must.Pass(t, errors.Join(berths.Give(ctx, "a", 5), berths.Give(ctx, "b", 7), berths.Give(ctx, "c", 1)))
		deleted := make(chan error, 1)
		must.Pass(t, state.Atomically(ctx, func(inner context.Context) error {
			if berths.Delete(inner, "a") == nil {
				t.Error("a transaction deleted a key")
			}
			must.Pass(t, berths.Take(inner, "a", 2))
			go func() { deleted <- berths.Delete(state.Outside(inner), "a") }()
			synctest.Wait()
			wantBerths(state.Outside(inner), t, "map[a:[3 5] b:[7 7] c:[1 1]]")
			return nil
		}))
		must.Pass(t, errors.Join(<-deleted, berths.Delete(ctx, "b"), berths.Delete(ctx, "never"), berths.Give(ctx, "b", 2)))
		wantBerths(ctx, t, "map[b:[2 2] c:[1 1]]")
		time.Sleep(time.Hour)
		wantBerths(ctx, t, "map[b:[2 2] c:[1 1]]")
		if rows := rowsIn(t, store, kv.CounterPrefix+"berths"); rows != 2 {
			t.Errorf("%d rows are left, want 2", rows)
		}
	})
}

func TestAShortageAtADeletedKeyIsStillChecked(t *testing.T) {
	for late := time.Duration(0); late < 20*time.Second; late += 2 * time.Second {
		bubble.Test(t, func(t *testing.T) {
			ctx := process(t, table.Config{Store: memory.New()})
			must.Pass(t, errors.Join(berths.Give(ctx, "a", 100), berths.Delete(ctx, "a")))
			time.Sleep(10*time.Minute - 4*time.Second + late) // The row would go during one of these transactions.
			err := state.Atomically(ctx, func(ctx context.Context) error {
				short := berths.Take(ctx, "a", 1)
				time.Sleep(3 * time.Second)
				must.Pass(t, berths.Give(state.Outside(ctx), "a", 1))
				return short
			})
			if !errors.Is(err, state.ErrAborted) {
				t.Errorf("at %v, a shortage that had ended gave %v", late, err)
			}
		})
	}
}
