package schema

import (
	"errors"
	"strings"
	"testing"
)

func TestABuildOfThePreviousReleaseMeetsNoChangedTypeUnasked(t *testing.T) {
	address := Field{Path: "To", Type: "shop.Address", Package: "shop"}
	previous := func(fields ...Field) []Table {
		tables := ordersWith(0, fields...)
		tables[0].Editions, tables[0].ErasesCarried = nil, true
		return tables
	}
	with := func(e Edition) []Table {
		tables := ordersWith(0, address)
		tables[0].Editions["shop.Address"] = e
		return tables
	}
	type deploy struct {
		tables  []Table
		consent Consent
		// early says that the version before has not exited when this one is checked.
		early bool
	}
	old, back := deploy{tables: previous(address)}, deploy{tables: previous(address), consent: Consent{Rollback: true}}
	rebuilt, grown := deploy{tables: with(Edition{Layout: 1})}, deploy{tables: with(Edition{Layout: 2})}
	vouched := deploy{tables: rebuilt.tables, consent: Consent{Breaking: true}}
	forced := deploy{tables: old.tables, consent: Consent{Rollback: true, Breaking: true}}
	revived := deploy{tables: rebuilt.tables, consent: Consent{Revive: []FieldName{{"orders", "To"}}}}
	for name, test := range map[string]struct {
		served  []deploy
		next    deploy
		refused bool
	}{
		"the first rebuild":                      {[]deploy{old}, rebuilt, true},
		"after a build that lacks the type":      {[]deploy{old, {tables: previous()}}, revived, true},
		"a change while it drains":               {[]deploy{old, vouched}, deploy{tables: grown.tables, early: true}, true},
		"a change after a rollback":              {[]deploy{old, vouched, back}, grown, true},
		"the change again after a forced return": {[]deploy{old, vouched, grown, forced}, grown, true},
		"the change again with no return":        {[]deploy{old, vouched, grown}, deploy{tables: grown.tables, early: true}, false},
		"a rollback past a change":               {[]deploy{old, vouched, grown}, back, true},
		"past a change and its repeat":           {[]deploy{old, vouched, grown, grown}, back, true},
		"a deploy past a change":                 {[]deploy{old, vouched, grown}, old, true},
		"the operator's word":                    {[]deploy{old}, vouched, false},
		"no change while it drains":              {[]deploy{old, vouched}, deploy{tables: rebuilt.tables, early: true}, false},
		"no change after a rollback":             {[]deploy{old, vouched, back}, rebuilt, false},
		"a change once it has exited":            {[]deploy{old, vouched}, grown, false},
		"a rollback past no change":              {[]deploy{old, vouched, rebuilt}, back, false},
		"it serves already":                      {[]deploy{old, vouched, grown, forced}, back, false},
		"another build of that release":          {[]deploy{old}, old, false},
		"the type is new":                        {[]deploy{{tables: previous()}}, rebuilt, false},
		"the type is trusted":                    {[]deploy{old}, deploy{tables: with(Edition{Trusted: true})}, false},
		"the type is well known":                 {[]deploy{old}, deploy{tables: with(Edition{Settled: true})}, false},
	} {
		var c Catalog
		for i, each := range test.served {
			if i > 0 {
				c.Gone(uint64(i - 1))
			}
			cutTo(t, &c, uint64(i+1), each.tables, each.consent)
		}
		if !test.next.early {
			c.Gone(uint64(len(test.served) - 1))
		}
		c.Histories["orders"] = History{}.joined(c.Histories["orders"]) // as a restore does
		err := c.Check(test.next.tables, test.next.consent)
		if test.refused != (err != nil) || test.refused && (!errors.Is(err, ErrBreaking) || !strings.Contains(err.Error(), "shop.Address")) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}
