package table_test

import (
	"context"
	"encoding/json"
	"errors"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/placewell/placewell/internal/agent/table"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/cluster/schema"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/memory"
	"github.com/placewell/placewell/state"
	"github.com/placewell/placewell/state/statetest"
)

// A release is a file in testdata, which that release's own code wrote inside the rollback window of a
// change from whole dollars to price. Version 1 wrote the record "old" and version 2 the record "new".
// Version 1 then added a dollar to version 2's record "both". Swept is what a build of v0.6.0 made of them.
type release struct {
	Catalog        schema.Catalog
	Records, Swept map[string][]byte
}

type price struct {
	Cents          int
	Currency, Note string
	At             time.Time
}

var (
	prices = statetest.NewTable[price]("prices")
	priced = time.Date(2030, 1, 2, 3, 4, 5, 6, time.UTC)
)

func eachRelease(t *testing.T, test func(*testing.T, release)) {
	t.Parallel()
	for _, name := range []string{"v0.4.0", "v0.5.0", "v0.6.0"} {
		var r release
		must.Pass(t, json.Unmarshal(must.Get(os.ReadFile("testdata/"+name+".json")), &r))
		t.Run(name, func(t *testing.T) { test(t, r) })
	}
}

func storeOf(records map[string][]byte) kv.Store {
	store := memory.New()
	for key, record := range records {
		_, _, _ = store.Swap(context.Background(), kv.Write{Key: kv.Key{Space: "prices", Name: key}, Always: true, Value: record})
	}
	return store
}

func tablesOf(declared table.Any) []schema.Table {
	return must.Get(table.Describe([]table.Any{declared}))
}

// rollOut returns the session of a version that has become the only one.
func rollOut(t *testing.T, c *schema.Catalog, store kv.Store, version uint64, declared table.Any) (*table.Session, context.Context) {
	t.Helper()
	must.Pass(t, c.Admit(version, tablesOf(declared), schema.Consent{}))
	c.Cut(version)
	c.Gone(version - 1)
	session := table.NewSession(table.Config{Store: store, Version: version, Tables: []table.Any{declared}})
	t.Cleanup(session.Close)
	session.SetPolicy(new(c.Policy(version)))
	return session, context.WithValue(t.Context(), table.SessionKey{}, session)
}

func TestRecordsInTwoFormsOpenWholeOnceTheirOwnBuildHasSweptThem(t *testing.T) {
	type wider struct {
		price
		Tax int
	}
	taxed := statetest.NewTable[wider]("prices")
	eachRelease(t, func(t *testing.T, r release) {
		c := &r.Catalog
		if err := c.Check(tablesOf(prices), schema.Consent{Breaking: true}); err == nil || !strings.Contains(err.Error(), "has swept the table") {
			t.Fatalf("inside the window, the deploy got %v", err)
		}
		c.CloseWindow(1)
		c.Swept(2, "prices")
		if err := c.Check(tablesOf(taxed), schema.Consent{}); err == nil || !strings.Contains(err.Error(), "its type unchanged") {
			t.Fatalf("a new field got %v", err)
		}
		store := storeOf(r.Swept)
		_, ctx := rollOut(t, c, store, 3, prices)

		// Until its window closes, the earlier build can read what this one writes.
		_, err := prices.Update(ctx, "both", func(p *price, _ bool) error { p.Cents++; return nil })
		must.Pass(t, err)
		if got := must.Get(store.Get(ctx, kv.Key{Space: "prices", Name: "both"})).Value; string(got[:10]) != string(r.Swept["both"][:10]) {
			t.Errorf("the record begins with %x, and began with %x", got[:10], r.Swept["both"][:10])
		}
		if err := c.Check(tablesOf(taxed), schema.Consent{}); !errors.Is(err, schema.ErrBreaking) {
			t.Errorf("inside the earlier build's window, a new field got %v", err)
		}

		c.CloseWindow(2)
		session, ctx := rollOut(t, c, store, 4, taxed)
		for range 2 {
			for key, want := range map[string]price{"old": {100, "USD", "a", priced}, "new": {250, "EUR", "b", priced}, "both": {451, "JPY", "c", priced}} {
				if got, _, err := taxed.Get(ctx, key); err != nil || got != (wider{price: want}) {
					t.Errorf("%s: got %v, %v", key, got, err)
				}
			}
			must.Pass(t, session.Sweep(ctx, "prices"))
		}
		if sets := must.Get(table.Survey(ctx, store, "prices")); len(sets) != 1 || sets[0][0].ID != schema.Numbered(0).ID {
			t.Errorf("after the sweep, the records have %v", sets)
		}
	})
}

