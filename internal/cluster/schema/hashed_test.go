package schema_test

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/cluster/schema"
)

// Each of these has the number 0, as most schemas of v0.6.0 had.
var older, middle, newer = form(0, "A"), form(0, "A", "B"), form(0, "A", "B", "C")

func hashed(forms ...schema.Form) (bare []schema.Form) {
	for _, f := range forms {
		bare = append(bare, schema.Form{ID: f.ID, Label: f.Label})
	}
	return bare
}

// servedByV06 returns the catalog of managers whose version 1 has the library of v0.6.0, and declares the given forms.
// Some records have only the form older, and some have all those in stored.
func servedByV06(stored []schema.Form, declared ...schema.Form) *schema.Catalog {
	return &schema.Catalog{
		Releases: []schema.Release{{Version: 1, Phase: schema.Writing, Tables: twoWay(hashed(declared...)...)}},
		Held:     schema.Holdings{"t": {hashed(older)}},
		Stored:   map[string][]schema.Form{"t": stored},
	}
}

func merging(own schema.Form, merged ...schema.Form) []schema.Table {
	tables := twoWay(own)
	tables[0].Merged = hashed(merged...)
	return tables
}

func TestNoHashedBuildIsAdmitted(t *testing.T) {
	c := servedByV06(hashed(older), older)
	if err := c.Check(c.Releases[0].Tables, schema.Consent{Breaking: true, Rollback: true}); err == nil || !strings.Contains(err.Error(), "v0.6.0") {
		t.Errorf("got %v", err)
	}
	if sweeps := c.Sweeps(1); sweeps != nil {
		t.Errorf("the build is asked to sweep %v", sweeps)
	}
}

func TestAHashedBuildHoldsUpNoIndexAndNoSweep(t *testing.T) {
	c, indexed := servedByV06(hashed(older), older), twoWay(older)
	indexed[0].Indexes = []string{schema.IndexName("A", 0)}
	rollOut(t, c, 2, indexed)
	if use := c.Policy(2).Uses["t"]; use.Hashed || !slices.Contains(c.Sweeps(2), "t") {
		t.Errorf("the rebuilt program has %+v, and sweeps %v", use, c.Sweeps(2))
	}
}

func TestAConversionOfV06MustBeMergedEvenWithConsent(t *testing.T) {
	c := servedByV06(hashed(older, newer), newer, older)
	for _, tables := range [][]schema.Table{twoWay(older), twoWay(newer), twoWay(form(1, "A", "B", "C"), older), merging(middle, older)} {
		if err := c.Check(tables, schema.Consent{Breaking: true}); !errors.Is(err, schema.ErrUnreadable) || !strings.Contains(err.Error(), "state.Merge") {
			t.Errorf("%+v got %v", tables, err)
		}
	}
	check(t, c, merging(newer, older), nil)
	check(t, c, merging(older, newer), nil)
}

func TestTheFormOfARolledBackChangeIsMergedOrErasedWithConsent(t *testing.T) {
	// These managers are from before the change, or of v0.5.0.
	unaware, stale := servedByV06(nil, older), hashed(older, newer)
	stale[1].Stale = true
	before := unaware.Unsurveyed()
	unaware.Found(schema.Holdings{"t": {stale}}, new(unaware.Clone()))
	if after := unaware.Unsurveyed(); len(before) != 1 || len(after) != 0 {
		t.Errorf("the tables to survey were %v, and are %v", before, after)
	}
	for _, c := range []*schema.Catalog{servedByV06(hashed(older, newer), older), unaware} {
		check(t, c, merging(newer, older), nil)
		check(t, c, twoWay(older), schema.ErrBreaking)
		must.Pass(t, c.Admit(2, twoWay(older), schema.Consent{Breaking: true}))
		c.Cut(2)
		check(t, c, twoWay(older), nil)
	}
}

// The managers are from before the change, and the store from after its sweep.
func TestAFormThatASurveyDoesNotFindNeedsNoConsent(t *testing.T) {
	c := servedByV06(hashed(older), older)
	c.Found(schema.Holdings{"t": {hashed(newer)}}, new(c.Clone()))
	check(t, c, twoWay(newer), nil)
}

func TestAConversionThatKnowsBothFormsIsNoMerge(t *testing.T) {
	numbered := form(1, "A", "B")
	c := servedByV06(hashed(older, numbered), older)
	if err := c.Check(twoWay(numbered, older), schema.Consent{Breaking: true}); !errors.Is(err, schema.ErrUnreadable) {
		t.Errorf("got %v", err)
	}
}

