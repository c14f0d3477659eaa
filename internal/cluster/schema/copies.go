package schema

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// A struct with a state.Rest takes its unknown fields wherever the program copies it.
//
// Invariant: a field that one place of such a struct carries is in the history of all its places, in
// any table. Otherwise a copy could not be erased, and would return unasked or with another type.

// A place is a field that holds a struct with a Rest, in a schema that records have.
type place struct {
	table string
	form  Form
	Field
}

func (c *Catalog) places(tables []Table) (places []place) {
	for _, t := range tables {
		for _, f := range t.Forms {
			for _, field := range f.Fields {
				if field.Carrier != 0 && c.holds(t, f) {
					places = append(places, place{t.Name, f, field})
				}
			}
		}
	}
	return places
}

// prefix is how the paths of the fields in p begin.
func (p place) prefix() string { return Path(p.Path, "") }

// carriedAt returns the known fields that lie in p's Rest, with paths that start at p.
func (c *Catalog) carriedAt(p place) (carried []Field) {
	declared := byPath(p.form.Fields)
	for _, field := range c.fields(p.table, p.form.Number) {
		inner, inside := strings.CutPrefix(field.Path, p.prefix())
		name, _, _ := strings.Cut(inner, ".")
		if _, declares := declared[p.prefix()+name]; inside && !declares {
			field.Path = inner
			carried = append(carried, field)
		}
	}
	return carried
}

// noteCopies restores the invariant at the cut of r.
func (c *Catalog) noteCopies(r Release) {
	places, carried := c.places(r.Tables), map[uint64][]Field{}
	for _, p := range places {
		carried[p.Carrier] = merged(carried[p.Carrier], c.carriedAt(p))
	}
	for _, p := range places {
		if t, _ := r.table(p.table); p.form.Number < t.Forms[r.Uses[p.table].Form].Number {
			continue // It is only read.
		}
		copies := slices.Clone(carried[p.Carrier])
		for i := range copies {
			copies[i].Path = p.prefix() + copies[i].Path
		}
		h := c.Histories[p.table]
		h.Fields = maps.Clone(h.Fields)
		put(&h.Fields, p.form.Number, merged(h.Fields[p.form.Number], copies))
		put(&c.Histories, p.table, h)
	}
}

// checkCopies refuses to erase a field from only some of its places, since a copy would bring it back.
func (c *Catalog) checkCopies(tables []Table, erase []FieldName) error {
	if err := c.checkReturnedCopies(tables); err != nil || len(erase) == 0 {
		return err
	}
	var left []string
	places := c.places(tables)
	for _, name := range erase {
		for _, from := range places {
			if from.table != name.Table || from.Path != parentOf(name.Path) {
				continue
			}
			inner := strings.TrimPrefix(name.Path, from.prefix())
			for _, p := range places {
				other := FieldName{p.table, p.prefix() + inner}
				if p.Carrier != from.Carrier || slices.Contains(erase, other) {
					continue
				}
				if _, holds := byPath(c.carriedAt(p))[inner]; holds {
					left = append(left, "--erase "+other.String())
				}
			}
		}
	}
	if len(left) == 0 {
		return c.checkTableCopies(tables, erase)
	}
	slices.Sort(left)
	return fmt.Errorf("the same struct carries an erased field in other places, from which the program could copy it back; add %s",
		strings.Join(slices.Compact(left), " "))
}
