package schema_test

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/placewell/placewell/internal/cluster/schema"
)

// build declares the table "t" as a build of v0.6.0 does, with the given forms, of which it writes some.
func build(writable int, ids ...schema.ID) []schema.Table {
	t := schema.Table{Name: "t", Writable: writable}
	for _, id := range ids {
		t.Forms = append(t.Forms, schema.Form{ID: id, Label: fmt.Sprint("V", id)})
	}
	return []schema.Table{t}
}

func rollOut(t *testing.T, c *schema.Catalog, version uint64, tables []schema.Table) {
	t.Helper()
	if err := c.Admit(version, tables, schema.Consent{}); err != nil {
		t.Fatal(err)
	}
	c.Cut(version)
	c.Gone(version - 1)
}

func expect(t *testing.T, c *schema.Catalog, version uint64, forms int, sweep bool) {
	t.Helper()
	if got, sweeps := c.Policy(version).Write["t"], c.Sweeps(version); got != forms || (len(sweeps) > 0) != sweep {
		t.Fatalf("version %d writes %d forms and sweeps %v, want %d and %v", version, got, sweeps, forms, sweep)
	}
}

func check(t *testing.T, c *schema.Catalog, tables []schema.Table, want error) {
	t.Helper()
	if err := c.Check(tables, schema.Consent{}); !errors.Is(err, want) || err != nil && !strings.Contains(err.Error(), `table "t"`) {
		t.Fatalf("got %v, want %v", err, want)
	}
}

func TestLifeOfAConvertibleChange(t *testing.T) {
	var c schema.Catalog
	rollOut(t, &c, 1, build(1, 1))
	check(t, &c, build(1, 2), schema.ErrUnreadable)
	check(t, &c, build(1, 2, 1), schema.ErrBreaking)

	rollOut(t, &c, 2, build(2, 2, 1))
	expect(t, &c, 2, 2, false)
	check(t, &c, build(1, 1), nil)

	c.CloseWindow(1)
	expect(t, &c, 2, 1, true)
	check(t, &c, build(1, 1), schema.ErrUnreadable)
	check(t, &c, build(1, 2), schema.ErrUnreadable)

	c.Swept(2, "t")
	expect(t, &c, 2, 1, false)
	check(t, &c, build(1, 2), nil)
}

func TestAPendingRollbackHoldsItsWindowOpen(t *testing.T) {
	var c schema.Catalog
	rollOut(t, &c, 1, build(1, 1))
	rollOut(t, &c, 2, build(2, 2, 1))
	if err := c.Admit(3, build(1, 1), schema.Consent{}); err != nil {
		t.Fatal(err)
	}
	c.CloseWindow(1)
	expect(t, &c, 2, 2, false)
	c.Drop(3)
	expect(t, &c, 2, 1, true)
}

func TestAGreenThatWasNeverCutToLeavesNoTrace(t *testing.T) {
	var c schema.Catalog
	rollOut(t, &c, 1, build(1, 1))
	before := c.Clone()
	if err := c.Admit(2, build(1, 2, 1), schema.Consent{Breaking: true}); err != nil {
		t.Fatal(err)
	}
	if c.Drop(2); !reflect.DeepEqual(c, before) {
		t.Errorf("got %+v, want %+v", c, before)
	}
}

func TestRecordsOutliveTheirDeclaration(t *testing.T) {
	var c schema.Catalog
	rollOut(t, &c, 1, build(1, 1))
	rollOut(t, &c, 2, nil)
	c.CloseWindow(1)
	check(t, &c, build(1, 2), schema.ErrUnreadable)
}

func TestMalformedDeclarations(t *testing.T) {
	for _, tables := range [][]schema.Table{build(1), build(0, 1), append(build(1, 1), build(1, 1)...)} {
		if err := new(schema.Catalog).Check(tables, schema.Consent{Breaking: true}); err == nil {
			t.Errorf("%+v was accepted", tables)
		}
	}
}

func TestManyRolloutsKeepTheCatalogSmall(t *testing.T) {
	var same, changing schema.Catalog
	for v := uint64(1); v <= 200; v++ {
		rollOut(t, &same, v, build(1, 1))
		rollOut(t, &changing, v, append(build(1, 1), schema.Table{Name: fmt.Sprint(v % 20), Writable: 1, Forms: make([]schema.Form, 1)}))
	}
	if len(same.Releases) != 1 || len(changing.Releases) > 9 {
		t.Errorf("the catalogs hold %d and %d releases", len(same.Releases), len(changing.Releases))
	}
}

