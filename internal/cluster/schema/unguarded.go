package schema

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// A build of v0.8.0 is unguarded: it marshals a type afresh at every write, and drops what its methods do not read.
// Nothing shows whether a later build's methods store more, so the two share such a type only on the operator's word.

// sharedTypes names the types that a guarded build checks, and that an unguarded one stores too.
func sharedTypes(guarded, unguarded Table) []string {
	if guarded.ErasesCarried || !unguarded.ErasesCarried {
		return nil
	}
	return slices.DeleteFunc(slices.Collect(maps.Keys(guarded.Editions)), func(name string) bool {
		return !slices.ContainsFunc(unguarded.Forms, func(f Form) bool { return hasType(f.Fields, name) })
	})
}

func (c *Catalog) checkUnguarded(t Table, consent Consent) error {
	last, _ := c.last(t.Name)
	var types []string
	for _, r := range c.Releases {
		switch other, _ := r.table(t.Name); {
		case r.Phase == Admitted:
		case t.ErasesCarried:
			served := sharedTypes(other, last) // The operator has agreed to these.
			types = append(types, slices.DeleteFunc(sharedTypes(other, t), func(name string) bool { return slices.Contains(served, name) })...)
		case r.Phase == Writing && !consent.Rollback:
			types = append(types, sharedTypes(t, other)...)
		}
	}
	slices.Sort(types)
	switch named := strings.Join(slices.Compact(types), " and "); {
	case named == "":
		return nil
	case t.ErasesCarried:
		return fmt.Errorf("%w: it was built with v0.8.0, so its writes would drop whatever later builds have added to %s; "+
			"build it again with this release, or pass --allow-breaking if they have added nothing", ErrBreaking, named)
	default:
		return fmt.Errorf("%w: a build of v0.8.0 stores %s by its own marshalling methods, and would drop whatever this build adds to it while it "+
			"drains; deploy the type unchanged with --allow-breaking, and change it once that build has exited", ErrBreaking, named)
	}
}
