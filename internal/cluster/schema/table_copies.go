package schema

import (
	"fmt"
	"maps"
	"slices"
)

// `restore table` copies a table's earlier records into another table, which no version need declare, and so none sweeps.
//
// Invariant: no field is erased from a table while a copy of it may go on holding the values.

// NoteOrigin records that a table is a copy of from. An empty name changes nothing.
func (c *Catalog) NoteOrigin(table, from string) {
	if h := c.Histories[table]; from != "" {
		h.CopyOf = from
		put(&c.Histories, table, h)
	}
}

// AboutToErase reports whether the admitted version erases a field of a table. Its check saw no copy that begins now.
func (c *Catalog) AboutToErase(table string) bool {
	return slices.ContainsFunc(c.Releases, func(r Release) bool {
		return r.Phase == Admitted && r.Uses[table].Erased() > latest(c.Histories[table].Erasures)
	})
}

// checkTableCopies refuses an erasure that would leave the values in a copy of their table.
func (c *Catalog) checkTableCopies(tables []Table, erase []FieldName) error {
	for _, name := range erase {
		t, _ := Release{Tables: tables}.table(name.Table)
		erasures := c.erasures(t, Consent{Erase: []FieldName{name}})
		for _, table := range slices.Sorted(maps.Keys(c.Held)) {
			own := FieldName{table, name.Path}
			if len(c.Held[table]) == 0 || slices.Contains(erase, own) {
				continue
			}
			isCopy := c.isCopyOf(table, name.Table)
			holdsField := slices.ContainsFunc(erasures, func(e Erasure) bool { return c.mayHold(table, e, isCopy) })
			// An earlier release did not record the origin of a copy, so any table that no version has declared may be one.
			_, declared := c.last(table)
			hasNoOrigin := !declared && c.Histories[table].CopyOf == ""
			if holdsField && (isCopy || hasNoOrigin) {
				return fmt.Errorf("the table %s may be a copy of %s, and would keep the values of %s; delete it with `placewell tables delete %[1]s`, "+
					"or declare it without that field and add --erase %[4]s", table, name.Table, describe(name.Path), own)
			}
		}
	}
	return nil
}

// A restore of the store can bring back a copy that was deleted for an erasure.

// returnedCopy says what a copy that no version has declared still holds of the fields that were erased from its origin, or returns "".
func (c *Catalog) returnedCopy(table string) string {
	h := c.Histories[table]
	if _, declared := c.last(table); declared || h.CopyOf == "" {
		return ""
	}
	for _, origin := range slices.Sorted(maps.Keys(c.Histories)) {
		for _, e := range c.Histories[origin].Erasures {
			if !slices.Contains(h.Erasures, e) && c.isCopyOf(table, origin) && c.mayHold(table, e, true) {
				return fmt.Sprintf("it is a copy of %s from before %s was erased, and may hold its values; delete it with `placewell tables delete %s`",
					origin, describe(e.Path), table)
			}
		}
	}
	return ""
}

// SweepingCopy returns the uses that take the fields which were erased from its origins out of a copy that has records, and that no
// version has declared. It does not look beyond an origin that one has, whose name may have been given to a new table.
func (c *Catalog) SweepingCopy(table string) (uses []Use) {
	if len(c.Held[table]) == 0 {
		return nil
	}
	h := c.Histories[table]
	for range c.Histories {
		if _, declared := c.last(table); declared || c.Declares(table) || c.Histories[table].CopyOf == "" {
			break
		}
		if table = c.Histories[table].CopyOf; len(c.Histories[table].Erasures) > 0 {
			uses = append(uses, c.ErasingCopy(table, h))
		}
	}
	return uses
}

// checkReturnedCopies refuses a build that would read erased values from such a copy.
func (c *Catalog) checkReturnedCopies(tables []Table) error {
	return eachTable(tables, func(t Table) error {
		if holds := c.returnedCopy(t.Name); holds != "" {
			return fmt.Errorf("%w: %s", ErrRemoved, holds)
		}
		return nil
	})
}

// isCopyOf also follows a copy of a copy. Names can be used again, so the origins may form a cycle.
func (c *Catalog) isCopyOf(table, source string) bool {
	for range c.Histories {
		if table = c.Histories[table].CopyOf; table == source {
			return true
		}
	}
	return false
}

// mayHold reports whether a table's records may have the field that e erases from another table.
// If it is known to be a copy, any field of an earlier schema counts, since a conversion may have made e's from it.
func (c *Catalog) mayHold(table string, e Erasure, isCopy bool) bool {
	h := c.Histories[table]
	for _, stored := range slices.Concat(c.Held[table]...) {
		number := max(stored.Number, h.Numbers[stored.ID])
		if _, has := byPath(h.Fields[number])[e.Path]; has || isCopy && number < e.Number {
			return true
		}
	}
	return false
}
