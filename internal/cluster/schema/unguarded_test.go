package schema

import (
	"errors"
	"strings"
	"testing"
)

func TestABuildOfV08SharesNoMarshalledTypeUnasked(t *testing.T) {
	address := Field{Path: "To", Type: "shop.Address", Package: "shop"}
	unchecked := func(isUnguarded bool, fields ...Field) []Table {
		tables := ordersWith(0, fields...)
		tables[0].Editions, tables[0].ErasesCarried = nil, isUnguarded
		return tables
	}
	type deploy struct {
		tables  []Table
		consent Consent
		// early says that the version before has not exited when this one is checked.
		early bool
	}
	old, back := deploy{tables: unchecked(true, address)}, deploy{tables: unchecked(true, address), consent: Consent{Rollback: true}}
	rebuilt, grown := deploy{tables: ordersWith(1, address)}, deploy{tables: ordersWith(2, address)}
	vouched := deploy{tables: rebuilt.tables, consent: Consent{Breaking: true}}
	forced := deploy{tables: old.tables, consent: Consent{Rollback: true, Breaking: true}}
	lacking := deploy{tables: unchecked(true), consent: Consent{Rollback: true}}
	revived := deploy{tables: rebuilt.tables, consent: Consent{Revive: []FieldName{{"orders", "To"}}}}
	for name, test := range map[string]struct {
		served  []deploy
		next    deploy
		refused bool
	}{
		"the first rebuild":                               {[]deploy{old}, rebuilt, true},
		"a change while it drains":                        {[]deploy{old, vouched}, deploy{tables: grown.tables, early: true}, true},
		"a change after a forced return":                  {[]deploy{old, vouched, grown, forced}, grown, true},
		"a rollback past a change":                        {[]deploy{old, vouched, grown}, back, true},
		"a rollback past no visible change":               {[]deploy{old, vouched}, back, true},
		"a deploy past a change":                          {[]deploy{old, vouched, grown}, old, true},
		"a revival while it drains":                       {[]deploy{old, lacking}, deploy{revived.tables, revived.consent, true}, true},
		"a rollback past a revival":                       {[]deploy{old, lacking, revived}, back, true},
		"the same, by way of a build that lacks the type": {[]deploy{old, lacking, revived, lacking}, back, true},
		"a revival once it has exited":                    {[]deploy{old, lacking}, revived, false},
		"the operator's word":                             {[]deploy{old}, vouched, false},
		"a change once it has exited":                     {[]deploy{old, vouched}, grown, false},
		"it serves already":                               {[]deploy{old, vouched, grown, forced}, back, false},
		"another build of that release":                   {[]deploy{old}, old, false},
		"the type is new":                                 {[]deploy{{tables: unchecked(true)}}, rebuilt, false},
		"the type is trusted or well known":               {[]deploy{old}, deploy{tables: unchecked(false, address)}, false},
		"two later builds":                                {[]deploy{rebuilt}, grown, false},
	} {
		var c Catalog
		for i, each := range test.served {
			cutTo(t, &c, uint64(i+1), each.tables, each.consent)
			if i < len(test.served)-1 || !test.next.early {
				c.Gone(uint64(i))
			}
		}
		c.Recall(c.Clone().Histories) // as a restore does
		err := c.Check(test.next.tables, test.next.consent)
		if test.refused != (err != nil) || test.refused && (!errors.Is(err, ErrBreaking) || !strings.Contains(err.Error(), "shop.Address")) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}
