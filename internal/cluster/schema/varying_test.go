package schema

import (
	"encoding/json"
	"errors"
	"strings"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/store/kv"
)

func TestATypeWhoseBytesVaryNeedsADeclarationOnceAnotherBuildMayHaveStoredIt(t *testing.T) {
	address := Field{Path: "To", Type: "[]*shop.Address", Package: "shop"}
	varying := func(build uint64) []Table {
		tables := ordersWith(1, address)
		tables[0].Varying, tables[0].Build = []string{"shop.Address"}, build
		return tables
	}
	plain, declared := ordersWith(1), ordersWith(1, address)
	for name, test := range map[string]struct {
		served       [][]Table
		event        func(*Catalog)
		next         []Table
		consent      Consent
		refused, own bool
	}{
		"the first build":                {next: varying(1), own: true},
		"the type is new":                {served: [][]Table{plain}, next: varying(2), own: true},
		"the same binary":                {served: [][]Table{varying(1), varying(1)}, next: varying(1), own: true},
		"another binary":                 {served: [][]Table{varying(1)}, next: varying(2), refused: true},
		"two binaries with no hash":      {served: [][]Table{varying(0)}, next: varying(0), refused: true},
		"a build that gave no such list": {served: [][]Table{declared}, next: varying(2), refused: true},
		"the first binary again":         {served: [][]Table{varying(1), declared}, next: varying(1), refused: true},
		"a rollback":                     {served: [][]Table{varying(1), declared}, next: varying(1), consent: Consent{Rollback: true}},
		"the operator's word":            {served: [][]Table{varying(1)}, next: varying(2), consent: Consent{Breaking: true}},
		"a declaration":                  {served: [][]Table{varying(1)}, next: declared},
		"a restore":                      {served: [][]Table{varying(1)}, event: (*Catalog).WentBack, next: varying(1)},
		"a copy":                         {served: [][]Table{varying(1)}, event: func(c *Catalog) { c.Copied("orders", History{}) }, next: varying(1)},
	} {
		var c Catalog
		for i, tables := range test.served {
			cutTo(t, &c, uint64(i+1), tables, Consent{})
		}
		if test.event != nil {
			test.event(&c)
		}
		err := c.Admit(9, test.next, test.consent)
		if test.refused != (err != nil) || test.refused && (!errors.Is(err, ErrBreaking) || !strings.Contains(err.Error(), "shop.Address")) {
			t.Errorf("%s: got %v", name, err)
		}
		c.Cut(9)
		if own := c.Policy(9).Uses["orders"].Own; test.own != (own != nil) {
			t.Errorf("%s: the version's own types are %q", name, own)
		}
		if own := c.Policy(uint64(len(test.served))).Uses["orders"].Own; (own != nil) != (name == "the same binary") && !test.refused {
			t.Errorf("%s: the draining version's own types are %q", name, own)
		}
	}
}

func varyingIn(name string, build uint64) []Table {
	tables := ordersWith(1, Field{Path: "To", Type: "shop.Address", Package: "shop"})
	tables[0].Name, tables[0].Varying, tables[0].Build = name, []string{"shop.Address"}, build
	return tables
}

func TestAVersionKeepsItsOwnTypesWhileOnlyItsBinaryFollowsIt(t *testing.T) {
	var c Catalog
	expect := func(when string, own, restarts bool) {
		t.Helper()
		if use := c.Policy(1).Uses["orders"]; (use.Own != nil) != own || use.Restarts != restarts {
			t.Errorf("%s, the use is %+v", when, use)
		}
	}
	cutTo(t, &c, 1, varyingIn("orders", 1), Consent{})
	expect("alone", true, false)
	must.Pass(t, c.Admit(2, varyingIn("orders", 2), Consent{Breaking: true}))
	expect("before the cut to another binary", true, false)
	must.Pass(t, c.Admit(3, varyingIn("orders", 1), Consent{}))
	expect("before a restart", true, true)
	c.Cut(3)
	expect("after a restart", true, true)
	must.Pass(t, c.Admit(4, varyingIn("orders", 2), Consent{Breaking: true}))
	expect("once another binary may follow that", false, false)
}

func TestATasksArgumentWhoseBytesVaryNeedsNoDeclaration(t *testing.T) {
	var c Catalog
	cutTo(t, &c, 1, varyingIn(kv.QueuePrefix+"send", 1), Consent{})
	next := varyingIn(kv.QueuePrefix+"send", 2)
	must.Pass(t, c.Check(next, Consent{}))
	if warnings := c.Warnings(next, nil); warnings != nil {
		t.Errorf("got %q", warnings)
	}
}

func TestTheEditionsOfABuildOfV09AreRead(t *testing.T) {
	var described Table
	must.Pass(t, json.Unmarshal([]byte(`{"Name":"orders","Editions":{"shop.Address":7}}`), &described))
	if described.Editions["shop.Address"] != 7 {
		t.Errorf("got %+v", described)
	}
}
