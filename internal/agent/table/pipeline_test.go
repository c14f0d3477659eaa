package table_test

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/placewell/placewell/internal/agent/table"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/testing/bubble"
	"github.com/placewell/placewell/state/statetest"
)

// roundTrip is that of a new network.
const roundTrip = 2 * time.Millisecond

type result struct {
	count int
	err   error
	took  time.Duration
}

// stream starts n updates of "k", a gap apart, and returns their results.
func stream(ctx context.Context, n int, gap time.Duration, change func(*int, bool) error) []result {
	results := make([]result, n)
	var group sync.WaitGroup
	for i := range results {
		group.Go(func() {
			r, began := &results[i], time.Now()
			r.count, r.err = blue.Update(ctx, "k", change)
			r.took = time.Since(began)
		})
		time.Sleep(gap)
	}
	group.Wait()
	return results
}

func TestAnUpdateDoesNotWaitForTheWriteBeforeIt(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		ctx := process(t, table.Config{Store: newNetwork(0)})
		for i, got := range stream(ctx, 50, roundTrip*3/10, increment) {
			if want := (result{count: i + 1, took: roundTrip}); got != want {
				t.Fatalf("got %+v, want %+v", got, want)
			}
		}
	})
}

func TestAVeryHotKeyHasAFewWritesEvenlySpread(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const trips, updatesPerTrip = 40, 100
		store := newNetwork(0)
		results := stream(process(t, table.Config{Store: store}), trips*updatesPerTrip, roundTrip/updatesPerTrip+1, increment)
		for i, got := range results[len(results)/2 : len(results)-2*updatesPerTrip] {
			if got.err != nil || got.took > roundTrip*3/2 {
				t.Fatalf("update %d gave %+v", i, got)
			}
		}
		if writes := store.trips()[1]; writes > 6*trips {
			t.Errorf("%d writes in %d round trips", writes, trips)
		}
	})
}

// The clock is real, since a fake one stands still while a writer waits for another's edits.
func TestSlowEditsAreNotHeldForOneLongBatch(t *testing.T) {
	store := newNetwork(0)
	results := stream(process(t, table.Config{Store: store}), 10, 0, func(n *int, exists bool) error {
		time.Sleep(60 * time.Millisecond)
		return increment(n, exists)
	})
	counts := map[int]bool{}
	for _, got := range results {
		if got.err == nil {
			counts[got.count] = true
		}
	}
	// The first is alone, and each later batch has room for three.
	if writes := store.trips()[1]; writes < 4 || len(counts) != len(results) {
		t.Errorf("%d writes gave %+v", writes, results)
	}
}

func TestALargeRecordIsCombinedAndNotPipelined(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		store, blobs := newNetwork(0), statetest.NewTable[[]byte]("blobs")
		session := table.NewSession(table.Config{Store: store, Tables: []table.Any{blobs}})
		defer session.Close()
		ctx := context.WithValue(t.Context(), table.SessionKey{}, session)
		var group sync.WaitGroup
		for range 4 {
			group.Go(func() {
				_, _ = blobs.Update(ctx, "k", func(b *[]byte, _ bool) error { *b = append(*b, make([]byte, 100<<10)...); return nil })
			})
			time.Sleep(roundTrip / 10)
		}
		group.Wait()
		if got, _, err := blobs.Get(ctx, "k"); len(got) != 400<<10 || err != nil || store.trips()[1] != 2 {
			t.Errorf("got %d bytes and %v, or not after two writes", len(got), err)
		}
	})
}

func TestAGateThatShutsStopsOnlyTheUpdatesThatWaitBehindAWrite(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		errShut, shuts := outcome.Refused("shut"), time.Now().Add(roundTrip/2)
		store := newNetwork(0)
		ctx := process(t, table.Config{
			Store: swapper{store, func(ctx context.Context, w kv.Write) (kv.Record, bool, error) {
				if time.Now().After(shuts) {
					t.Error("a write was sent after the gate had shut")
				}
				return store.Swap(ctx, w)
			}},
			Gate: func(_ context.Context, write bool) error {
				if write && time.Now().After(shuts) {
					return errShut
				}
				return nil
			},
		})
		// All begin before it shuts.
		results := stream(ctx, 40, roundTrip/100, increment)
		applied := slices.DeleteFunc(slices.Clone(results), func(r result) bool { return errors.Is(r.err, errShut) })
		got, _, err := blue.Get(ctx, "k")
		if err != nil || got != len(applied) || got == 0 || got == len(results) || slices.ContainsFunc(applied, func(r result) bool { return r.err != nil }) {
			t.Errorf("got %d and %v after %+v", got, err, results)
		}
	})
}

func TestAPanicBehindAWriteIsOneCallers(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		ctx := process(t, table.Config{Store: newNetwork(0)})
		var group sync.WaitGroup
		group.Go(func() {
			defer func() {
				if recover() == nil {
					t.Error("the caller did not get its panic")
				}
			}()
			time.Sleep(roundTrip / 5)
			_, _ = blue.Update(ctx, "k", func(n *int, _ bool) error { *n += 100; panic("boom") })
		})
		results := stream(ctx, 40, roundTrip/100, increment)
		group.Wait()
		if got, _, err := blue.Get(ctx, "k"); got != len(results) || err != nil || slices.ContainsFunc(results, func(r result) bool { return r.err != nil }) {
			t.Errorf("got %d and %v after %+v", got, err, results)
		}
	})
}

