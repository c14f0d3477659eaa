package schema

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
)

// A write takes the bytes of a map in any order for the same value. This file keeps a deploy from doing that to the bytes of a list.

func mayLoseAnOrder(a, b Edition) bool { return (a.Unordered || b.Unordered) && a.Layout != b.Layout }

// checkOrders refuses new fields for a type that one of the two builds writes in any order. The other could keep
// an order in the same bytes, and no write can tell those from a map's.
func (c *Catalog) checkOrders(t Table, consent Consent) error {
	if consent.Rollback {
		return nil
	}
	// The build that serves has another edition than the history after a restore, and none if it lacks the type.
	last, _ := c.last(t.Name)
	types := changedEditions(t.Editions, last.Editions, mayLoseAnOrder)
	if types == nil {
		types = changedEditions(t.Editions, c.Histories[t.Name].Editions, mayLoseAnOrder)
	}
	if len(types) == 0 {
		return c.checkUndescribed(t, last)
	}
	return fmt.Errorf("%w: the fields of %s have changed, and its marshalling methods may write a map in any order; if one build "+
		"keeps an order in those bytes, the other would lose it; give the type a format number and the method Understands in "+
		"a deploy of its own, or pass --allow-breaking if neither build keeps one", ErrBreaking, strings.Join(types, " and "))
}

// checkUndescribed refuses a type that t writes in any order, if records hold it and no edition says how they were written.
func (c *Catalog) checkUndescribed(t, last Table) error {
	types := slices.DeleteFunc(slices.Sorted(maps.Keys(t.Editions)), func(name string) bool {
		_, serves := last.Editions[name]
		_, hasServed := c.Histories[t.Name].Editions[name]
		return !t.Editions[name].Unordered || serves || hasServed || !c.holdsType(t, name)
	})
	if len(types) == 0 {
		return nil
	}
	return fmt.Errorf("%w: the marshalling methods of %s may write a map in any order, and the build that stored it did not describe "+
		"its fields, as none of v0.8.0 or older does; if that build kept an order in those bytes, this one would lose it; "+
		"pass --allow-breaking once if the type has not changed", ErrBreaking, strings.Join(types, " and "))
}

// holdsType reports whether the records that t reads may hold a type that marshals itself.
func (c *Catalog) holdsType(t Table, name string) bool {
	return slices.ContainsFunc(t.Forms, func(f Form) bool {
		stored := c.fields(t.Name, f.Number)
		if len(stored) == 0 { // The records are hashed, or only a survey has seen them.
			stored = f.Fields
		}
		return c.holds(t, f) && hasType(stored, name)
	})
}

// hasType reports whether one of fields has the named type, which may be an element or a key.
func hasType(fields []Field, name string) bool {
	named := regexp.MustCompile(`(^|\W)` + regexp.QuoteMeta(name) + `($|\W)`)
	return slices.ContainsFunc(fields, func(f Field) bool { return f.Package != "" && named.MatchString(f.Type) })
}

// editionsAfter returns a history's editions as they are after the cut of r, which declares the table as t.
// A new build that stores a type and does not describe it may have changed it.
func editionsAfter(editions map[string]Edition, r Release, t Table) map[string]Edition {
	editions = maps.Clone(editions)
	maps.DeleteFunc(editions, func(name string, _ Edition) bool {
		_, describes := t.Editions[name]
		return !r.Rollback && !describes && slices.ContainsFunc(t.Forms, func(f Form) bool { return hasType(f.Fields, name) })
	})
	for name, edition := range t.Editions {
		putEdition(&editions, name, edition)
	}
	return editions
}
