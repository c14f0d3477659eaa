package schema

import (
	"math"
	"slices"
)

// ErasingCopy returns the use that takes a table's erased fields out of records which it had earlier, with the history source.
// The operator named a field and no schema, so an erasure also covers the same path in each earlier schema.
func (c *Catalog) ErasingCopy(table string, source History) Use {
	live := c.Histories[table]
	all := live.joined(source)
	use := Use{Numbers: all.Numbers}
	for _, e := range all.Erasures {
		if all.Fields[e.Number] == nil {
			use.Erasures = append(use.Erasures, e) // Converted needs it.
		}
		for number := range all.Fields {
			if number <= e.Number {
				use.Erasures = append(use.Erasures, Erasure{e.Stamp, number, e.Path})
				put(&use.Nestings, number, nestingOf(merged(source.Fields[number], live.Fields[number])))
			}
		}
	}
	return use
}

// Converted returns the fields that were erased in a later schema than some of the given forms have, and the numbers of those forms.
// A conversion may have made such a field from any of theirs. A hashed form that has no number counts as the first.
func (u Use) Converted(forms []Form) (paths []string, numbers []uint64) {
	for _, f := range forms {
		number := max(f.Number, u.Numbers[f.ID])
		for _, e := range u.Erasures {
			if number < e.Number && !f.Stale {
				paths, numbers = append(paths, e.Path), append(numbers, number)
			}
		}
	}
	slices.Sort(paths)
	slices.Sort(numbers)
	return slices.Compact(paths), slices.Compact(numbers)
}

// Only returns the use that takes just one field out of all records of some schemas.
func (u Use) Only(path string, numbers []uint64) Use {
	u.Erasures = nil
	for _, number := range numbers {
		u.Erasures = append(u.Erasures, Erasure{math.MaxUint64, number, path})
	}
	return u
}
