package schema

import (
	"fmt"
	"slices"
)

// A hashed schema is named by its structure, so a field that is removed and then added
// again brings an old schema back. One version then converts from A to B, and the
// next from B to A. Each takes the other's own form for an old one, which it
// would drop, and with it the fields that only the other knows. Such a pair of
// declarations is a reversal, and this file decides which forms it protects.

// maxPast bounds the declarations that are remembered for one table.
const maxPast = 32

// reverses reports whether t takes newer to be the older of the two forms.
func (t Table) reverses(newer, older ID) bool {
	i := t.index(older)
	return i >= 0 && i < t.index(newer)
}

// contested returns those of t's older forms that are protected from a newer one.
func (t Table) contested(protected func(newer, older ID) bool) []ID {
	var ids []ID
	for i, older := range t.Forms {
		if slices.ContainsFunc(t.Forms[:i], func(newer Form) bool { return protected(newer.ID, older.ID) }) {
			ids = append(ids, older.ID)
		}
	}
	return ids
}

// reversedBy returns the releases that reverse some pair of t's forms.
func (c *Catalog) reversedBy(t Table) []Release {
	return slices.DeleteFunc(slices.Clone(c.Releases), func(r Release) bool {
		other, _ := r.table(t.Name)
		return t.contested(other.reverses) == nil
	})
}

// kept returns the older forms that a writer of t must not drop. A form is kept
// while a version for which it is the newer may run. It is kept for good if t's
// order served before that version did, since t is then a rollback.
func (c *Catalog) kept(t Table) []ID {
	return t.contested(func(newer, older ID) bool {
		return c.undone(t.Name, newer, older) || slices.ContainsFunc(c.Releases, func(r Release) bool {
			other, _ := r.table(t.Name)
			return other.reverses(newer, older)
		})
	})
}

// keptForGood returns those of kept that no window's end releases.
func (c *Catalog) keptForGood(t Table) []ID {
	return t.contested(func(newer, older ID) bool { return c.undone(t.Name, newer, older) })
}

// undone reports whether a change from older to newer has served, and was reversed later.
func (c *Catalog) undone(table string, newer, older ID) bool {
	past := c.Past[table]
	first := slices.IndexFunc(past, func(other Table) bool { return other.reverses(older, newer) })
	return first >= 0 && slices.ContainsFunc(past[first:], func(other Table) bool { return other.reverses(newer, older) })
}

// RollBack records that the admitted version is a rollback. Call it before Cut. The own
// form of the version that it replaces is then never dropped, even if that version had no
// conversion by which Past could show the reversal.
func (c *Catalog) RollBack(version uint64) {
	r := c.find(version)
	if r == nil || r.Phase != Admitted {
		return
	}
	for _, t := range r.Tables {
		if last, ok := c.last(t.Name); ok && t.index(last.Forms[0].ID) > 0 {
			c.notePast(t, Table{Name: t.Name, Forms: []Form{last.Forms[0], t.Forms[0]}, Writable: 1})
		}
	}
}

// Restored records that the catalog comes from a backup. Versions that it does not know may
// since have returned to any older form of its tables, so none of those is ever dropped.
func (c *Catalog) Restored() {
	for _, r := range c.Releases {
		for _, t := range r.Tables {
			reversed := Table{Name: t.Name, Forms: slices.Clone(t.Forms), Writable: 1}
			slices.Reverse(reversed.Forms)
			if r.Phase == Writing {
				c.notePast(t, reversed)
			}
		}
	}
}

// stamps reports whether version must stamp its records of t: an earlier version
// still writes, and its policy may date from before the reversal.
func (c *Catalog) stamps(version uint64, t Table) bool {
	return slices.ContainsFunc(c.reversedBy(t), func(r Release) bool { return r.Phase == Writing && r.Version < version })
}

// notePast adds the conversions of tables to Past.
func (c *Catalog) notePast(tables ...Table) {
	for _, t := range tables {
		past := c.Past[t.Name]
		if !t.Hashed() || len(t.Forms) == 1 || len(past) > 0 && past[len(past)-1].Equal(t) {
			continue
		}
		// Clones share the list, so it is replaced and not edited.
		put(&c.Past, t.Name, slices.Concat(past[max(0, len(past)+1-maxPast):], []Table{t}))
	}
}

// checkReversal refuses a table that reverses the serving one, unless both convert
// directly between the two forms. A schema on the way may lack fields that both
// have, and the version that goes through it would lose what the other wrote.
// Both must also convert both ways. Each reads the other's records, and a one-way
// conversion is written for records that never come back, so it need keep no field.
func (c *Catalog) checkReversal(t Table) error {
	for _, r := range c.Releases {
		serving, ok := r.table(t.Name)
		if !ok || r.Phase != Writing {
			continue
		}
		own := serving.Forms[0]
		for i, f := range serving.Forms {
			if !t.reverses(own.ID, f.ID) {
				continue
			}
			if between := slices.Concat(serving.Forms[1:i], t.Forms[t.index(f.ID)+1:t.index(own.ID)]); len(between) > 0 {
				return fmt.Errorf("%w: it goes back to %s, and either it or version %d converts between that and %s by way of %s, "+
					"which may lose fields; give the schema that returns a higher state.Number",
					ErrUnreadable, labels([]Form{f}), r.Version, labels([]Form{own}), labels(between))
			}
			if oneWay := i >= serving.Writable || t.index(own.ID) >= t.Writable; oneWay && serving.reads(t) {
				return fmt.Errorf("%w: it goes back to %s, and either it or version %d converts only one way between that and %s, "+
					"which may lose fields; give the schema that returns a higher state.Number",
					ErrUnreadable, labels([]Form{f}), r.Version, labels([]Form{own}))
			}
		}
	}
	return nil
}
