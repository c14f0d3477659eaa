package store_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/memory"
)

// A subject is an empty store of some kind.
type subject struct {
	kv.Store
	newClient   func() kv.Store
	raiseFloor  func(context.Context, uint64) error
	raiseFormat func()
}

func (c *cluster) subject() subject {
	return subject{c.store(), c.store, c.manager.RaiseFloor, c.raiseFormat}
}

// It runs before the parallel tests, whose traffic takes all the CPU it can get:
// its largest writes must commit within the store's own patience.
func TestConformance(t *testing.T) {
	for name, start := range map[string]func(*testing.T) subject{
		"memory": func(*testing.T) subject {
			m := memory.New()
			return subject{m, func() kv.Store { return m }, m.RaiseFloor, func() {}}
		},
		"embedded": func(t *testing.T) subject {
			c := newCluster(t)
			c.addShard(3, "")
			c.addShard(1, "")
			return c.subject()
		},
		"postgres": func(t *testing.T) subject {
			first, second, c := startPostgres(t), startPostgres(t), newCluster(t)
			startStandby(t, first)
			c.addShard(2, first.URL(first.Address))
			c.addShard(1, second.URL(second.Address))
			return c.subject()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := start(t)
			t.Run("swap", s.testSwap)
			t.Run("guess", s.testGuess)
			t.Run("limits", s.testLimits)
			t.Run("floor", s.testFloor)
			t.Run("expiry", s.testExpiry)
			t.Run("scan", s.testScan)
			t.Run("transactions", s.testTransactions)
			t.Run("queues", s.testQueues)
			t.Run("linearizable", func(t *testing.T) { startTraffic(t, s.newClient).verify() })
		})
	}
}

// swap makes a write that must end as stated.
func swap(t *testing.T, s kv.Store, w kv.Write, wins bool) kv.Record {
	t.Helper()
	r, won, err := s.Swap(t.Context(), w)
	if err != nil || won != wins {
		t.Fatalf("swap of %.20q if %d: won = %v, error = %v", w.Key.Name, w.If, won, err)
	}
	return r
}

func wantRecord(t *testing.T, got kv.Record, revision uint64, value string) {
	t.Helper()
	if got.Revision != revision || string(got.Value) != value {
		t.Fatalf("got revision %d with %.40q, want %d with %.40q", got.Revision, got.Value, revision, value)
	}
}

func wantRefusal(t *testing.T, err, cause error) {
	t.Helper()
	if !errors.Is(err, cause) || !errors.Is(err, outcome.ErrRefused) || errors.Is(err, outcome.ErrUnknown) {
		t.Fatalf("got %v, want a refusal for %v", err, cause)
	}
}

func (s subject) testSwap(t *testing.T) {
	key := kv.Key{Space: "swap", Name: "\x00\xff"}
	get := func() kv.Record { return must.Have(s.Get(t.Context(), key))(t) }
	wantRecord(t, get(), 0, "")
	wantRecord(t, swap(t, s, kv.Write{Key: key, If: 7}, false), 0, "")
	first := swap(t, s, kv.Write{Key: key, Value: []byte("a")}, true).Revision
	wantRecord(t, swap(t, s, kv.Write{Key: key, Value: []byte("b")}, false), first, "a")
	wantRecord(t, must.Have(s.Get(t.Context(), kv.Key{Space: "swa", Name: key.Name}))(t), 0, "")

	empty := swap(t, s, kv.Write{Key: key, If: first}, true).Revision
	wantRecord(t, get(), empty, "")
	wantRecord(t, swap(t, s, kv.Write{Key: key, If: first, Delete: true}, false), empty, "")
	wantRecord(t, swap(t, s, kv.Write{Key: key, If: empty, Delete: true}, true), 0, "")
	wantRecord(t, get(), 0, "")
	if again := swap(t, s, kv.Write{Key: key, Always: true, If: 1}, true).Revision; first == 0 || empty <= first || again <= empty {
		t.Errorf("revisions %d, %d and %d do not rise", first, empty, again)
	}

	ended, cancel := context.WithCancel(t.Context())
	cancel()
	_, _, err := s.Swap(ended, kv.Write{Key: key, Always: true, Value: []byte("late")})
	wantRefusal(t, err, context.Canceled)
	if r := get(); len(r.Value) > 0 {
		t.Errorf("a refused write left %q", r.Value)
	}
}

