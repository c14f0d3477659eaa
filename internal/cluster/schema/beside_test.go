package schema

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/testing/knownbug"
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

// A deploy of settings alone is one of these. Its Update then drops what the later build added to a trusted value.
func TestABuildThatIsDeployedAgainAfterItsRollbackIsStillSuperseded(t *testing.T) {
	var c Catalog
	cutTo(t, &c, 1, ordersWith(1), Consent{})
	cutTo(t, &c, 2, ordersWith(2), Consent{})
	cutTo(t, &c, 3, ordersWith(1), Consent{Rollback: true})
	cutTo(t, &c, 4, ordersWith(1), Consent{})
	var wrong error
	if !c.Policy(4).Uses["orders"].Superseded {
		wrong = errors.New("it counts as the newest build")
	}
	knownbug.Expect(t, "settings-deploy-after-rollback-drops-trusted", wrong)
}
