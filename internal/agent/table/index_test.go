package table_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/placewell/placewell/internal/agent/table"
	"github.com/placewell/placewell/internal/agent/txn"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/cluster/schema"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/memory"
	"github.com/placewell/placewell/internal/store/walk"
	"github.com/placewell/placewell/internal/testing/bubble"
	"github.com/placewell/placewell/state"
	"github.com/placewell/placewell/state/statetest"
)

type crate struct{ Ship, Deck int }

var (
	plainCrates   = statetest.NewTable[crate]("crates")
	indexedCrates = statetest.NewTable[crate]("crates")
	byShip        = state.NewIndex[int](indexedCrates, "Ship", state.Ascending("Deck"))
)

// A harbour deploys the table of crates, one version at a time.
type harbour struct {
	t       *testing.T
	store   kv.Store
	catalog schema.Catalog
	version uint64
	session *table.Session
}

func (h *harbour) deploy(crates table.Any) context.Context {
	h.version++
	must.Pass(h.t, h.catalog.Admit(h.version, must.Have(table.Describe([]table.Any{crates}))(h.t), schema.Consent{Breaking: true}))
	h.catalog.Cut(h.version)
	h.catalog.Gone(h.version - 1)
	h.session = table.NewSession(table.Config{Store: h.store, Version: h.version, Tables: []table.Any{crates}})
	h.session.SetPolicy(new(h.catalog.Policy(h.version)))
	h.t.Cleanup(h.session.Close)
	return context.WithValue(h.t.Context(), table.SessionKey{}, h.session)
}

func (h *harbour) sweep() {
	for _, name := range h.catalog.Sweeps(h.version) {
		for h.session.Sweep(h.t.Context(), name) != nil {
			time.Sleep(time.Millisecond)
		}
		h.catalog.Swept(h.version, name)
	}
}

func rowsIn(t *testing.T, store kv.Store, space string) (rows int) {
	must.Pass(t, store.Scan(t.Context(), space, func(string, kv.Record) error {
		rows++
		return nil
	}))
	return rows
}

// A hookedStore runs a function before each step.
type hookedStore struct {
	kv.Store
	before func(kv.Write)
}

func (s *hookedStore) Step(ctx context.Context, w kv.Write, step kv.Step) (kv.Answer, error) {
	s.before(w)
	return s.Store.Step(ctx, w, step)
}

func TestNoEntryIsMissedOrPrunedBesideWritersReadersAndFaults(t *testing.T) {
	for seed := range uint64(6) {
		bubble.Test(t, func(t *testing.T) {
			n := newNetwork(seed)
			n.jitter = 5 * time.Millisecond
			h := &harbour{t: t, store: &hookedStore{n, func(kv.Write) { time.Sleep(100 * time.Microsecond) }}}
			ctx := h.deploy(plainCrates)
			for key := range 30 {
				must.Pass(t, plainCrates.Put(ctx, fmt.Sprint(key), crate{}))
			}
			n.faults, ctx = 0.02, h.deploy(indexedCrates)
			var all sync.WaitGroup
			all.Go(h.sweep)
			for writer := range uint64(4) {
				all.Go(func() {
					random := rand.New(rand.NewPCG(seed, writer))
					for range 60 { // Any of these may meet a fault.
						_ = indexedCrates.Put(ctx, fmt.Sprint(random.IntN(8)), crate{Deck: random.IntN(2)})
						_, _, _ = byShip.List(ctx, 0, "", 100)
					}
				})
			}
			all.Wait()
			n.late.Wait()
			n.faults = 0
			if page, _, err := byShip.List(ctx, 0, "", 100); len(page) != 30 {
				t.Errorf("with seed %d, the index lists %v, %v", seed, page, err)
			}
		})
	}
}

func TestEntriesGoAfterTheirRecordsOrTheirIndex(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h := &harbour{t: t, store: memory.New()}
		wantEntries := func(want int) {
			t.Helper()
			if got := rowsIn(t, h.store, kv.IndexSpace("crates")); got != want {
				t.Fatalf("there are %d entries, want %d", got, want)
			}
		}
		ctx := h.deploy(indexedCrates)
		must.Pass(t, errors.Join(indexedCrates.Put(ctx, "expires", crate{}), indexedCrates.Put(ctx, "kept", crate{})))
		time.Sleep(2 * time.Hour)
		must.Pass(t, indexedCrates.Put(ctx, "kept", crate{})) // Its entry stays old.
		must.Pass(t, walk.Expiry{Table: "crates", KeepFor: time.Hour}.Pass(ctx, h.store))
		wantEntries(1)
		h.deploy(plainCrates)
		h.sweep()
		wantEntries(0)
	})
}

