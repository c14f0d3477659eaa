package schema

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
)

var (
	// ErrUnreadable marks a binary that could meet a record it cannot read.
	ErrUnreadable = errors.New("this binary cannot read what the store may hold")
	// ErrBreaking marks a change that needs the operator's consent.
	ErrBreaking = errors.New("breaking schema change")
)

// Check says whether a binary that declares tables may be deployed, or rolled
// back to, now. The error names every table that is in the way.
func (c *Catalog) Check(tables []Table, allowBreaking bool) error {
	var problems []error
	for i, t := range tables {
		err := t.validate(tables[:i])
		if err == nil {
			err = c.checkReads(t)
		}
		if err == nil {
			err = cmp.Or(c.checkSuccession(t), c.checkReversal(t))
		}
		if err == nil && !allowBreaking {
			err = cmp.Or(c.checkDeletedDown(t), c.checkWrites(t), c.checkPackages(t))
		}
		if err != nil {
			problems = append(problems, fmt.Errorf("table %q: %w", t.Name, err))
		}
	}
	return errors.Join(problems...)
}

func (t Table) validate(earlier []Table) error {
	switch {
	case t.Writable < 1 || t.Writable > len(t.Forms):
		return fmt.Errorf("it claims to write %d of %d forms", t.Writable, len(t.Forms))
	case slices.ContainsFunc(earlier, func(other Table) bool { return other.Name == t.Name }):
		return errors.New("it is declared twice")
	}
	return nil
}

func (c *Catalog) checkReads(t Table) error {
	for _, set := range c.Held[t.Name] {
		if t.firstKnown(set) < 0 {
			return fmt.Errorf("%w: some records may be only %s, and it reads only %s; "+
				"deploy a build that converts from %s with state.From",
				ErrUnreadable, labels(set), labels(t.Forms), labels(set[:1]))
		}
	}
	return nil
}

// last returns the declaration of a table that served last, even if no version has it now.
func (c *Catalog) last(table string) (Table, bool) {
	for _, r := range slices.Backward(c.Releases) {
		if t, ok := r.table(table); ok && r.Phase != Admitted {
			return t, true
		}
	}
	t, ok := c.Last[table]
	return t, ok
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

func labels(forms []Form) string {
	names := make([]string, len(forms))
	for i, f := range forms {
		names[i] = fmt.Sprintf("%s (schema %08x)", f.Label, uint64(f.ID)>>32)
	}
	return strings.Join(names, " and ")
}