// A model follows what a store could really hold, as a catalog is driven at
// random. A writer may use any policy that it was ever given, or none.
type model struct {
	catalog      schema.Catalog
	tables       map[uint64]schema.Table
	breaking     map[uint64]bool
	blue, green  uint64 // the versions that write; blue may be 0
	pending, top uint64
	records      [][]schema.Form
	policies     map[uint64][]*schema.Policy
}

func has(forms []schema.Form, f schema.Form) bool {
	return slices.ContainsFunc(forms, func(other schema.Form) bool { return other.ID == f.ID })
}

func (m *model) step(r *rand.Rand) {
	switch r.IntN(7) {
	case 0, 1:
		ids := []schema.ID{1, 2, 3, 4}
		r.Shuffle(len(ids), reflect.Swapper(ids))
		ids = ids[:1+r.IntN(3)]
		tables, breaking := build(1+r.IntN(len(ids)), ids...), r.IntN(4) == 0
		if m.top++; m.catalog.Admit(m.top, tables, schema.Consent{Breaking: breaking}) == nil {
			m.pending, m.tables[m.top], m.breaking[m.top] = m.top, tables[0], breaking
		}
	case 2:
		m.catalog.Drop(m.pending)
		m.pending = 0
	case 3:
		if m.pending != 0 && m.blue == 0 {
			m.catalog.Cut(m.pending)
			m.blue, m.green, m.pending = m.green, m.pending, 0
		}
	case 4:
		m.catalog.Gone(m.blue)
		m.blue = 0
	case 5:
		m.catalog.CloseWindow(r.Uint64N(m.top + 1))
	case 6:
		if len(m.catalog.Sweeps(m.green)) > 0 {
			m.catalog.Swept(m.green, "t")
			own := m.tables[m.green].Forms[0]
			m.records = slices.DeleteFunc(m.records, func(forms []schema.Form) bool { return !has(forms, own) })
		}
	}
	for _, v := range []uint64{m.blue, m.green, m.pending} {
		m.policies[v] = append(m.policies[v], new(m.catalog.Policy(v)))
		if t, ok := m.tables[v]; ok && v != m.pending {
			written := cmp.Or(m.policies[v][r.IntN(len(m.policies[v]))].Write["t"], t.Writable)
			m.records = append(m.records, t.Forms[:written])
		}
	}
}

func TestEveryLiveVersionCanReadEveryRecord(t *testing.T) {
	for seed := range uint64(1000) {
		r := rand.New(rand.NewPCG(seed, 0))
		m := model{tables: map[uint64]schema.Table{}, breaking: map[uint64]bool{}, policies: map[uint64][]*schema.Policy{}}
		for step := range 60 {
			m.step(r)
			readers := []uint64{m.green, m.pending}
			if !m.breaking[m.green] {
				readers = append(readers, m.blue)
			}
			for _, v := range readers {
				known := func(f schema.Form) bool { return has(m.tables[v].Forms, f) }
				for _, record := range m.records {
					if v != 0 && !slices.ContainsFunc(record, known) {
						t.Fatalf("seed %d, step %d: version %d cannot read %v: %+v", seed, step, v, record, m.catalog)
					}
				}
			}
			if step%20 == 0 { // a new leader takes over
				data, _ := json.Marshal(m.catalog)
				m.catalog = schema.Catalog{}
				if err := json.Unmarshal(data, &m.catalog); err != nil {
					t.Fatal(err)
				}
			}
		}
	}
}

func TestATypeFromAnotherPackageNeedsConsent(t *testing.T) {
	from := func(opaque string) []schema.Table {
		tables := build(1, 1)
		tables[0].Forms[0].Opaque = opaque
		return tables
	}
	var c schema.Catalog
	rollOut(t, &c, 1, from("a/decimal.Decimal"))
	rollOut(t, &c, 2, from("")) // an earlier library
	check(t, &c, from("a/decimal.Decimal"), nil)
	check(t, &c, from("b/decimal.Decimal"), schema.ErrBreaking)
	if err := c.Admit(3, from("b/decimal.Decimal"), schema.Consent{Breaking: true}); err != nil {
		t.Fatal(err)
	}
	c.Cut(3)
	check(t, &c, from("b/decimal.Decimal"), nil)
}

func TestASurveyInTheWindowLeavesTheSweepToCome(t *testing.T) {
	var c schema.Catalog
	rollOut(t, &c, 1, build(1, 1))
	rollOut(t, &c, 2, build(2, 2, 1))
	c.Found(schema.Holdings{"t": {build(2, 2, 1)[0].Forms}}, new(c.Clone()))
	c.CloseWindow(1)
	expect(t, &c, 2, 1, true)
	check(t, &c, build(1, 2), schema.ErrUnreadable)
	c.Swept(2, "t")
	expect(t, &c, 2, 1, false)
	check(t, &c, build(1, 2), nil)
}
