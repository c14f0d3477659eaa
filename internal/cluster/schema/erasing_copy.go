package schema

// ErasingCopy returns the use that takes a table's erased fields out of records which it had earlier, with the history source.
// The operator named a field and no schema, so an erasure also covers the same path in each earlier schema.
func (c *Catalog) ErasingCopy(table string, source History) Use {
	live := c.Histories[table]
	all := live.joined(source)
	use := Use{Numbers: all.Numbers}
	for _, e := range all.Erasures {
		for number := range all.Fields {
			if number <= e.Number {
				use.Erasures = append(use.Erasures, Erasure{e.Stamp, number, e.Path})
				put(&use.Nestings, number, nestingOf(merged(source.Fields[number], live.Fields[number])))
			}
		}
	}
	return use
}
