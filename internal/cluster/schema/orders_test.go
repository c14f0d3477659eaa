package schema

import (
	"errors"
	"strings"
	"testing"
)

func TestADeployIsComparedWithABuildOfThePreviousRelease(t *testing.T) {
	field := func(path, typ string) Field { return Field{Path: path, Type: typ, Package: "shop"} }
	address, book := field("To", "[]*shop.Address"), field("Book", "shop.AddressBook")
	previous := func(fields ...Field) []Table {
		tables := ordersWith(0, fields...)
		tables[0].Editions = nil
		return tables
	}
	rebuilt := func(unordered bool, fields ...Field) []Table {
		tables := ordersWith(0, fields...)
		tables[0].Editions["shop.Address"] = Edition{Layout: 1, Unordered: unordered}
		return tables
	}
	type deploy struct {
		tables  []Table
		consent Consent
	}
	list, set := deploy{tables: previous(address)}, deploy{tables: rebuilt(true, address)}
	allowed := deploy{set.tables, Consent{Breaking: true}}
	revived := deploy{set.tables, Consent{Revive: []FieldName{{"orders", "To"}}}}
	for name, test := range map[string]struct {
		served  []deploy
		next    deploy
		refused bool
	}{
		"a set may take the place of a list": {[]deploy{list}, set, true},
		"the field is revived":               {[]deploy{list, {tables: previous()}}, revived, true},
		"the old library is deployed again":  {[]deploy{list, allowed, list, {tables: previous()}}, revived, true},
		"the operator's word":                {[]deploy{list}, allowed, false},
		"the word is needed once":            {[]deploy{list, allowed}, set, false},
		"and not again after a rollback":     {[]deploy{list, allowed, {list.tables, Consent{Rollback: true}}}, set, false},
		"the type keeps its order":           {[]deploy{list}, deploy{tables: rebuilt(false, address)}, false},
		"no record holds the type":           {[]deploy{{tables: previous(book)}}, deploy{tables: rebuilt(true, book, address)}, false},
		"the table is new":                   {nil, set, false},
	} {
		var c Catalog
		for i, each := range test.served {
			if i > 0 {
				c.Gone(uint64(i - 1))
			}
			cutTo(t, &c, uint64(i+1), each.tables, each.consent)
		}
		err := c.Check(test.next.tables, test.next.consent)
		if test.refused != (err != nil) || test.refused && (!errors.Is(err, ErrBreaking) || !strings.Contains(err.Error(), "shop.Address")) {
			t.Errorf("%s: got %v", name, err)
		}
	}

	// A restore brings records, of which a survey tells only the form.
	for _, form := range []Form{Numbered(0), {ID: set.tables[0].Forms[0].ID}} {
		var c Catalog
		c.Found(Holdings{"orders": {{form}}}, new(Catalog))
		if err := c.Check(set.tables, Consent{}); !errors.Is(err, ErrBreaking) {
			t.Errorf("over restored records of the form %x: got %v", form.ID, err)
		}
	}
}

func TestADeployThatCouldGiveAMapsBytesAnOrderNeedsConsent(t *testing.T) {
	with := func(e Edition) []Table {
		tables := ordersWith(0)
		tables[0].Editions["shop.Address"] = e
		return tables
	}
	set, list := Edition{Layout: 1, Unordered: true}, Edition{Layout: 2}
	for name, test := range map[string]struct {
		serving, next Edition
		consent       Consent
		refused       bool
	}{
		"a set becomes a list":       {serving: set, next: list, refused: true},
		"a list that is trusted":     {serving: set, next: Edition{Layout: 2, Trusted: true}, refused: true},
		"a revert":                   {serving: list, next: set, refused: true},
		"the operator's word":        {serving: set, next: list, consent: Consent{Breaking: true}},
		"a rollback":                 {serving: list, next: set, consent: Consent{Rollback: true}},
		"the same fields":            {serving: set, next: Edition{Layout: 1, ZeroBytes: 1, Unordered: true}},
		"Understands is added":       {serving: set, next: Edition{Layout: 1}},
		"neither is written at will": {serving: Edition{Layout: 1}, next: list},
	} {
		var c Catalog
		cutTo(t, &c, 1, with(test.serving), Consent{})
		without := ordersWith(0)
		without[0].Editions = nil
		for _, when := range []string{"at once", "after a build that lacks the type"} {
			err := c.Check(with(test.next), test.consent)
			if test.refused != (err != nil) || test.refused && (!errors.Is(err, ErrBreaking) || !strings.Contains(err.Error(), "shop.Address")) {
				t.Errorf("%s, %s: got %v", name, when, err)
			}
			cutTo(t, &c, 2, without, Consent{})
			c.Histories["orders"] = History{}.joined(c.Histories["orders"]) // as a restore does
		}
	}
}
