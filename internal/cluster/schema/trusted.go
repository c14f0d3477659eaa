package schema

import (
	"cmp"
	"slices"
)

// A version that a later build has followed does not store a trusted type's unchanged value anew if that build has changed the type.

// behind returns Use.Behind for a version that is being admitted. A rollback falls behind the binary that it replaces.
// A deploy stays behind only if it has the serving binary. Nothing shows which records the later build wrote, so a program
// that stayed behind for longer could never again store such a value anew.
func (c *Catalog) behind(t Table, consent Consent) (later map[string]uint64) {
	r, last := c.lastCut(t.Name)
	if r == nil {
		return nil
	}
	for name := range t.Trusted {
		served := cmp.Or(last.Trusted[name], last.Editions[name])
		switch edition, wasBehind := r.Uses[t.Name].Behind[name]; {
		case wasBehind && (consent.Rollback || t.sameBuild(last)):
			put(&later, name, edition)
		case consent.Rollback && served != 0 && !t.sameBuild(last):
			put(&later, name, served)
		}
	}
	return later
}

// changed returns Use.Changed for a version that is being admitted. A later version's changes are added by changedSince.
func (c *Catalog) changed(t Table, behind map[string]uint64, consent Consent) (types []string) {
	if !consent.Rollback {
		return changedEditions(t.Trusted, behind)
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
