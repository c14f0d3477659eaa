package schema_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/cluster/schema"
)

// build declares the table "t" with the schemas of the given numbers, of which it writes some.
func build(writable int, numbers ...uint64) []schema.Table {
	t := schema.Table{Name: "t", Writable: writable}
	for _, number := range numbers {
		t.Forms = append(t.Forms, form(number, "A"))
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

func check(t *testing.T, c *schema.Catalog, tables []schema.Table, want error) {
	t.Helper()
	if err := c.Check(tables, schema.Consent{}); !errors.Is(err, want) || err != nil && !strings.Contains(err.Error(), `table "t"`) {
		t.Fatalf("got %v, want %v", err, want)
	}
}

func TestAPendingRollbackHoldsItsWindowOpen(t *testing.T) {
	var c schema.Catalog
	rollOut(t, &c, 1, build(1, 1))
	check(t, &c, build(1, 2), schema.ErrUnreadable)
	check(t, &c, build(1, 2, 1), schema.ErrBreaking)
	rollOut(t, &c, 2, build(2, 2, 1))
	must.Pass(t, c.Admit(3, build(1, 1), schema.Consent{Rollback: true}))
	c.CloseWindow(1)
	c.Cut(3)
	check(t, &c, build(1, 1), nil)
	if sweeps := slices.Concat(c.Sweeps(2), c.Sweeps(3)); sweeps != nil {
		t.Errorf("the records are swept: %v", sweeps)
	}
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
		rollOut(t, &changing, v, append(build(1, 1), schema.Table{Name: fmt.Sprint(v % 20), Writable: 1, Forms: build(1, 1)[0].Forms}))
	}
	if len(same.Releases) != 1 || len(changing.Releases) > 9 {
		t.Errorf("the catalogs hold %d and %d releases", len(same.Releases), len(changing.Releases))
	}
}

// A model follows what a store could really hold, as a catalog is driven at
// random. A record is the number of its schema.
type model struct {
	catalog      schema.Catalog
	tables       map[uint64]schema.Table
	breaking     map[uint64]bool
	blue, green  uint64 // the versions that write; blue may be 0
	pending, top uint64
	records      []uint64
}

// writes returns the number of the schema that a version writes.
func (m *model) writes(version uint64) uint64 {
	return m.tables[version].Forms[m.catalog.Policy(version).Uses["t"].Form].Number
}

func (m *model) step(r *rand.Rand) {
	switch r.IntN(7) {
	case 0, 1:
		numbers := []uint64{1, 2, 3, 4}
		r.Shuffle(len(numbers), reflect.Swapper(numbers))
		numbers = numbers[:1+r.IntN(3)]
		slices.Sort(numbers)
		slices.Reverse(numbers)
		tables, breaking := build(1+r.IntN(len(numbers)), numbers...), r.IntN(4) == 0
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
			m.records = slices.DeleteFunc(m.records, func(number uint64) bool { return number < m.writes(m.green) })
		}
	}
	for _, v := range []uint64{m.blue, m.green} {
		if v != 0 {
			m.records = append(m.records, m.writes(v))
		}
	}
}

func TestEveryLiveVersionCanReadEveryRecord(t *testing.T) {
	for seed := range uint64(1000) {
		r := rand.New(rand.NewPCG(seed, 0))
		m := model{tables: map[uint64]schema.Table{}, breaking: map[uint64]bool{}}
		for step := range 60 {
			m.step(r)
			readers := []uint64{m.green, m.pending}
			if !m.breaking[m.green] {
				readers = append(readers, m.blue)
			}
			for _, v := range readers {
				for _, record := range m.records {
					if v != 0 && !slices.ContainsFunc(m.tables[v].Forms, func(f schema.Form) bool { return f.Number == record }) {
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