// The managers know nothing but what they read, as after a restore of the store alone.
func TestRecordsInTwoFormsAreRefusedByManagersThatNeverSawTheChange(t *testing.T) {
	eachRelease(t, func(t *testing.T, r release) {
		check := func(records map[string][]byte) error {
			var c schema.Catalog
			c.Found(schema.Holdings{"prices": must.Get(table.Survey(t.Context(), storeOf(records), "prices"))}, new(schema.Catalog))
			return c.Check(tablesOf(prices), schema.Consent{})
		}
		for key, record := range r.Records {
			if check(map[string][]byte{key: record}) == nil {
				t.Errorf("the record %q was accepted", key)
			}
		}
		must.Pass(t, check(r.Swept))
	})
}

func TestARecordThatNeedsAMergeIsNotReadWithoutOne(t *testing.T) {
	type dollars struct {
		Dollars int
		Note    string
		At      time.Time
	}
	up := func(d dollars) price { return price{100 * d.Dollars, "USD", d.Note, d.At} }
	converting := statetest.NewTable[price]("prices", state.Number(1), state.From(up, nil))
	eachRelease(t, func(t *testing.T, r release) {
		session := table.NewSession(table.Config{Store: storeOf(r.Records), Tables: []table.Any{converting}})
		numbers := map[schema.ID]uint64{tablesOf(prices)[0].Forms[0].ID: 1}
		session.SetPolicy(&schema.Policy{Uses: map[string]schema.Use{"prices": {Numbers: numbers}}})
		ctx := context.WithValue(t.Context(), table.SessionKey{}, session)
		if got, _, err := converting.Get(ctx, "both"); err == nil || !strings.Contains(err.Error(), "two forms") {
			t.Errorf("got %v, %v", got, err)
		}
		if got, _, err := converting.Get(ctx, "new"); err != nil || got.Cents != 250 {
			t.Errorf("a record whose last write was the new version's gave %v, %v", got, err)
		}
	})
}

func TestACompressedRecordOfTwoFormsOpens(t *testing.T) {
	ctx := context.WithValue(t.Context(), table.SessionKey{}, table.NewSession(table.Config{
		Store: storeOf(map[string][]byte{"large": packedRecord()}), Tables: []table.Any{prices},
	}))
	if got, _, err := prices.Get(ctx, "large"); err != nil || got != (price{Cents: 100, Currency: "EUR", Note: strings.Repeat("x", 600<<10)}) {
		t.Errorf("got %.40v, %v", got, err)
	}
	for _, size := range []int{1, 20} {
		if _, err := table.Inspect(packedRecord()[:size], nil); err == nil {
			t.Errorf("its first %d bytes were accepted", size)
		}
	}
}

// packedRecord restores the zeros that the file leaves out.
func packedRecord() []byte {
	return append(must.Get(os.ReadFile("testdata/v0.6.0-packed")), make([]byte, 512<<10)...)
}

// A build of v0.6.0 gives the value to the library, after a header of 11 bytes.
func TestAnEarlierBuildReadsATimeWhoseZoneHasAName(t *testing.T) {
	store, at := memory.New(), priced.In(time.FixedZone("Mountain Standard Time", -7*3600))
	session := table.NewSession(table.Config{Store: store, Tables: []table.Any{prices}})
	session.SetPolicy(&schema.Policy{Uses: map[string]schema.Use{"prices": {Hashed: true}}})
	must.Pass(t, prices.Put(context.WithValue(t.Context(), table.SessionKey{}, session), "k", price{At: at}))
	record := must.Get(store.Get(t.Context(), kv.Key{Space: "prices", Name: "k"})).Value
	var got struct{ At *time.Time }
	if err := cbor.Unmarshal(record[11:], &got); err != nil || got.At.Format(time.RFC3339Nano) != at.Format(time.RFC3339Nano) {
		t.Errorf("got %v, %v", got.At, err)
	}
	shown := must.Get(table.Inspect(record, nil))[0].Value.(map[string]any)["At"]
	if shown != "2030-01-01T20:04:05.000000006-07:00[Mountain Standard Time]" {
		t.Errorf("an operator sees %v", shown)
	}
}
