package schema_test

import (
	"fmt"
	"hash/crc32"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/cluster/schema"
)

// form returns a schema that is a struct of strings.
func form(number uint64, names ...string) schema.Form {
	f := schema.Form{Label: fmt.Sprint("N", number), Number: number, Fields: []schema.Field{{Type: "struct"}}}
	f.ID = schema.ID(crc32.ChecksumIEEE(fmt.Append(nil, number, names)))
	for _, name := range names {
		f.Fields = append(f.Fields, schema.Field{Path: name, Type: "string"})
	}
	return f
}

func twoWay(forms ...schema.Form) []schema.Table {
	return []schema.Table{{Name: "t", Forms: forms, Writable: len(forms)}}
}

func TestAVersionsSchemaIsFixedAndARollbackThatMayAdoptItKeepsIt(t *testing.T) {
	var c schema.Catalog
	converting := twoWay(form(1, "A"), form(0, "A"))
	writes := func(version uint64, want int, sweeps bool) {
		t.Helper()
		if got := c.Policy(version).Uses["t"].Form; got != want || (len(c.Sweeps(version)) > 0) != sweeps {
			t.Fatalf("version %d writes form %d and sweeps %v", version, got, c.Sweeps(version))
		}
	}
	rollOut(t, &c, 1, twoWay(form(0, "A")))
	rollOut(t, &c, 2, converting)
	if c.Summaries(2)[0].Due {
		t.Error("a sweep is due inside the window")
	}
	c.CloseWindow(1)
	writes(2, 1, false)
	if s := c.Summaries(2)[0]; !s.Due || !s.Mixed {
		t.Errorf("after the window, the summary is %+v", s)
	}

	must.Pass(t, c.Admit(3, converting, schema.Consent{}))
	c.Cut(3)
	writes(3, 0, false)
	must.Pass(t, c.Admit(4, converting, schema.Consent{Rollback: true}))
	c.Cut(4)
	c.Gone(3)
	writes(4, 1, false)

	rollOut(t, &c, 5, converting)
	writes(5, 0, true)
	check(t, &c, twoWay(form(1, "A")), schema.ErrUnreadable)
	c.Swept(5, "t")
	check(t, &c, twoWay(form(1, "A")), nil)
}

func TestTheBuildThatMendsARestoreNeedsNoConsent(t *testing.T) {
	var c schema.Catalog
	rollOut(t, &c, 1, twoWay(form(1, "A")))
	c.Found(schema.Holdings{"t": {{schema.Numbered(0)}}}, new(c.Clone()))
	if s := c.Summaries(1)[0]; !s.Unreadable {
		t.Errorf("the summary is %+v", s)
	}
	rollOut(t, &c, 2, twoWay(form(1, "A"), form(0, "A")))
	if len(c.Sweeps(2)) == 0 {
		t.Error("the restored records are not swept")
	}
}

// A store may be restored into a new cluster, whose erasures must still come after those that its records name.
func TestErasuresAreStampedByTheClockAndNeverGoBack(t *testing.T) {
	var c schema.Catalog
	rollOut(t, &c, 1, twoWay(form(0, "A", "B", "C")))
	rollOut(t, &c, 2, twoWay(form(0, "A")))
	c.CloseWindow(1)
	if got := c.Summaries(2)[0].Carried; !slices.Equal(got, []string{"B", "C"}) {
		t.Errorf("the records carry %v", got)
	}
	for i, name := range []string{"B", "C"} {
		version := uint64(3 + i)
		consent := schema.Consent{Erase: []schema.FieldName{{Table: "t", Path: name}}, At: time.Unix(int64(1000-i), 0)}
		must.Pass(t, c.Admit(version, twoWay(form(0, "A")), consent))
		c.Cut(version)
		if got := c.Policy(version).Uses["t"].Erased(); got != uint64(1000+i) {
			t.Errorf("the erasure of %s has the stamp %d", name, got)
		}
	}
}

func TestAFieldsTypeFromAnotherPackageNeedsConsent(t *testing.T) {
	from := func(path string) []schema.Table {
		f := form(0, "Total")
		f.Fields[1].Package = path
		return twoWay(f)
	}
	var c schema.Catalog
	rollOut(t, &c, 1, from("a/decimal"))
	check(t, &c, from("b/decimal"), schema.ErrBreaking)
	must.Pass(t, c.Admit(2, from("b/decimal"), schema.Consent{Breaking: true}))
	c.Cut(2)
	check(t, &c, from("b/decimal"), nil)
}

func TestAProgramWithTooManyFieldsIsRefused(t *testing.T) {
	err := new(schema.Catalog).Check(twoWay(form(0, strings.Repeat("A", 256<<10))), schema.Consent{})
	if err == nil || !strings.Contains(err.Error(), "the limit is") {
		t.Errorf("got %v", err)
	}
}
