package table_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/placewell/placewell/internal/agent/table"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/testing/bubble"
	"github.com/placewell/placewell/state"
	"github.com/placewell/placewell/state/statetest"
)

func TestRoundTrips(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		store := newNetwork(0)
		here, there := process(t, table.Config{Store: store}), process(t, table.Config{Store: store})
		keep := func(*int, bool) error { return nil }
		for _, step := range []struct {
			name   string
			ctx    context.Context
			change func(*int, bool) error
			want   int
			trips  [2]int // gets and swaps
		}{
			{"a new record", here, increment, 1, [2]int{0, 1}},
			{"a record written here last", here, increment, 2, [2]int{0, 1}},
			{"a record never seen", there, increment, 3, [2]int{0, 2}},
			{"no change, on a right guess", there, keep, 3, [2]int{1, 0}},
			{"no change, on a wrong guess", here, keep, 3, [2]int{1, 0}},
			{"a record read here last", here, increment, 4, [2]int{0, 1}},
		} {
			got, err := blue.Update(step.ctx, "k", step.change)
			if trips := store.trips(); err != nil || got != step.want || trips != step.trips {
				t.Errorf("%s: got %d and %v after %v, want %d after %v", step.name, got, err, trips, step.want, step.trips)
			}
		}
	})
}

// busy starts an update of "k" that changes nothing, and returns once it is on its
// way to the store. That makes it a read, for which other updates wait.
func busy(ctx context.Context, group *sync.WaitGroup) {
	group.Go(func() { _, _ = blue.Update(ctx, "k", func(*int, bool) error { return errEmpty }) })
	synctest.Wait()
}

func TestWaitingUpdatesShareOneWrite(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		store := newNetwork(0)
		ctx := process(t, table.Config{Store: store})
		var group sync.WaitGroup
		busy(ctx, &group)
		counts := make([]int, 1000)
		for i := range counts {
			group.Go(func() { counts[i], _ = blue.Update(ctx, "k", increment) })
		}
		group.Wait()
		slices.Sort(counts)
		if trips := store.trips(); trips != [2]int{1, 1} || counts[0] != 1 || counts[999] != 1000 || len(slices.Compact(counts)) != 1000 {
			t.Errorf("%v gets and swaps gave counts %v", trips, counts)
		}
	})
}

func TestOneCallersTroubleIsItsOwn(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		ctx := process(t, table.Config{Store: newNetwork(0)})
		var group sync.WaitGroup
		busy(ctx, &group)
		// The read ends at 2 ms, and the shared write at 4.
		for patience, want := range map[time.Duration]error{1: outcome.ErrRefused, 3: outcome.ErrUnknown, 5: nil} {
			group.Go(func() {
				ctx, cancel := context.WithTimeout(ctx, patience*time.Millisecond)
				defer cancel()
				if _, err := blue.Update(ctx, "k", increment); !errors.Is(err, want) {
					t.Errorf("after %d ms: got %v, want %v", patience, err, want)
				}
			})
		}
		group.Go(func() {
			defer func() {
				if text := fmt.Sprint(recover()); !strings.Contains(text, "boom") || !strings.Contains(text, "combine_test.go") {
					t.Errorf("the caller recovered %s", text)
				}
			}()
			_, _ = blue.Update(ctx, "k", func(n *int, _ bool) error { *n += 100; panic("boom") })
		})
		group.Wait()
		if got, _, err := blue.Get(ctx, "k"); got != 2 || err != nil {
			t.Errorf("got %d and %v, want the unknown one and the patient one", got, err)
		}
	})
}

func TestAPanicOnAWrongGuessDoesNotCount(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		store := newNetwork(0)
		if err := blue.Put(process(t, table.Config{Store: store}), "k", 4); err != nil {
			t.Fatal(err)
		}
		got, err := blue.Update(process(t, table.Config{Store: store}), "k", func(n *int, _ bool) error { *n = 100 / *n; return nil })
		if got != 25 || err != nil {
			t.Errorf("got %d and %v", got, err)
		}
	})
}

func TestTheGateIsAskedBeforeEachWrite(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var shut atomic.Bool
		errShut := outcome.Refused("shut")
		ctx := process(t, table.Config{Store: newNetwork(0), Gate: func(_ context.Context, write bool) error {
			if write && shut.Load() {
				return errShut
			}
			return nil
		}})
		var group sync.WaitGroup
		busy(ctx, &group)
		time.AfterFunc(time.Millisecond, func() { shut.Store(true) })
		_, waited := blue.Update(ctx, "k", increment)
		for _, err := range []error{waited, blue.Put(ctx, "k", 9), blue.Delete(ctx, "k")} {
			if !errors.Is(err, errShut) {
				t.Errorf("got %v", err)
			}
		}
		group.Wait()
		if got, _, err := blue.Get(ctx, "k"); got != 0 || err != nil {
			t.Errorf("got %d and %v", got, err)
		}
	})
}

func TestASweepLosesNoConcurrentUpdateAndSurvivesFaults(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const keys = 200
		store := newNetwork(1)
		store.jitter = time.Millisecond
		direct := process(t, table.Config{Store: store.Store})
		for i := range keys {
			_ = blue.Put(direct, fmt.Sprint(i), i)
		}
		store.faults = 0.1
		var group sync.WaitGroup
		for i := 0; i < keys; i += 2 {
			group.Go(func() {
				time.Sleep(time.Duration(i) * 200 * time.Microsecond)
				_, _ = green.Update(direct, fmt.Sprint(i), func(t *tenths, _ bool) error { t.Tenths += 10; return nil })
			})
		}
		sweeper, failures := table.NewSession(table.Config{Store: store, Tables: []table.Any{green}}), 0
		defer sweeper.Close()
		for ; sweeper.Sweep(t.Context(), "counters") != nil; failures++ {
			time.Sleep(time.Millisecond)
		}
		group.Wait()
		store.late.Wait()
		bare := statetest.NewTable[tenths]("counters", state.Number(1))
		ctx := context.WithValue(t.Context(), table.SessionKey{},
			table.NewSession(table.Config{Store: store.Store, Tables: []table.Any{bare}}))
		for i := range keys {
			if got, _, err := bare.Get(ctx, fmt.Sprint(i)); err != nil || got.Tenths != 10*(i+1-i%2) || failures == 0 {
				t.Fatalf("record %d after %d failed sweeps: got %v and %v", i, failures, got, err)
			}
		}
	})
}