func TestAnIndexIsFilledAgainOnceTheStoreHasGoneBack(t *testing.T) {
	t.Parallel()
	for name, goBack := range map[string]func(*schema.Catalog){
		"a loss":       (*schema.Catalog).WentBack,
		"new managers": func(c *schema.Catalog) { copied := c.Histories; *c = schema.Catalog{}; c.Recall(copied) },
	} {
		h := &harbour{t: t, store: memory.New()}
		h.deploy(indexedCrates)
		goBack(&h.catalog)
		ctx := h.deploy(indexedCrates)
		_, _, before := byShip.List(ctx, 0, "", 1)
		h.sweep()
		if _, _, after := byShip.List(ctx, 0, "", 1); !errors.Is(before, state.ErrIndexIncomplete) || after != nil {
			t.Errorf("after %s the index gives %v, and then %v", name, before, after)
		}
	}
}

func TestAnEntrySurvivesTwoProcessesThatRaceInOneTransaction(t *testing.T) {
	t.Parallel()
	store := &hookedStore{memory.New(), func(kv.Write) {}}
	ctx := (&harbour{t: t, store: store}).deploy(indexedCrates)
	must.Pass(t, indexedCrates.Put(ctx, "a", crate{}))
	must.Pass(t, state.Atomically(ctx, func(inner context.Context) error {
		header := must.Have(txn.Of(inner).Depart(inner, kv.Writer{}, nil))(t)
		elsewhere := txn.With(ctx, must.Have(txn.Join(ctx, store.Store, header))(t))
		store.before = func(w kv.Write) {
			if w.Delete {
				if err := errors.Join(indexedCrates.Put(elsewhere, "a", crate{}), state.Flush(elsewhere)); err != nil {
					t.Error(err)
				}
			}
		}
		return indexedCrates.Put(inner, "a", crate{Ship: 1})
	}))
	if page, _, err := byShip.List(ctx, 0, "", 1); len(page) != 1 {
		t.Errorf("the index lists %v, %v", page, err)
	}
}

// A deferringStore is a hookedStore that takes deferred writes.
type deferringStore struct{ hookedStore }

func (*deferringStore) MayDefer() bool { return true }

func (*deferringStore) HasFormat(uint64) bool { return true }

func TestEntriesTakeNoStepOfTheirOwn(t *testing.T) {
	t.Parallel()
	var steps atomic.Int64
	store := &deferringStore{hookedStore{memory.New(), func(w kv.Write) {
		if kv.IsIndex(w.Key.Space) {
			steps.Add(1)
		}
	}}}
	ctx := (&harbour{t: t, store: store}).deploy(indexedCrates)
	must.Pass(t, state.Atomically(ctx, func(ctx context.Context) error {
		return errors.Join(indexedCrates.Insert(ctx, "a", crate{}), state.Flush(ctx), indexedCrates.Put(ctx, "a", crate{Ship: 1}))
	}))
	if entries := rowsIn(t, store, kv.IndexSpace("crates")); steps.Load() != 0 || entries != 1 {
		t.Errorf("%d steps wrote %d entries; want the commit to write one", steps.Load(), entries)
	}
}

func TestAWriteAndItsEntriesTakeOneStepUnlessTheRecordHasChanged(t *testing.T) {
	t.Parallel()
	store := &deferringStore{hookedStore{Store: memory.New()}}
	var steps int
	store.before = func(kv.Write) { steps++ }
	h := &harbour{t: t, store: store}
	ctx := h.deploy(indexedCrates)
	nextShip := func() error {
		_, err := indexedCrates.Update(ctx, "a", func(c *crate, _ bool) error { c.Ship++; return nil })
		return err
	}
	must.Pass(t, errors.Join(indexedCrates.Insert(ctx, "a", crate{}), nextShip(), indexedCrates.Put(ctx, "b", crate{}), indexedCrates.Delete(ctx, "b")))
	if steps != 4 {
		t.Errorf("four writes took %d steps", steps)
	}
	store.before = func(kv.Write) {
		store.before = func(kv.Write) {}
		must.Pass(t, nextShip())
	}
	must.Pass(t, nextShip())
	page, _, err := byShip.List(ctx, 3, "", 2)
	if entries := rowsIn(t, store, kv.IndexSpace("crates")); len(page) != 1 || entries != 1 {
		t.Errorf("after a race, ship 3 has %v, %v, and there are %d entries", page, err, entries)
	}
}

