package schema

import (
	"cmp"
	"fmt"
	"slices"
)

// A build of v0.6.0 writes a record in every form that some version reads, and merges them
// when it reads. This file and hashed_reversal.go serve only such builds, and the step from them.

// checkHashed is Check for a table of such a build.
func (c *Catalog) checkHashed(t Table, allowBreaking bool) error {
	err := cmp.Or(c.checkSuccession(t), c.checkReversal(t))
	if err == nil && !allowBreaking {
		err = cmp.Or(c.checkDeletedDown(t), c.checkWrites(t), c.checkPackages(t))
	}
	return err
}

// checkOneForm refuses a later build while records may be in several forms. Only the build that wrote
// them can merge those, and a later one reads the first that is current and drops the rest.
func (c *Catalog) checkOneForm(t Table, allowBreaking bool) error {
	last, ok := c.last(t.Name)
	if ok && last.Hashed() && len(last.Forms) > 1 && c.lacksOwn(last) {
		return fmt.Errorf("%w: a build of v0.6.0 or older is still converting it to %s; let that program, built with v0.6.0, serve until "+
			"its rollback window has closed and it has swept the table, and then delete the state.From", ErrUnreadable, labels(last.Forms[:1]))
	}
	if stored := c.Stored[t.Name]; len(stored) > 1 && !allowBreaking {
		return fmt.Errorf("%w: records may hold several forms, of %s, and it would keep only that of their last write; "+
			"pass --allow-breaking to erase the others, or, unless the managers were restored during the change, let a build of v0.6.0 convert and sweep them", ErrBreaking, labels(stored))
	}
	return nil
}

// lacksOwn reports whether some record may lack t's own form.
func (c *Catalog) lacksOwn(t Table) bool {
	return slices.ContainsFunc(c.Held[t.Name], func(set []Form) bool { return !includes(set, t.Forms[:1]) })
}

// needsHashedSweep waits until a reversal lets the old form go, since a sweep runs once.
func (c *Catalog) needsHashedSweep(t Table) bool {
	wanted := c.lacksOwn(t) || len(c.unswept(t)) > 0
	return wanted && len(c.written(t)) == 1 && len(c.reversedBy(t)) == 0
}

func (c *Catalog) noteHashedSweep(t Table) {
	c.Held[t.Name] = [][]Form{t.Forms[:1]}
	if h, ok := c.Histories[t.Name]; ok {
		h.Fields, h.Numbers = nil, nil // They describe the records that this sweep has converted.
		c.Histories[t.Name] = h
	}
	gone := Table{Forms: c.unswept(t)}
	put(&c.Stored, t.Name, slices.DeleteFunc(slices.Clone(c.Stored[t.Name]), func(f Form) bool { return gone.knows(f.ID) }))
}

// reads reports whether t can read what writer can write.
func (t Table) reads(writer Table) bool { return t.firstKnown(writer.Forms[:writer.Writable]) >= 0 }

// firstKnown returns the index of the first of forms that t can read, or -1.
func (t Table) firstKnown(forms []Form) int {
	return slices.IndexFunc(forms, func(f Form) bool { return t.knows(f.ID) })
}

// unswept returns the older forms of t that records may have, and that a sweep will remove.
func (c *Catalog) unswept(t Table) []Form {
	stored, lasting := Table{Forms: c.Stored[t.Name]}, c.keptForGood(t)
	return slices.DeleteFunc(slices.Clone(t.Forms[1:]), func(f Form) bool {
		return !stored.knows(f.ID) || slices.Contains(lasting, f.ID)
	})
}

// written returns the forms that a writer of t must write so that every version
// that can be served is. Forms in between are written too, since a merge on the
// way back up would otherwise lose the fields that they introduced.
func (c *Catalog) written(t Table) []Form {
	last := 0
	for _, r := range c.Releases {
		if reader, ok := r.table(t.Name); ok {
			last = max(last, reader.firstKnown(t.Forms[:t.Writable]))
		}
	}
	return t.Forms[:last+1]
}

// store adds forms to Stored. The latest writer that names a form's packages decides them.
func (c *Catalog) store(table string, forms []Form) {
	stored := slices.Clone(c.Stored[table])
	for _, f := range forms {
		if f.isNumbered() {
			continue
		}
		if i := (Table{Forms: stored}).index(f.ID); i < 0 {
			stored = append(stored, f)
		} else if f.Opaque != "" {
			stored[i] = f
		}
	}
	put(&c.Stored, table, stored)
}

