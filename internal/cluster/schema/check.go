package schema

import (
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
			err = c.checkReversal(t)
		}
		if err == nil && !allowBreaking {
			err = c.checkWrites(t)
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

func (c *Catalog) checkWrites(t Table) error {
	for _, r := range c.Releases {
		if blue, ok := r.table(t.Name); ok && r.Phase == Writing && blue.firstKnown(t.Forms[:t.Writable]) < 0 {
			return fmt.Errorf("%w: version %d cannot read %s, so its last requests may fail and there is no "+
				"rolling back; add a conversion back to %s, or pass --allow-breaking",
				ErrBreaking, r.Version, labels(t.Forms[:1]), labels(blue.Forms[:1]))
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