func TestASlowDeletionOfAnEntryDoesNotUndoALaterWrite(t *testing.T) {
	for _, inMethod := range []bool{false, true} {
		bubble.Test(t, func(t *testing.T) {
			var slowed atomic.Bool
			store := &deferringStore{hookedStore{memory.New(), func(w kv.Write) {
				if kv.IsIndex(w.Key.Space) && slowed.CompareAndSwap(false, true) {
					time.Sleep(time.Millisecond)
				}
			}}}
			ctx := (&harbour{t: t, store: store}).deploy(indexedCrates)
			must.Pass(t, indexedCrates.Put(ctx, "a", crate{}))
			moveBack := func(ctx context.Context) error {
				return errors.Join(indexedCrates.Put(ctx, "a", crate{}), state.Flush(ctx))
			}
			joined, movedBack := make(chan context.Context), make(chan error)
			if inMethod {
				go func() { movedBack <- moveBack(<-joined) }()
			}
			must.Pass(t, state.Atomically(ctx, func(inner context.Context) error {
				must.Pass(t, errors.Join(indexedCrates.Put(inner, "a", crate{Ship: 1}), state.Flush(inner)))
				header := make(chan []byte, 1)
				go func() { header <- must.Get(txn.Of(inner).Depart(inner, kv.Writer{}, nil)) }()
				synctest.Wait()
				if !inMethod {
					defer func() { <-header }()
					return moveBack(inner)
				}
				joined <- txn.With(ctx, must.Have(txn.Join(ctx, store, <-header))(t))
				return <-movedBack
			}))
			if page, _, err := byShip.List(ctx, 0, "", 1); len(page) != 1 {
				t.Errorf("with the later write in a method (%v), the index lists %v, %v", inMethod, page, err)
			}
		})
	}
}

// A racedStore runs a function just before the next read of a crate, and another just after.
type racedStore struct {
	kv.Store
	before, after func()
}

// Step sends no record with its entry, like a shard that does not have them.
func (s *racedStore) Step(ctx context.Context, w kv.Write, step kv.Step) (kv.Answer, error) {
	if step.Kind == kv.StepRange {
		w.If = 0
	}
	return s.Store.Step(ctx, w, step)
}

func (s *racedStore) Get(ctx context.Context, key kv.Key) (kv.Record, error) {
	if key.Space == "crates" && s.before != nil {
		before := s.before
		s.before = nil
		before()
		defer s.after()
	}
	return s.Store.Get(ctx, key)
}

func TestARecordThatLeavesItsGroupDuringAReadIsNeitherListedNorLost(t *testing.T) {
	t.Parallel()
	store := &racedStore{Store: memory.New()}
	ctx := (&harbour{t: t, store: store}).deploy(indexedCrates)
	store.after = func() { must.Pass(t, indexedCrates.Put(ctx, "a", crate{})) }
	store.after()
	store.before = func() { must.Pass(t, indexedCrates.Put(ctx, "a", crate{Ship: 1})) }
	for want := range 2 {
		if page, _, err := byShip.List(ctx, 0, "", 1); err != nil || len(page) != want {
			t.Errorf("the index lists %v, %v; want %d records", page, err, want)
		}
	}
}

// A countingStore counts the reads of crates.
type countingStore struct {
	kv.Store
	gets atomic.Int64
}

func (s *countingStore) Get(ctx context.Context, key kv.Key) (kv.Record, error) {
	if key.Space == "crates" {
		s.gets.Add(1)
	}
	return s.Store.Get(ctx, key)
}

func TestAPageComesWithItsRecordsAndWaitsOnlyForALockedOne(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		store := &countingStore{Store: memory.New()}
		ctx := (&harbour{t: t, store: store}).deploy(indexedCrates)
		for key := range 50 {
			must.Pass(t, indexedCrates.Put(ctx, fmt.Sprint(key), crate{}))
		}
		wantPage := func(records int, gets int64) {
			before := store.gets.Load()
			page, _, err := byShip.List(ctx, 0, "", 100)
			if got := store.gets.Load() - before; err != nil || len(page) != records || got != gets {
				t.Errorf("the index lists %d records with %d more reads, %v; want %d with %d", len(page), got, err, records, gets)
			}
		}
		wantPage(50, 0)
		var reader sync.WaitGroup
		locked := make(chan struct{})
		reader.Go(func() { <-locked; wantPage(49, 1) })
		must.Pass(t, state.Atomically(ctx, func(inner context.Context) error {
			err := errors.Join(indexedCrates.Put(inner, "7", crate{Ship: 1}), state.Flush(inner))
			close(locked)
			synctest.Wait()
			return err
		}))
		reader.Wait()
	})
}

func TestAFillGoesOnWhereAnEarlierVersionStopped(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const records = 300
		n := newNetwork(0)
		h := &harbour{t: t, store: n}
		ctx := h.deploy(plainCrates)
		for key := range records {
			must.Pass(t, plainCrates.Put(ctx, fmt.Sprint(key), crate{}))
		}
		unindexable := strings.Repeat("k", kv.MaxName)
		must.Pass(t, plainCrates.Put(ctx, unindexable, crate{}))
		ctx = h.deploy(indexedCrates)
		if err := h.session.Sweep(ctx, h.catalog.Sweeps(h.version)[0]); !errors.Is(err, table.ErrBadRecord) {
			t.Fatalf("the first fill gave %v", err)
		}
		ctx = h.deploy(indexedCrates)
		must.Pass(t, indexedCrates.Delete(ctx, unindexable))
		n.trips()
		h.sweep()
		writes := n.trips()[1]
		if page, _, err := byShip.List(ctx, 0, "", 2*records); len(page) != records || writes > records/4 {
			t.Errorf("after %d more writes, the index lists %d records, %v", writes, len(page), err)
		}
	})
}