func TestEveryMergeStaysUntilTheSweepHasEnded(t *testing.T) {
	c := servedByV06(hashed(older, middle, newer), newer, middle, older)
	rollOut(t, c, 2, merging(newer, middle, older))
	check(t, c, merging(newer, older), schema.ErrBreaking)
	check(t, c, merging(form(0, "A", "B", "C", "D"), middle, older), schema.ErrUnreadable)
	c.Swept(2, "t")
	check(t, c, twoWay(form(0, "A", "B", "C", "D")), nil)
}

// A rebuilt program served, and was rolled back to its build of v0.6.0. That then changed a field's type.
func TestATypeMayHaveChangedUnderV06AfterARollbackToIt(t *testing.T) {
	retyped := form(0, "A")
	retyped.ID, retyped.Fields[1].Type = 2, "int"
	c := servedByV06(hashed(older, retyped), retyped, older)
	c.Histories = map[string]schema.History{"t": {Fields: map[uint64][]schema.Field{0: older.Fields}, Numbers: map[schema.ID]uint64{older.ID: 0}}}
	check(t, c, twoWay(retyped), schema.ErrUnreadable)
	rollOut(t, c, 2, merging(retyped, older))
	check(t, c, twoWay(retyped), schema.ErrUnreadable)
	c.Swept(2, "t")
	check(t, c, twoWay(retyped), nil)
}

func TestRecordsWhoseFirstFormIsGivenUpAreSwept(t *testing.T) {
	var c schema.Catalog
	c.Found(schema.Holdings{"t": {hashed(newer, older)}}, new(schema.Catalog))
	must.Pass(t, c.Admit(1, twoWay(older), schema.Consent{Breaking: true}))
	if c.Cut(1); len(c.Sweeps(1)) == 0 {
		t.Error("the table is not swept")
	}
}

// The entries of a record that has yet to be merged depend on the merge's code, which may differ between builds.
func TestAnIndexBeginsAgainWhileRecordsNeedAMerge(t *testing.T) {
	c, indexed, index := servedByV06(hashed(older, newer), newer, older), merging(newer, older), schema.IndexName("B", 0)
	indexed[0].Indexes = []string{index}
	epochOf := func(version uint64) schema.Epoch {
		must.Pass(t, c.Admit(version, indexed, schema.Consent{Breaking: true})) // It agrees to fill the index again.
		c.Cut(version)
		c.Gone(version - 1)
		return c.Policy(version).Uses["t"].Indexes[index]
	}
	first, second := epochOf(2), epochOf(3)
	c.Swept(3, "t")
	if third := epochOf(4); first == second || second != third {
		t.Errorf("the epochs are %v, %v and %v", first, second, third)
	}
}

func TestAHashedTypeFromAnotherPackageNeedsConsent(t *testing.T) {
	from := func(opaque string) schema.Form {
		f := older
		f.Opaque = opaque
		return f
	}
	c := servedByV06([]schema.Form{from("a/decimal.Decimal")}, older)
	check(t, c, twoWay(from("a/decimal.Decimal")), nil)
	check(t, c, twoWay(from("b/decimal.Decimal")), schema.ErrBreaking)
}

// Managers of v0.8.0 had a build of that release write hashed records, while one of v0.6.0 could be rolled back to.
func TestAVersionThatWritesHashedRecordsGoesOnAndItsSuccessorDoesNot(t *testing.T) {
	var c schema.Catalog
	must.Pass(t, c.Admit(1, twoWay(older), schema.Consent{}))
	c.Releases[0].Uses["t"] = schema.Use{Hashed: true}
	if c.Cut(1); !c.Policy(1).Uses["t"].Hashed || len(c.Sweeps(1)) > 0 {
		t.Errorf("it has %+v, and sweeps %v", c.Policy(1), c.Sweeps(1))
	}
	must.Pass(t, c.Admit(2, twoWay(older), schema.Consent{Rollback: true}))
	c.Cut(2)
	if c.Gone(1); c.Policy(2).Uses["t"].Hashed || len(c.Sweeps(2)) == 0 {
		t.Errorf("its successor has %+v, and sweeps %v", c.Policy(2), c.Sweeps(2))
	}
}
