package schema

import (
	"cmp"
	"maps"
	"reflect"
	"slices"
)

// A record names its schema but not its fields, so a survey cannot tell a catalog that is new, or
// that comes from a backup, which fields the store holds. The store and its backups keep a copy of the histories.

// Recall adds a copy of the histories to what c knows. No version may write until
// one has been admitted afterwards, since a version's erasures are fixed.
func (c *Catalog) Recall(copied map[string]History) {
	for table, theirs := range copied {
		ours, known := c.Histories[table]
		if !known {
			ours.KeepFor = theirs.KeepFor // Its zero would mean for ever.
		}
		put(&c.Histories, table, ours.joined(theirs))
		c.disown(table)
	}
}

// PromisedHistories returns the histories with the fields that the admitted version would add, and the expiries that it
// would lengthen. They are true both before and after its cut. What the cut would erase or shorten is left out, since it may never come.
func (c *Catalog) PromisedHistories() map[string]History {
	ahead, promised := c.Clone(), maps.Clone(c.Histories)
	for _, r := range c.Releases {
		ahead.Cut(r.Version)
	}
	for table, later := range ahead.Histories {
		h := promised[table]
		h.Fields, h.KeepFor = maps.Clone(h.Fields), longer(h.KeepFor, later.KeepFor)
		for number, fields := range later.Fields {
			put(&h.Fields, number, merged(h.Fields[number], fields))
		}
		put(&promised, table, h)
	}
	return promised
}

// Copied records that a table has been given records that had the history source.
// They do not expire with their source, and any indexes of the table are filled after the copy.
func (c *Catalog) Copied(table string, source History) {
	h := c.Histories[table]
	joined := h.joined(source)
	joined.KeepFor, joined.Indexes, joined.Reindex = 0, h.Indexes, h.Reindex
	put(&c.Histories, table, joined)
	c.disown(table)
}

// Expect records that a copy may give a table records with the given sets of forms. With none, it records that the copy has ended.
func (c *Catalog) Expect(table string, sets [][]Form) {
	h := c.Histories[table]
	if len(sets) == 0 {
		h.Expected = nil
	}
	for _, set := range sets {
		if !slices.ContainsFunc(h.Expected, func(other []Form) bool { return reflect.DeepEqual(set, other) }) {
			h.Expected = append(slices.Clip(h.Expected), set)
		}
		c.holdFound(table, set)
	}
	put(&c.Histories, table, h)
}

// Declares reports whether a version that has been admitted, and is not forgotten, declares a table.
func (c *Catalog) Declares(table string) bool { return len(c.only(table).Releases) > 0 }

// WentBack records that the store may again hold records from before a sweep, and may have lost index entries.
func (c *Catalog) WentBack() {
	for table, h := range c.Histories {
		h.Resweep = len(h.Erasures) > 0
		h.Reindex, h.Indexes = h.hasEntries(), nil
		c.Histories[table] = h
		c.disown(table)
	}
}

// joined returns all that either history knows, whichever is the later. Where they disagree
// and no erasure explains it, theirs counts, since it lay with the records.
func (h History) joined(theirs History) History {
	joined := History{Swept: max(h.Swept, theirs.Swept), Numbers: maps.Clone(h.Numbers), Erasures: slices.Clone(h.Erasures)}
	for id, number := range theirs.Numbers {
		put(&joined.Numbers, id, number)
	}
	for _, e := range theirs.Erasures {
		if !slices.Contains(h.Erasures, e) {
			joined.Erasures = append(joined.Erasures, e)
		}
	}
	slices.SortStableFunc(joined.Erasures, func(a, b Erasure) int { return cmp.Compare(a.Stamp, b.Stamp) })
	joined.Resweep = len(joined.Erasures) > 0
	joined.Reindex = h.hasEntries() || theirs.hasEntries()
	joined.Expected, joined.CopyOf = h.Expected, cmp.Or(h.CopyOf, theirs.CopyOf)
	joined.KeepFor = longer(h.KeepFor, theirs.KeepFor)

	for _, number := range slices.AppendSeq(slices.Collect(maps.Keys(h.Fields)), maps.Keys(theirs.Fields)) {
		ours, copied := h.surviving(number, theirs.Erasures), theirs.surviving(number, h.Erasures)
		paths := byPath(copied)
		for i, field := range ours {
			if other, ok := paths[field.Path]; ok {
				ours[i].Type, ours[i].Package, ours[i].Removed = other.Type, other.Package, field.Removed || other.Removed
			}
		}
		put(&joined.Fields, number, merged(ours, copied))
	}
	return joined
}

// surviving returns the fields of one number, but for those that were erased after h's time.
func (h History) surviving(number uint64, erasures []Erasure) []Field {
	return slices.DeleteFunc(slices.Clone(h.Fields[number]), func(field Field) bool {
		return slices.ContainsFunc(erasures, func(e Erasure) bool {
			return e.Stamp > latest(h.Erasures) && e.Number == number && within(field.Path, e.Path)
		})
	})
}