func (s subject) testGuess(t *testing.T) {
	value := strings.Repeat("has a tail ", 10)
	w := kv.Write{Key: kv.Key{Space: "guess"}, Value: []byte(value), Guess: true, Expiry: kv.Expiry{DeleteAfter: time.Hour}}
	stored := kv.Record{Revision: swap(t, s, w, true).Revision, Value: w.Value}
	// As from a leader whose batch was lost: the same revision, with another value.
	w.If = kv.Record{Revision: stored.Revision, Value: []byte("never committed")}.Guess().Revision
	lost := swap(t, s, w, false)
	if _, inMemory := s.Store.(*memory.Store); !inMemory {
		stored = stored.Guess()
	}
	wantRecord(t, lost, stored.Revision, value)
	w.If = lost.Revision
	swap(t, s, w, true)
	swap(t, s, w, false) // the same value, with another revision
}

func (s subject) testLimits(t *testing.T) {
	key := kv.Key{Space: strings.Repeat("s", kv.MaxSpace), Name: strings.Repeat("n", kv.MaxName)}
	value := bytes.Repeat([]byte("v"), kv.MaxValue)
	var writers errgroup.Group
	for range 6 { // more than one batch can hold
		writers.Go(func() error {
			_, _, err := s.Swap(t.Context(), kv.Write{Key: key, Value: value, Always: true, Expiry: kv.Expiry{DeleteAfter: kv.MaxExpiry}})
			return err
		})
	}
	must.Pass(t, writers.Wait())
	if r := must.Have(s.Get(t.Context(), key))(t); !bytes.Equal(r.Value, value) {
		t.Errorf("the largest record came back with %d bytes", len(r.Value))
	}
	for _, w := range []kv.Write{
		{},
		{Key: kv.Key{Space: key.Space + "s"}},
		{Key: kv.Key{Space: "s", Name: key.Name + "n"}},
		{Key: key, Value: append(value, 0)},
		{Key: key, Expiry: kv.Expiry{TrimAfter: -1}},
	} {
		_, _, err := s.Swap(t.Context(), w)
		wantRefusal(t, err, kv.ErrInvalid)
	}
}

func (s subject) testFloor(t *testing.T) {
	must.Pass(t, s.raiseFloor(t.Context(), 5))
	must.Pass(t, s.raiseFloor(t.Context(), 3))
	for i := range 8 {
		key := kv.Key{Space: "floor", Name: fmt.Sprint(i)}
		_, _, err := s.Swap(t.Context(), kv.Write{Key: key, Version: 4})
		wantRefusal(t, err, kv.ErrFenced)
		swap(t, s, kv.Write{Key: key, Version: 5}, true)
		swap(t, s, kv.Write{Key: key, Always: true}, true)
	}
}

