package schema

import "slices"

// A version that a later build has followed does not store a trusted type's unchanged value anew if that build has changed the type.

// changed returns Use.Changed for a version that is being admitted. A later version's changes are added by changedSince.
func (c *Catalog) changed(t Table, consent Consent) (types []string) {
	if !consent.Rollback {
		return nil
	}
	if r, _ := c.lastCut(t.Name); r != nil {
		types = r.Uses[t.Name].Changed
	}
	return c.changedSince(0, t, types)
}

// changedSince adds to known those of t's trusted types that have another edition in a later version.
func (c *Catalog) changedSince(version uint64, t Table, known []string) []string {
	types := slices.Clone(known)
	for _, r := range c.Releases {
		if other, _ := r.table(t.Name); r.Version > version {
			types = slices.Concat(types, changedEditions(t.Trusted, other.Trusted), changedEditions(t.Trusted, other.Editions))
		}
	}
	slices.Sort(types)
	return slices.Compact(types)
}
