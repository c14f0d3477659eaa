package table_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/agent/table"
	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/cluster/copied"
	"github.com/placewell/placewell/internal/cluster/schema"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/memory"
	"github.com/placewell/placewell/internal/testing/bubble"
	"github.com/placewell/placewell/state"
	"github.com/placewell/placewell/state/statetest"
)

type tariff struct {
	Origin, Destination, Carrier, Currency string
	Price, Fuel, Days                      int
	Changed                                int64
	Note                                   string
}

var (
	tariffs         = statetest.NewTable[tariff]("tariffs", state.Copied(time.Hour))
	tariffsByOrigin = state.NewIndex[string](tariffs, "Origin")
)

// A machine is a store, and a copy of the table tariffs that changes only when the test says so.
type machine struct {
	*memory.Store
	kv.InstantClock
	t       testing.TB
	copy    *copied.Writer
	view    *copied.View
	session *table.Session
	ctx     context.Context
	lapsed  bool
}

func newMachine(t testing.TB) *machine {
	file := must.Get(copied.NewFile())
	defer file.Close()
	shared := must.Get(copied.OpenMemory(file))
	t.Cleanup(func() { must.Pass(t, shared.Close()) })
	m := &machine{Store: memory.New(), t: t, copy: shared.Add("tariffs"), view: must.Get(copied.OpenView(file))}
	m.copy.SetStatus(copied.Status{State: copied.Loaded, Limit: 1 << 20, Fallbacks: 100})
	m.run(tariffs)
	return m
}

// run starts a process with another declaration.
func (m *machine) run(declared table.Any) {
	gate := func(context.Context, bool) error {
		if m.lapsed {
			return outcome.Refused("no lease")
		}
		return nil
	}
	m.session = table.NewSession(table.Config{Store: m, Copies: m.view, Gate: gate, Tables: []table.Any{declared}})
	m.t.Cleanup(m.session.Close)
	m.ctx = context.WithValue(m.t.Context(), table.SessionKey{}, m.session)
}

func (m *machine) refresh() {
	must.Pass(m.t, m.Scan(m.ctx, "tariffs", func(name string, r kv.Record) error {
		m.copy.Put(kv.Change{Name: []byte(name), Value: r.Value})
		return nil
	}))
	for bucket := range copied.Buckets {
		m.copy.RaiseMark(bucket, clock.Now())
	}
}

func wantRecent(ctx context.Context, t *testing.T, key string, price int) {
	t.Helper()
	if got, found, err := tariffs.Recent(ctx, key); err != nil || got.Price != price || found != (price != 0) {
		t.Errorf("%s is %+v, %v, %v; want the price %d", key, got, found, err, price)
	}
}

func TestOnlyRecentReadsTheCopy(t *testing.T) {
	m := newMachine(t)
	must.Pass(t, tariffs.Put(m.ctx, "k", tariff{Origin: "Riga", Price: 1}))
	m.refresh()
	must.Pass(t, tariffs.Put(m.ctx, "k", tariff{Origin: "Oslo", Price: 2}))
	must.Pass(t, tariffs.Put(m.ctx, "new", tariff{Price: 3}))
	m.copy.Witness(77)
	wantRecent(m.ctx, t, "k", 1)
	wantRecent(m.ctx, t, "new", 0)
	if m.Instant() != 77 {
		t.Errorf("after a read of the instant 77, writes would follow %d", m.Instant())
	}
	got, _, err1 := tariffs.Get(m.ctx, "k")
	listed, _, err2 := tariffsByOrigin.List(m.ctx, "Oslo", "", 9)
	if must.Pass(t, errors.Join(err1, err2)); got.Price != 2 || len(listed) != 1 {
		t.Errorf("Get gives %+v, and the index %+v", got, listed)
	}

	if _, _, err := tariffs.Recent(m.ctx, strings.Repeat("k", kv.MaxName+1)); err == nil {
		t.Error("a key that is too long was read")
	}
	m.lapsed = true
	if _, _, err := tariffs.Recent(m.ctx, "k"); !errors.Is(err, outcome.ErrRefused) {
		t.Errorf("with no lease, a read gave %v", err)
	}
	if _, _, err := blue.Recent(process(t, table.Config{Store: memory.New()}), "k"); err == nil || !strings.Contains(err.Error(), "state.Copied") {
		t.Errorf("a read of a table that is not copied gave %v", err)
	}
}

func TestRecentIsNoPartOfATransactionWithOrWithoutACopy(t *testing.T) {
	for _, hasCopy := range []bool{true, false} {
		m := newMachine(t)
		must.Pass(t, errors.Join(tariffs.Put(m.ctx, "own", tariff{Price: 1}), tariffs.Put(m.ctx, "other", tariff{Price: 1})))
		if hasCopy {
			m.refresh()
		}
		must.Pass(t, state.Atomically(m.ctx, func(ctx context.Context) error {
			_, err := tariffs.Update(ctx, "own", func(own *tariff, _ bool) error { own.Price = 2; return nil })
			wantRecent(ctx, t, "own", 1)
			wantRecent(ctx, t, "other", 1)
			return errors.Join(err, tariffs.Put(state.Outside(ctx), "other", tariff{Price: 2}))
		}))
	}
}

