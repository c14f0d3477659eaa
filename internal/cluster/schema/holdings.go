package schema

import (
	"maps"
	"slices"
)

// Holdings is a claim about a store, in the shape of Catalog.Held: the current
// forms of each record of a table include all of one of the table's sets.
type Holdings map[string][][]Form

// Promised returns what the store may hold once the admitted version, if there is
// one, has been cut to. So a cut never changes it.
func (c *Catalog) Promised() Holdings {
	ahead := c.Clone()
	for _, r := range c.Releases {
		ahead.Cut(r.Version)
	}
	return ahead.Held
}

// Covers reports whether h is true of every store that other is true of.
func (h Holdings) Covers(other Holdings) bool {
	for table := range other {
		if !h.coversTable(other, table) {
			return false
		}
	}
	return true
}

func (h Holdings) coversTable(other Holdings, table string) bool {
	return !slices.ContainsFunc(other[table], func(theirs []Form) bool {
		return !slices.ContainsFunc(h[table], func(ours []Form) bool { return includes(theirs, ours) })
	})
}

// Differences names, in order, the tables of which h and other claim different things.
func (h Holdings) Differences(other Holdings) []string {
	tables := slices.AppendSeq(slices.Collect(maps.Keys(h)), maps.Keys(other))
	slices.Sort(tables)
	return slices.DeleteFunc(slices.Compact(tables), func(table string) bool {
		return h.coversTable(other, table) && other.coversTable(h, table)
	})
}

// Labelled returns forms, with the labels that h has for them.
func (h Holdings) Labelled(table string, forms []Form) []Form {
	known := Table{Forms: slices.Concat(h[table]...)}
	forms = slices.Clone(forms)
	for i, f := range forms {
		if at := known.index(f.ID); at >= 0 {
			forms[i].Label = known.Forms[at].Label
		}
	}
	return forms
}

// Found replaces what c believes of some tables by what a survey of their records
// found. The survey began when the catalog was before. If the writers have changed
// since, it may have missed what they wrote, so it only adds to what c believes.
func (c *Catalog) Found(found Holdings, before *Catalog) {
	same := slices.EqualFunc(c.Releases, before.Releases, func(a, b Release) bool { return a.Version == b.Version && a.Phase == b.Phase })
	for table, sets := range found {
		if same {
			delete(c.Held, table)
			c.keepHashed(table, slices.Concat(sets...))
		}
		for _, set := range slices.Concat(sets, c.Histories[table].Expected) {
			c.holdFound(table, set)
		}
	}
	c.noteWrites()
	for table := range found {
		c.noteSurvey(table)
	}
}

// holdFound records that some record has a set of forms.
func (c *Catalog) holdFound(table string, set []Form) {
	// A survey reads only IDs, so its forms must not speak for their packages.
	set = slices.Clone(set)
	for i := range set {
		set[i].Opaque = ""
	}
	current := slices.DeleteFunc(slices.Clone(set), func(f Form) bool { return f.Stale })
	c.hold(table, current)
	c.store(table, set[len(current):])
}

// ReadsAllOf reports whether a build that declares tables can read every record of
// them that a build which declares others can.
func ReadsAllOf(tables, others []Table) bool {
	return !slices.ContainsFunc(tables, func(t Table) bool {
		other, declared := Release{Tables: others}.table(t.Name)
		return !declared || other.Hashed() || !includes(t.Forms, other.Forms) || !includes(t.Merged, other.Merged)
	})
}
