package table_test

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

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

type dollars struct {
	Dollars int
	Note    string
	At      time.Time
}

type price struct {
	Cents          int
	Currency, Note string
	At             time.Time
}

// priceUp is the conversion that the earlier releases ran.
func priceUp(d dollars, previous *price) price {
	if previous == nil {
		return price{100 * d.Dollars, "USD", d.Note, d.At}
	}
	return price{100*d.Dollars + previous.Cents%100, previous.Currency, d.Note, d.At}
}

var (
	prices       = statetest.NewTable[price]("prices")
	mergedPrices = statetest.NewTable[price]("prices", state.Merge(priceUp))
	priced       = time.Date(2030, 1, 2, 3, 4, 5, 6, time.UTC)
	// wholePrices is what each release's own build read.
	wholePrices = map[string]price{"old": {100, "USD", "a", priced}, "new": {250, "EUR", "b", priced}, "both": {450, "JPY", "c", priced}}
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

// sessionOver returns the context of a process that has the given records and use.
func sessionOver(t *testing.T, records map[string][]byte, use schema.Use, declared table.Any) context.Context {
	session := table.NewSession(table.Config{Store: storeOf(records), Tables: []table.Any{declared}})
	t.Cleanup(session.Close)
	session.SetPolicy(&schema.Policy{Uses: map[string]schema.Use{"prices": use}})
	return context.WithValue(t.Context(), table.SessionKey{}, session)
}

func checkPrices(ctx context.Context, t *testing.T, declared *state.Table[price]) {
	t.Helper()
	for key, want := range wholePrices {
		if got, _, err := declared.Get(ctx, key); err != nil || got != want {
			t.Errorf("%s: got %v, %v", key, got, err)
		}
	}
}

// opensWhole deploys a build that merges the records, has it sweep, and deploys one that does not.
func opensWhole(t *testing.T, c *schema.Catalog, store kv.Store) {
	for _, consent := range []schema.Consent{{}, {Breaking: true}} {
		if err := c.Check(tablesOf(prices), consent); err == nil || !strings.Contains(err.Error(), "state.Merge") {
			t.Fatalf("a build with no merge got %v", err)
		}
	}
	session, ctx := rollOut(t, c, store, 3, mergedPrices)
	checkPrices(ctx, t, mergedPrices)
	if err := c.Check(tablesOf(prices), schema.Consent{Breaking: true}); !errors.Is(err, schema.ErrUnreadable) {
		t.Fatalf("before the sweep, a build with no merge got %v", err)
	}
	if !slices.Equal(c.Sweeps(3), []string{"prices"}) {
		t.Fatalf("the sweeps are %v", c.Sweeps(3))
	}
	must.Pass(t, session.Sweep(ctx, "prices"))
	c.Swept(3, "prices")
	if sets := must.Get(table.Survey(ctx, store, "prices")); len(sets) != 1 || sets[0][0].ID != schema.Numbered(0).ID {
		t.Errorf("after the sweep, the records have %v", sets)
	}
	_, ctx = rollOut(t, c, store, 4, prices)
	checkPrices(ctx, t, prices)
}

func TestRecordsInTwoFormsOpenWhole(t *testing.T) {
	eachRelease(t, func(t *testing.T, r release) {
		c, store := &r.Catalog, storeOf(r.Records)
		for _, name := range c.Unsurveyed() {
			c.Found(schema.Holdings{name: must.Get(table.Survey(t.Context(), store, name))}, new(c.Clone()))
		}
		opensWhole(t, c, store)
	})
}

// The managers know nothing but what they read, as after a restore of the store alone.
func TestRecordsInTwoFormsOpenWholeUnderManagersThatNeverSawTheChange(t *testing.T) {
	eachRelease(t, func(t *testing.T, r release) {
		surveyed := func(records map[string][]byte) (c *schema.Catalog) {
			c = new(schema.Catalog)
			c.Found(schema.Holdings{"prices": must.Get(table.Survey(t.Context(), storeOf(records), "prices"))}, new(schema.Catalog))
			return c
		}
		for key, record := range r.Records {
			if surveyed(map[string][]byte{key: record}).Check(tablesOf(prices), schema.Consent{}) == nil {
				t.Errorf("with no merge, the record %q was accepted", key)
			}
		}
		must.Pass(t, surveyed(r.Swept).Check(tablesOf(prices), schema.Consent{}))
		opensWhole(t, surveyed(r.Records), storeOf(r.Records))
	})
}

func TestSweptRecordsOfAnEarlierReleaseTakeANewFieldInTheSecondDeploy(t *testing.T) {
	type wider struct {
		price
		Tax int
	}
	taxed := statetest.NewTable[wider]("prices")
	eachRelease(t, func(t *testing.T, r release) {
		c, store := new(schema.Catalog), storeOf(r.Swept)
		c.Found(schema.Holdings{"prices": must.Get(table.Survey(t.Context(), store, "prices"))}, new(schema.Catalog))
		if err := c.Check(tablesOf(taxed), schema.Consent{}); err == nil || !strings.Contains(err.Error(), "type unchanged") {
			t.Fatalf("a new field got %v", err)
		}
		rollOut(t, c, store, 1, prices)
		_, ctx := rollOut(t, c, store, 2, taxed)
		for key, want := range wholePrices {
			if got, _, err := taxed.Get(ctx, key); err != nil || got != (wider{price: want}) {
				t.Errorf("%s: got %v, %v", key, got, err)
			}
		}
	})
}

func TestAWriteOverTwoFormsKeepsBoth(t *testing.T) {
	eachRelease(t, func(t *testing.T, r release) {
		ctx := sessionOver(t, r.Records, schema.Use{}, mergedPrices)
		must.Have(mergedPrices.Update(ctx, "both", func(p *price, _ bool) error { p.Cents++; return nil }))(t)
		if got, _, err := mergedPrices.Get(ctx, "both"); err != nil || got != (price{451, "JPY", "c", priced}) {
			t.Errorf("got %v, %v", got, err)
		}
	})
}

// A backup may hold records from before any number of later changes.
func TestAMergeComesBeforeErasuresAndLaterConversions(t *testing.T) {
	type label struct{ Text string }
	up := func(p price) label { return label{fmt.Sprint(p.Cents, p.Currency, p.Note)} }
	labels := statetest.NewTable[label]("prices", state.Number(1), state.From(up, nil, state.Merge(priceUp)))
	eachRelease(t, func(t *testing.T, r release) {
		ctx := sessionOver(t, r.Records, schema.Use{Erasures: []schema.Erasure{{Stamp: 1, Path: "Note"}}}, labels)
		if got, _, err := labels.Get(ctx, "both"); err != nil || got.Text != "450JPY" {
			t.Errorf("got %v, %v", got, err)
		}
	})
}

func TestARecordThatNeedsAMergeIsNotReadWithoutOne(t *testing.T) {
	converting := statetest.NewTable[price]("prices", state.Number(1), state.From(func(d dollars) price { return priceUp(d, nil) }, nil))
	eachRelease(t, func(t *testing.T, r release) {
		ctx := sessionOver(t, r.Records, schema.Use{Numbers: map[schema.ID]uint64{tablesOf(prices)[0].Forms[0].ID: 1}}, converting)
		if got, _, err := converting.Get(ctx, "both"); err == nil || !strings.Contains(err.Error(), "two forms") {
			t.Errorf("got %v, %v", got, err)
		}
		if got, _, err := converting.Get(ctx, "new"); err != nil || got.Cents != 250 {
			t.Errorf("a record whose last write was the new version's gave %v, %v", got, err)
		}
	})
}

// mergesOfV06 returns two records that v0.6.0 wrote with a price of 350 JPY, and whose Note its oldest version then changed. The
// conversion for "forgetful" ignored previous, and v0.6.0 still read that price. "three" also has a third form, with a tax of 7.
func mergesOfV06(t *testing.T) (records map[string][]byte) {
	must.Pass(t, json.Unmarshal(must.Get(os.ReadFile("testdata/v0.6.0-merges.json")), &records))
	return records
}

func TestAMergeMustKeepWhatV06PutBack(t *testing.T) {
	forgetful := statetest.NewTable[price]("prices", state.Merge(func(d dollars, _ *price) price { return priceUp(d, nil) }))
	got, _, err := forgetful.Get(sessionOver(t, mergesOfV06(t), schema.Use{}, forgetful), "forgetful")
	if err == nil || !strings.Contains(err.Error(), "would lose the field Cents") {
		t.Errorf("a merge that ignores previous gave %v, %v", got, err)
	}
	got, _, err = mergedPrices.Get(sessionOver(t, mergesOfV06(t), schema.Use{}, mergedPrices), "forgetful")
	if err != nil || got != (price{350, "JPY", "d", priced}) {
		t.Errorf("the mended merge gave %v, %v", got, err)
	}
}

func TestThreeFormsAreMergedInTurn(t *testing.T) {
	type taxed struct {
		Price price
		Tax   int
	}
	addTax := func(p price, previous *taxed) taxed { return taxed{p, cmp.Or(previous, new(taxed)).Tax} }
	declared := statetest.NewTable[taxed]("prices", state.Merge(addTax), state.Merge(priceUp))
	got, _, err := declared.Get(sessionOver(t, mergesOfV06(t), schema.Use{}, declared), "three")
	if err != nil || got != (taxed{price{350, "JPY", "d", priced}, 7}) {
		t.Errorf("got %v, %v", got, err)
	}
}

func TestMistakesInAMergeAreReported(t *testing.T) {
	for want, option := range map[string]state.Option{
		"newest first":          state.Merge(func(price, *dollars) dollars { return dollars{} }),
		"is nil":                state.Merge[dollars, price](nil),
		"the only options":      state.Merge(priceUp, state.KeepFor(time.Hour)),
		"the table has already": state.Merge(func(p price, _ *price) price { return p }),
	} {
		if _, err := table.Describe([]table.Any{statetest.NewTable[price]("prices", option)}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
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

func TestAnOperatorSeesTheNameOfATimesZone(t *testing.T) {
	store, at := memory.New(), priced.In(time.FixedZone("Mountain Standard Time", -7*3600))
	session := table.NewSession(table.Config{Store: store, Tables: []table.Any{prices}})
	must.Pass(t, prices.Put(context.WithValue(t.Context(), table.SessionKey{}, session), "k", price{At: at}))
	record := must.Get(store.Get(t.Context(), kv.Key{Space: "prices", Name: "k"})).Value
	shown := must.Get(table.Inspect(record, nil))[0].Value.(map[string]any)["At"]
	if shown != "2030-01-01T20:04:05.000000006-07:00[Mountain Standard Time]" {
		t.Errorf("an operator sees %v", shown)
	}
}