// checkSuccession refuses a table that can read every record, and would still lose
// track of a part of them. It must either go back to a schema that the last writer
// converts from, or go on from that writer's own with all that is still to be swept.
func (c *Catalog) checkSuccession(t Table) error {
	last, ok := c.last(t.Name)
	// After a restore, the records may be those of a later writer than the catalog knows.
	if !ok || !slices.ContainsFunc(c.Held[t.Name], func(set []Form) bool { return last.firstKnown(set) >= 0 }) {
		return nil
	}
	// A record is read from the first of its forms that the reader knows.
	if first := t.firstKnown(last.Forms); first > 0 && last.Forms[first].ID == t.Forms[0].ID {
		return nil
	}
	if own := last.Forms[:1]; !t.knows(own[0].ID) {
		return fmt.Errorf("%w: the latest records are %s, and it would read them through an older schema and lose the fields that this one added; "+
			"keep that type, and convert from it with state.From", ErrUnreadable, labels(own))
	}
	left := slices.DeleteFunc(c.unswept(last), func(f Form) bool { return t.knows(f.ID) })
	if len(left) > 0 && last.index(t.Forms[0].ID) <= 0 && !c.released(t) {
		return fmt.Errorf("%w: records may still hold %s, which only a build that converts from it can remove; "+
			"keep that conversion until the table has been swept", ErrUnreadable, labels(left))
	}
	return nil
}

// released reports whether t is the declaration of a version that runs or can be rolled back to.
func (c *Catalog) released(t Table) bool {
	return slices.ContainsFunc(c.Releases, func(r Release) bool { other, _ := r.table(t.Name); return other.Equal(t) })
}

// checkWrites refuses a table whose records would be closed to a version that runs, or
// to one that can still be rolled back to.
func (c *Catalog) checkWrites(t Table) error {
	for _, r := range slices.Backward(c.Releases) {
		other, ok := r.table(t.Name)
		switch {
		case ok && r.Phase == Writing && !other.Hashed() && !other.knows(t.Forms[0].ID):
			return fmt.Errorf("%w: version %d keeps one form in a record, so its last requests would erase what only %s has; "+
				"build this change with the library that version %[2]d has, or pass --allow-breaking", ErrBreaking, r.Version, labels(t.Forms[:1]))
		case !ok || other.reads(t):
		case r.Phase == Writing:
			return fmt.Errorf("%w: version %d cannot read %s, so its last requests may fail and there is no "+
				"rolling back; add a conversion back to %s, or pass --allow-breaking",
				ErrBreaking, r.Version, labels(t.Forms[:1]), labels(other.Forms[:1]))
		case r.Phase == Retired && c.checkReads(other) == nil:
			return fmt.Errorf("%w: version %d cannot read %s, so its rollback window would end at once; "+
				"keep a conversion back to %s until that window closes, or pass --allow-breaking",
				ErrBreaking, r.Version, labels(t.Forms[:1]), labels(other.Forms[:1]))
		}
	}
	return nil
}

// checkDeletedDown refuses a one-way conversion that has been two-way, until the table is swept. An
// older version may have updated a record that has the newer form, and if up ignores that form, only
// down could tell which of its fields to keep.
func (c *Catalog) checkDeletedDown(t Table) error {
	if t.Writable == len(t.Forms) || c.released(t) {
		return nil
	}
	pair := t.Forms[t.Writable-1 : t.Writable+1]
	twoWay := func(other Table) bool { return includes(other.Forms[:other.Writable], pair) }
	last, _ := c.last(t.Name)
	deleted := slices.ContainsFunc(c.Past[t.Name], twoWay) && (twoWay(last) || !includes(last.Forms, pair))
	if deleted && includes(slices.Concat(c.Stored[t.Name], slices.Concat(c.Held[t.Name]...)), pair[1:]) {
		return fmt.Errorf("%w: it ends any rollback window, and records that were last written as %s lose the fields of %s that up "+
			"does not take from previous; keep the conversion back until the table has been swept, or pass --allow-breaking",
			ErrBreaking, labels(pair[1:]), labels(pair[:1]))
	}
	return nil
}

// checkPackages refuses a form that has a stored one's ID, and takes a type from another package.
func (c *Catalog) checkPackages(t Table) error {
	for _, stored := range c.Stored[t.Name] {
		i := t.index(stored.ID)
		if i >= 0 && stored.Opaque != "" && t.Forms[i].Opaque != "" && t.Forms[i].Opaque != stored.Opaque {
			return fmt.Errorf("%w: its records were marshalled by %s, and it would read them with %s; give the new schema a higher "+
				"state.Number and convert with state.From, or pass --allow-breaking if the code only moved and writes the same bytes",
				ErrBreaking, stored.Opaque, t.Forms[i].Opaque)
		}
	}
	return nil
}
