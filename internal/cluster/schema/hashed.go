package schema

import (
	"fmt"
	"slices"
)

// Releases up to v0.6.0 named a schema by a hash of its type. While a table's type changed, they kept a form of each
// schema in one record, and a conversion merged them. No such build runs any more, but its records and catalogs open.
//
// Invariant: a form leaves a record only if the build merges it, or the operator has consented.

// mergeAdvice ends each refusal that state.Merge would mend.
const mergeAdvice = "keep the types and numbers that it had then, and give its conversion up to state.Merge in place of state.From"

// merges returns the hashed forms that t merges into one, newest first. The first is its oldest numbered schema.
func (t Table) merges() Table {
	if len(t.Merged) == 0 {
		return Table{}
	}
	return Table{Forms: slices.Concat(t.Forms[len(t.Forms)-1:], t.Merged)}
}

// holdsMerged reports whether records may have a schema that t reads only by a merge.
func (c *Catalog) holdsMerged(t Table) bool {
	merged := Table{Forms: t.Merged}
	return slices.ContainsFunc(slices.Concat(c.Held[t.Name]...), func(f Form) bool { return merged.knows(f.ID) })
}

// Unsurveyed names the tables whose hashed records must be read before Stored can be trusted. Held shows no stale
// form, managers before v0.6.0 kept no Stored, and restored ones may be from before a change.
func (c *Catalog) Unsurveyed() (tables []string) {
	isHashed := func(f Form) bool { return !f.isNumbered() }
	for table, sets := range c.Held {
		if !c.Surveyed[table] && slices.ContainsFunc(slices.Concat(sets...), isHashed) {
			tables = append(tables, table)
		}
	}
	return tables
}

// ForgetSurveys records that the managers or the store have been restored.
func (c *Catalog) ForgetSurveys() { c.Surveyed = nil }

// noteSurvey follows the reading of a table's records.
func (c *Catalog) noteSurvey(table string) {
	if slices.Contains(c.Unsurveyed(), table) {
		put(&c.Surveyed, table, true)
	}
}

// mergesItsHistory reports whether the table's history describes only a schema that t merges. That is so if a rebuilt
// program was rolled back to its build of v0.6.0, which then changed the type and kept the number.
func (c *Catalog) mergesItsHistory(t Table) bool {
	last, served := c.last(t.Name)
	numbered := func(f Form) bool { _, has := c.Histories[t.Name].Numbers[f.ID]; return has }
	onlyHashed := served && last.Hashed() && !slices.ContainsFunc(slices.Concat(c.Held[t.Name]...), Form.isNumbered)
	return onlyHashed && slices.ContainsFunc(t.Merged, numbered)
}

// checkMerges refuses a build that would have to merge forms, and does not.
func (c *Catalog) checkMerges(t Table) error {
	stored := c.Stored[t.Name]
	if len(stored) <= 1 {
		return nil
	}
	if last, served := c.last(t.Name); served && last.Hashed() && includes(stored, last.Forms[:1]) && c.place(t, last.Forms[0]) < 0 {
		return fmt.Errorf("%w: a build of v0.6.0 or older served it as %s, and it would read another form of each record; %s",
			ErrUnreadable, labels(last.Forms[:1]), mergeAdvice)
	}
	read := slices.DeleteFunc(slices.Clone(stored), func(f Form) bool { return c.place(t, f) < 0 })
	if len(read) > 1 && !includes(t.merges().Forms, read) {
		return fmt.Errorf("%w: v0.6.0 or older may have stored %s in one record; %s", ErrUnreadable, labels(read), mergeAdvice)
	}
	return nil
}

// checkDroppedForms refuses a build whose writes would take a form out of a record without merging it.
func (c *Catalog) checkDroppedForms(t Table) error {
	forms := c.Stored[t.Name]
	if len(forms) <= 1 || includes(t.merges().Forms, forms) {
		return nil
	}
	return fmt.Errorf("%w: v0.6.0 or older may have stored %s in one record, and it would erase those that it does not read; %s, or pass --allow-breaking",
		ErrBreaking, labels(forms), mergeAdvice)
}

// noteMerges is part of the cut to a version that declares t. The operator has given up the forms that t does not merge.
func (c *Catalog) noteMerges(t Table) {
	if c.mergesItsHistory(t) {
		h := c.Histories[t.Name]
		h.Fields, h.Numbers = nil, nil
		c.Histories[t.Name] = h
	}
	c.keepHashed(t.Name, t.merges().Forms)
}

// keepHashed forgets that the records of a table may have any hashed form but those in kept.
func (c *Catalog) keepHashed(table string, kept []Form) {
	left := slices.DeleteFunc(slices.Clone(c.Stored[table]), func(f Form) bool { return !includes(kept, []Form{f}) })
	delete(c.Stored, table)
	c.store(table, left)
}

// store adds the hashed ones among forms to Stored.
func (c *Catalog) store(table string, forms []Form) {
	for _, f := range forms {
		if !f.isNumbered() && !includes(c.Stored[table], []Form{f}) {
			put(&c.Stored, table, append(slices.Clip(c.Stored[table]), f)) // Clones share the list.
		}
	}
}

// checkPackages refuses a form that has a stored one's ID, and takes a type from another package.
func (c *Catalog) checkPackages(t Table) error {
	declared := Table{Forms: slices.Concat(t.Forms, t.Merged)}
	for _, stored := range c.Stored[t.Name] {
		i := declared.index(stored.ID)
		if i < 0 || stored.Opaque == "" {
			continue
		}
		if now := declared.Forms[i].Opaque; now != stored.Opaque {
			return fmt.Errorf("%w: its records were marshalled by %s, and it would read them with %s; give the new schema a higher "+
				"state.Number and convert with state.From, or pass --allow-breaking if the code only moved and writes the same bytes",
				ErrBreaking, stored.Opaque, now)
		}
	}
	return nil
}
