package schema

import (
	"slices"
	"strings"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
)

// ordersWith declares a table whose lines have a Rest and the given fields, and whose address marshals itself.
func ordersWith(edition uint64, more ...Field) []Table {
	fields := []Field{{Type: "struct", Carrier: 1}, {Path: "Lines", Type: "[]struct", Carrier: 2}}
	form := Form{ID: 1, Fields: append(fields, more...)}
	return []Table{{Name: "orders", Forms: []Form{form}, Writable: 1, Editions: map[string]uint64{"shop.Address": edition}}}
}

func cutTo(t *testing.T, c *Catalog, version uint64, tables []Table, consent Consent) {
	t.Helper()
	must.Pass(t, c.Admit(version, tables, consent))
	c.Cut(version)
}

func TestAVersionIsSupersededOnceALaterBuildMayWrite(t *testing.T) {
	var c Catalog
	expect := func(version uint64, want bool, when string) {
		t.Helper()
		if got := c.Policy(version).Uses["orders"].Superseded; got != want {
			t.Errorf("%s, Superseded is %v for version %d", when, got, version)
		}
	}
	cutTo(t, &c, 1, ordersWith(1), Consent{})
	must.Pass(t, c.Admit(2, ordersWith(2), Consent{}))
	expect(1, false, "while the next version starts")
	cutTo(t, &c, 4, ordersWith(1), Consent{})
	expect(1, true, "after a cut")
	expect(4, false, "after a cut")
	cutTo(t, &c, 5, ordersWith(1), Consent{Rollback: true})
	expect(5, true, "after a rollback")
}

func TestOnlyTheZeroOfAPlainFieldReadsLikeNoField(t *testing.T) {
	var c Catalog
	cutTo(t, &c, 1, ordersWith(1), Consent{})
	cutTo(t, &c, 2, ordersWith(1, Field{Path: "Lines.Note", Type: "string"}, Field{Path: "Lines.Limit", Type: "*int"},
		Field{Path: "Lines.Grade", Type: "shop.Grade", Package: "shop"}), Consent{})
	if got := c.Policy(1).Uses["orders"].Plain[0]; !slices.Equal(got, []string{"Lines.Note"}) {
		t.Errorf("got %q", got)
	}
}

func TestADeployIsWarnedOfEachChangeThatCanRefuseAWrite(t *testing.T) {
	note, views := Field{Path: "Lines.Note", Type: "string"}, Field{Path: "Views", Type: "int"}
	for name, test := range map[string]struct {
		serving, next []Table
		erase         []FieldName
		want          string
	}{
		"no change":              {serving: ordersWith(1, note), next: ordersWith(1, note)},
		"a field that stays put": {serving: ordersWith(1), next: ordersWith(1, views)},
		"other methods":          {serving: ordersWith(1), next: ordersWith(2), want: "shop.Address marshals itself"},
		"an added field":         {serving: ordersWith(1), next: ordersWith(1, note), want: "the serving version lacks the field Lines.Note"},
		"a removed field":        {serving: ordersWith(1, note), next: ordersWith(1), want: "--erase orders:Lines.Note"},
		"an erased field":        {serving: ordersWith(1, note), next: ordersWith(1), erase: []FieldName{{"orders", "Lines.Note"}}},
	} {
		var c Catalog
		if first := c.Warnings(test.serving, nil); first != nil {
			t.Errorf("%s: the first deploy is warned: %q", name, first)
		}
		cutTo(t, &c, 1, test.serving, Consent{})
		got := strings.Join(c.Warnings(test.next, test.erase), "\n")
		if (got == "") != (test.want == "") || !strings.Contains(got, test.want) {
			t.Errorf("%s: got %q, want %q", name, got, test.want)
		}
	}
}

// A deploy of settings alone is one of these.
func TestABuildThatIsDeployedAgainAfterItsRollbackIsStillSuperseded(t *testing.T) {
	type step struct {
		build, edition uint64
		rollback       bool
	}
	first, grown, methodsOnly := step{build: 1, edition: 1}, step{build: 2, edition: 2}, step{build: 3, edition: 1}
	back := func(s step) step { return step{s.build, s.edition, true} }
	for name, test := range map[string]struct {
		steps           []step
		behind, changed bool
	}{
		"the same binary":                 {[]step{grown, back(first), first, first}, true, true},
		"another with the same edition":   {[]step{grown, back(first), methodsOnly, first}, false, false},
		"after a further rollback":        {[]step{grown, back(first), first, back(first), first}, true, true},
		"the later build":                 {[]step{grown, back(first), first, grown}, false, false},
		"a new edition":                   {[]step{grown, back(first), {4, 3, false}}, false, false},
		"after the rollback was undone":   {[]step{grown, back(first), back(grown), {4, 2, false}}, false, false},
		"only methods may have differed":  {[]step{methodsOnly, back(first), first}, true, false},
		"another binary follows that":     {[]step{methodsOnly, back(first), first, methodsOnly}, false, false},
		"only settings were rolled back":  {[]step{first, back(first), first}, false, false},
		"the other edition was the older": {[]step{grown, {4, 2, false}, back(grown), {5, 2, false}}, false, false},
	} {
		var c Catalog
		var version uint64
		for _, s := range append([]step{first}, test.steps...) {
			version++
			orders := Table{Name: "orders", Forms: ordersWith(0)[0].Forms, Writable: 1, Build: s.build, Trusted: map[string]uint64{"shop.Address": s.edition}}
			cutTo(t, &c, version, []Table{orders}, Consent{Rollback: s.rollback})
			c.Gone(version - 1)
		}
		must.Pass(t, c.AdmitRestart(version+1, Consent{}))
		for _, v := range []uint64{version, version + 1} {
			use := c.Policy(v).Uses["orders"]
			if _, behind := use.Behind["shop.Address"]; behind != test.behind || (len(use.Changed) > 0) != test.changed || use.Superseded {
				t.Errorf("%s: version %d has %+v", name, v, use)
			}
		}
	}
}
