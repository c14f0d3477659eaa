package state_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/cluster/schema"
	"github.com/placewell/placewell/internal/testing/bubble"
	"github.com/placewell/placewell/state"
	"github.com/placewell/placewell/state/statetest"
)

const week = 7 * 24 * time.Hour

func keptFor(weeks time.Duration) *state.Table[int] {
	return statetest.NewTable[int]("kept", state.KeepFor(weeks*week))
}

func wantKept[T any](t *testing.T, v *statetest.Version, table *state.Table[T], want string) {
	t.Helper()
	var kept string
	for _, key := range []string{"a", "b"} {
		_, found, err := table.Get(v.Context(), key)
		if must.Pass(t, err); found {
			kept += key
		}
	}
	if kept != want {
		t.Fatalf("the table has %q, want %q", kept, want)
	}
}

func TestARecordExpiresAfterItsLastWrite(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		table := keptFor(2)
		v := statetest.NewStore(t).Deploy(table)
		must.Pass(t, errors.Join(table.Put(v.Context(), "a", 1), table.Put(v.Context(), "b", 1)))
		time.Sleep(2*week - time.Second)
		wantKept(t, v, table, "ab")
		must.Pass(t, table.Put(v.Context(), "b", 2))
		time.Sleep(7 * time.Hour)
		wantKept(t, v, table, "b")
		time.Sleep(2 * week)
		wantKept(t, v, table, "")
	})
}

func TestARefusedInsertDoesNotRenewItsRecord(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		table := statetest.NewTable[int]("kept", state.KeepFor(time.Hour))
		v := statetest.NewStore(t).Deploy(table)
		must.Pass(t, table.Insert(v.Context(), "a", 1))
		time.Sleep(40 * time.Minute)
		if err := table.Insert(v.Context(), "a", 2); !errors.Is(err, state.ErrExists) {
			t.Fatalf("a second Insert gave %v", err)
		}
		time.Sleep(40 * time.Minute)
		wantKept(t, v, table, "")
	})
}

func TestOnlyTheOperatorShortensAnExpiry(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		store, forever, short, long := statetest.NewStore(t), statetest.NewTable[int]("kept"), keptFor(1), keptFor(3)
		must.Pass(t, forever.Put(store.Deploy(forever).Context(), "a", 1))
		time.Sleep(2 * week)
		if err := store.Check(short); !errors.Is(err, schema.ErrExpires) || !strings.Contains(err.Error(), "--expire kept") {
			t.Fatalf("adding an expiry gave %v", err)
		}
		store.Expire("kept")
		v := store.Deploy(short)
		must.Pass(t, short.Put(v.Context(), "b", 1))
		time.Sleep(time.Minute)
		wantKept(t, v, short, "ab") // The version before it still drains.
		store.Drain()
		time.Sleep(time.Minute)
		wantKept(t, v, short, "b")

		store.Deploy(long)
		if err := store.Check(keptFor(2)); !errors.Is(err, schema.ErrExpires) {
			t.Fatalf("shortening an expiry gave %v", err)
		}
		v = store.Deploy(short) // This is a rollback.
		store.Drain()
		time.Sleep(2 * week)
		wantKept(t, v, short, "b")
		v = store.Deploy(forever)
		time.Sleep(4 * week)
		wantKept(t, v, forever, "b")
	})
}

func TestASweepDoesNotPutOffAnExpiry(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		store, old := statetest.NewStore(t), keptFor(2)
		must.Pass(t, old.Put(store.Deploy(old).Context(), "a", 1))
		time.Sleep(week)
		toText := state.From(func(n int) string { return fmt.Sprint(n) }, nil)
		store.DeployBreaking(statetest.NewTable[string]("kept", state.KeepFor(2*week), state.Number(1), toText))
		store.Settle()
		swept := statetest.NewTable[string]("kept", state.KeepFor(2*week), state.Number(1))
		v := store.Deploy(swept)
		wantKept(t, v, swept, "a")
		time.Sleep(week + 7*time.Hour)
		wantKept(t, v, swept, "")
	})
}

func TestABadExpiryIsRefusedByName(t *testing.T) {
	t.Parallel()
	nested := state.From(func(int) int { return 0 }, nil, state.KeepFor(week))
	for want, tables := range map[string][]statetest.Table{
		"and not 0s":        {keptFor(0)},
		"and not 84ns":      {statetest.NewTable[int]("kept", state.KeepFor(84))},
		"declared twice":    {keptFor(1), keptFor(2)},
		"not of state.From": {statetest.NewTable[int]("kept", state.Number(1), nested)},
	} {
		if err := statetest.NewStore(t).Check(tables...); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}
