package schema

import (
	"fmt"
	"slices"
)

// A schema is named by its structure, so a field that is removed and then added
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

// Reversed names a table whose declaration reverses the one in others, or returns "".
func Reversed(tables, others []Table) string {
	for _, t := range tables {
		if other, _ := (Release{Tables: others}).table(t.Name); t.contested(other.reverses) != nil {
			return t.Name
		}
	}
	return ""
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
	past := c.Past[t.Name]
	return t.contested(func(newer, older ID) bool {
		reverses := func(other Table) bool { return other.reverses(newer, older) }
		if slices.ContainsFunc(c.Releases, func(r Release) bool { other, _ := r.table(t.Name); return reverses(other) }) {
			return true
		}
		first := slices.IndexFunc(past, func(other Table) bool { return other.reverses(older, newer) })
		return first >= 0 && slices.ContainsFunc(past[first:], reverses)
	})
}

// stamps reports whether version must stamp its records of t: an earlier version
// still writes, and its policy may date from before the reversal.
func (c *Catalog) stamps(version uint64, t Table) bool {
	return slices.ContainsFunc(c.reversedBy(t), func(r Release) bool { return r.Phase == Writing && r.Version < version })
}

// notePast adds the conversions of r to Past.
func (c *Catalog) notePast(r Release) {
	for _, t := range r.Tables {
		past := c.Past[t.Name]
		if len(t.Forms) == 1 || len(past) > 0 && past[len(past)-1].Equal(t) {
			continue
		}
		if c.Past == nil {
			c.Past = map[string][]Table{}
		}
		// Clones share the list, so it is replaced and not edited.
		c.Past[t.Name] = slices.Concat(past[max(0, len(past)+1-maxPast):], []Table{t})
	}
}

// checkReversal refuses a table that reverses the serving one, unless both convert
// directly between the two forms. A schema on the way may lack fields that both
// have, and the version that goes through it would lose what the other wrote.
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
		}
	}
	return nil
}