// A swapper changes what a store does with writes.
type swapper struct {
	kv.Store
	swap func(context.Context, kv.Write) (kv.Record, bool, error)
}

func (s swapper) Swap(ctx context.Context, w kv.Write) (kv.Record, bool, error) {
	return s.swap(ctx, w)
}

func TestTroubleInMidPipelineIsOneCallers(t *testing.T) {
	errUnknown := outcome.Unknown("injected")
	for _, c := range []struct {
		name    string
		delay   time.Duration
		applied bool
		err     error
		total   int
	}{
		{"fenced", 0, false, kv.ErrFenced, 3},
		{"a lost request", 0, false, errUnknown, 3},
		{"a lost reply", 0, true, errUnknown, 4},
		{"overtaken", roundTrip / 4, true, nil, 4},
		{"overtaken for long", 10 * roundTrip, true, nil, 4},
	} {
		bubble.Test(t, func(t *testing.T) {
			store := newNetwork(0)
			var writes atomic.Int32
			ctx := process(t, table.Config{Store: swapper{store, func(ctx context.Context, w kv.Write) (r kv.Record, won bool, err error) {
				if writes.Add(1) != 2 {
					return store.Swap(ctx, w)
				}
				if time.Sleep(c.delay); c.applied {
					r, won, _ = store.Swap(ctx, w)
				} else {
					time.Sleep(roundTrip)
				}
				return r, won && c.err == nil, c.err
			}}})
			results := stream(ctx, 4, roundTrip/10, increment)
			var counts []int
			for i, got := range results {
				if i == 1 && !errors.Is(got.err, c.err) || i != 1 && got.err != nil || got.err == nil && slices.Contains(counts, got.count) {
					t.Errorf("%s: update %d of %+v is wrong", c.name, i, results)
				}
				counts = append(counts, got.count)
			}
			if got, _, err := blue.Get(ctx, "k"); got != c.total || slices.Max(counts) != c.total || err != nil {
				t.Errorf("%s: got %d and %v after %+v, want %d", c.name, got, err, results, c.total)
			}
		})
	}
}

func TestAnErrorOnAWriteInFlightCountsOnlyIfThatWins(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		store := newNetwork(0)
		var writes atomic.Int32
		ctx := process(t, table.Config{Store: swapper{store, func(ctx context.Context, w kv.Write) (kv.Record, bool, error) {
			if writes.Add(1) == 1 {
				time.Sleep(3 * roundTrip)
				return kv.Record{}, false, kv.ErrFull
			}
			return store.Swap(ctx, w)
		}}})
		claim := func(n *int, exists bool) error {
			if *n = 1; exists {
				return errEmpty
			}
			return nil
		}
		if got := stream(ctx, 2, roundTrip/10, claim); !errors.Is(got[0].err, kv.ErrFull) || got[1].err != nil {
			t.Errorf("got %+v, want the second claim to succeed", got)
		}
	})
}

// Few values recur often here, writes overtake each other, and every third store
// is of a build that lets no write follow one in flight.
func TestPipelinesAreLinearizableUnderFaults(t *testing.T) {
	var followed atomic.Int64
	for seed := range uint64(400) {
		var h history
		bubble.Test(t, func(t *testing.T) {
			store := newNetwork(seed)
			store.jitter, store.faults = time.Duration(seed%5)*500*time.Microsecond, float64(seed%4)*0.03
			if seed%2 > 0 {
				store.guess = store.sometimesWrong()
			}
			memory := store.Store
			store.Store = swapper{memory, func(ctx context.Context, w kv.Write) (kv.Record, bool, error) {
				if current, _ := memory.Get(ctx, w.Key); w.Follows(current) && seed%3 == 0 {
					return current, false, nil
				} else if w.Follows(current) {
					followed.Add(1)
				}
				return memory.Swap(ctx, w)
			}}
			var clients sync.WaitGroup
			for p, count := range []uint64{5, seed % 7 / 3} {
				ctx := process(t, table.Config{Store: store})
				for c := range count {
					clients.Go(func() { h.client(ctx, t, rand.New(rand.NewPCG(seed, 8*uint64(p)+c)), p == 1, recurring) })
				}
			}
			clients.Wait()
			time.Sleep(time.Second) // for writers whose callers have all left
			store.late.Wait()
		})
		if !porcupine.CheckOperations(counterModel, h.operations) {
			t.Fatalf("seed %d is not linearizable: %+v", seed, h.operations)
		}
	}
	if followed.Load() < 400 {
		t.Errorf("only %d writes followed one in flight", followed.Load())
	}
}

// recurring draws requests that keep the count near zero.
func recurring(r *rand.Rand) request {
	return request{[]verb{get, put, add, add, add, add, add, take, take, take, take, settle}[r.IntN(12)], r.IntN(3)}
}