func TestACopyOfARequestReadsItsOwnDataAtAnyRate(t *testing.T) {
	m := newMachine(t)
	must.Pass(t, tariffs.Put(m.ctx, "k", tariff{Price: 1}))
	m.refresh()
	over := m.session.Over(table.Config{Store: memory.New()})
	defer over.Close()
	for i := 0; i < 500 && !t.Failed(); i++ {
		wantRecent(context.WithValue(t.Context(), table.SessionKey{}, over), t, "k", 0)
	}
}

func TestReadsInPlaceOfACopyAreRationedAndOthersAreNot(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		m := newMachine(t)
		must.Pass(t, tariffs.Put(m.ctx, "k", tariff{Price: 1}))
		answered := 0
		for range 10_000 {
			switch got, _, err := tariffs.Recent(m.ctx, "k"); {
			case got.Price == 1:
				answered++
			case !errors.Is(err, outcome.ErrRefused):
				t.Fatalf("a read gave %+v, %v", got, err)
			}
			_, _, err := tariffs.Get(m.ctx, "k")
			must.Pass(t, err)
			time.Sleep(time.Millisecond)
		}
		if answered < 1000 || answered > 1100 {
			t.Errorf("the store answered %d reads in 10 s, at 100 a second", answered)
		}
	})
}

func TestEachVersionDecodesTheCopyByItsOwnRules(t *testing.T) {
	type tenths struct {
		Price int
		Note  string
	}
	m := newMachine(t)
	must.Pass(t, tariffs.Put(m.ctx, "k", tariff{Price: 1, Note: "secret"}))
	m.refresh()

	converting := statetest.NewTable[tenths]("tariffs", state.Copied(time.Hour), state.Number(1),
		state.From(func(old tariff) tenths { return tenths{10 * old.Price, old.Note} }, nil))
	m.run(converting)
	m.session.SetPolicy(&schema.Policy{Uses: map[string]schema.Use{"tariffs": {Erasures: []schema.Erasure{{Stamp: 1, Path: "Note"}}}}})
	if got, _, err := converting.Recent(m.ctx, "k"); err != nil || got != (tenths{Price: 10}) {
		t.Errorf("through a conversion and an erasure, the copy gives %+v, %v", got, err)
	}

	// The copy has yet to hear of the sweep that let the next version drop the conversion.
	must.Pass(t, m.session.Sweep(m.ctx, "tariffs"))
	swept := statetest.NewTable[tenths]("tariffs", state.Copied(time.Hour), state.Number(1))
	m.run(swept)
	if got, _, err := swept.Recent(m.ctx, "k"); err != nil || got.Price != 10 {
		t.Errorf("a record in a retired schema gives %+v, %v", got, err)
	}
}

func TestAFullCopyRefusesOnlyWritesThatMayAdd(t *testing.T) {
	m := newMachine(t)
	must.Pass(t, tariffs.Put(m.ctx, "k", tariff{Price: 1}))
	m.copy.SetStatus(copied.Status{State: copied.Full, Limit: 1 << 20})
	for what, err := range map[string]error{
		"a new record":    tariffs.Insert(m.ctx, "new", tariff{}),
		"a larger record": tariffs.Put(m.ctx, "k", tariff{Note: "more"}),
		"a transaction":   state.Atomically(m.ctx, func(ctx context.Context) error { return tariffs.Put(ctx, "new", tariff{}) }),
	} {
		if !errors.Is(err, outcome.ErrRefused) || !strings.Contains(err.Error(), "over 1 MiB") {
			t.Errorf("%s gave %v", what, err)
		}
	}
	must.Pass(t, errors.Join(tariffs.Put(m.ctx, "k", tariff{Price: 2}), tariffs.Delete(m.ctx, "k")))
}

func TestMistakesInDeclaringACopiedTable(t *testing.T) {
	many := make([]table.Any, copied.MaxDeclared+1)
	for i := range many {
		many[i] = statetest.NewTable[int](fmt.Sprint("t", i), state.Copied(time.Second))
	}
	for want, tables := range map[string][]table.Any{
		"from a second to a day": {statetest.NewTable[int]("t", state.Copied(10))},
		"different state.Copied": {many[0], statetest.NewTable[int]("t0")},
		"not of state.From":      {statetest.NewTable[int]("t", state.Number(1), state.From(func(int) int { return 0 }, nil, state.Copied(time.Hour)))},
		"the limit is 16":        many,
	} {
		if _, err := table.Describe(tables); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func BenchmarkRecent(b *testing.B) {
	for _, rows := range []int{1000, 500_000, 5_000_000} {
		b.Run(fmt.Sprint(rows, " rows"), func(b *testing.B) {
			m := newMachine(b)
			must.Pass(b, tariffs.Put(m.ctx, "k", tariff{"CNSHA", "NLRTM", "Nordlinie", "EUR", 1834, 310, 31, 1.7e15, strings.Repeat(" ", 85)}))
			m.refresh()
			record := must.Get(m.Get(m.ctx, kv.Key{Space: "tariffs", Name: "k"})).Value
			for n := range rows {
				m.copy.Put(kv.Change{Name: fmt.Appendf(nil, "lane-%07d", n), Value: record})
			}
			const count, size = 1 << 20, len("lane-0000000")
			var keys strings.Builder // One string gives the collector nothing to do.
			for range count {
				fmt.Fprintf(&keys, "lane-%07d", rand.IntN(rows))
			}
			b.ReportAllocs()
			for i := 0; b.Loop(); i++ {
				if _, found, err := tariffs.Recent(m.ctx, keys.String()[i%count*size:][:size]); !found {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(len(record)), "bytes/record")
		})
	}
}
