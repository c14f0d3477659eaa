package schema

import (
	"fmt"
	"slices"
)

// checkRevival refuses a build that could give an erased field its value back from a record of an earlier schema, as after a
// restore. Only the conversion knows which earlier field became the erased one, so the erasure cannot be applied to such a record.
func (c *Catalog) checkRevival(t Table) error {
	erasures := c.Histories[t.Name].Erasures
	for _, e := range erasures {
		// The record is converted until it has the erasure's schema or a later one, or the build has none that is later.
		reached := t.Forms[0]
		for _, f := range t.Forms {
			if f.Number >= e.Number {
				reached = f
				continue
			}
			_, declares := byPath(reached.Fields)[e.Path]
			covered := func(other Erasure) bool {
				return other.Number == f.Number && other.Path == e.Path && other.Stamp >= e.Stamp
			}
			if declares && c.holds(t, f) && !slices.ContainsFunc(erasures, covered) {
				return fmt.Errorf("%w: %s was erased from schema number %d, and records of %s could give it its values back; leave it out of %s",
					ErrUnreadable, describe(e.Path), e.Number, f.Label, reached.Label)
			}
		}
	}
	return nil
}