func (s subject) testExpiry(t *testing.T) {
	long := "kept" + strings.Repeat(" and trimmed", 20)
	trimmed, deleted, saved := kv.Key{Space: "expiry", Name: "t"}, kv.Key{Space: "expiry", Name: "d"}, kv.Key{Space: "expiry", Name: "s"}
	const life = 300 * time.Millisecond
	start := time.Now()
	brief := swap(t, s, kv.Write{Key: saved, Expiry: kv.Expiry{DeleteAfter: life}}, true)
	forever := swap(t, s, kv.Write{Key: saved, Always: true, Value: []byte(long)}, true)
	swap(t, s, kv.Write{Key: deleted, Value: []byte(long), Expiry: kv.Expiry{DeleteAfter: life}}, true)
	written := swap(t, s, kv.Write{
		Key: trimmed, Value: []byte(long), Expiry: kv.Expiry{TrimAfter: life, TrimTo: 4, DeleteAfter: time.Hour},
	}, true)

	must.Eventually(t, "the record is trimmed", func() bool {
		r := must.Have(s.Get(t.Context(), trimmed))(t)
		if r.Age > time.Since(start) {
			t.Fatalf("the record is %v old after %v", r.Age, time.Since(start))
		}
		if r.Age < life {
			wantRecord(t, r, written.Revision, long)
		}
		return r.Age >= life
	})
	wantRecord(t, swap(t, s, kv.Write{Key: trimmed}, false), written.Revision, "kept")
	must.Eventually(t, "the record is deleted", func() bool { return must.Have(s.Get(t.Context(), deleted))(t).Revision == 0 })
	wantRecord(t, swap(t, s, kv.Write{Key: saved, If: brief.Revision}, false), forever.Revision, long)
	if found := contents(t, s, "expiry"); len(found) != 2 {
		t.Errorf("a scan found %d records, want 2", len(found))
	}
	swap(t, s, kv.Write{Key: deleted}, true)
}

// fill writes count records to a space, every other one with an expiry, and
// returns what contents should.
func fill(t *testing.T, s kv.Store, space string, count int) map[string]string {
	t.Helper()
	results := make([]string, count)
	var writers errgroup.Group
	writers.SetLimit(200)
	for i := range count {
		writers.Go(func() error {
			w := kv.Write{Key: kv.Key{Space: space, Name: fmt.Sprint(i)}, Value: fmt.Appendf(nil, "%100d", i)}
			w.Expiry = kv.Expiry{TrimAfter: time.Duration(i%2) * time.Hour, TrimTo: 8}
			r, _, err := s.Swap(t.Context(), w)
			results[i] = fmt.Sprint(r.Revision, string(w.Value))
			return err
		})
	}
	must.Pass(t, writers.Wait())
	want := map[string]string{}
	for i, result := range results {
		want[fmt.Sprint(i)] = result
	}
	return want
}

// contents returns the revision and value of each record in a space.
func contents(t *testing.T, s kv.Store, space string) map[string]string {
	t.Helper()
	found := map[string]string{}
	must.Pass(t, s.Scan(t.Context(), space, func(name string, r kv.Record) error {
		if _, twice := found[name]; twice {
			return fmt.Errorf("the scan met %q twice", name)
		}
		found[name] = fmt.Sprint(r.Revision, string(r.Value))
		return nil
	}))
	return found
}

func wantContents(t *testing.T, s kv.Store, space string, want map[string]string) {
	t.Helper()
	if got := contents(t, s, space); !maps.Equal(got, want) {
		t.Fatalf("the %d records of %q differ from the %d that were written", len(got), space, len(want))
	}
}

func (s subject) testScan(t *testing.T) {
	want := fill(t, s, "scan", 1500)
	fill(t, s, "scam", 10)
	fill(t, s, "scan2", 10)
	wantContents(t, s, "scan", want)
	wantContents(t, s, "none", nil)
	var all []string
	list := func(into *[]string) func(string, kv.Record) error {
		return func(name string, _ kv.Record) error { *into = append(*into, name); return nil }
	}
	must.Pass(t, s.Scan(t.Context(), "scan", list(&all)))
	for _, at := range []int{0, 700, 1400, 1499} {
		var rest []string
		must.Pass(t, kv.ScanFrom(t.Context(), s, kv.ListAfter(kv.Key{Space: "scan", Name: all[at]}), list(&rest)))
		if !slices.Equal(rest, all[at+1:]) {
			t.Errorf("%d records follow number %d of %d", len(rest), at+1, len(all))
		}
	}
	enough := errors.New("enough")
	if err := s.Scan(t.Context(), "scan", func(string, kv.Record) error { return enough }); !errors.Is(err, enough) {
		t.Errorf("got %v, want the visitor's error", err)
	}
}
