package table

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"reflect"
	"slices"

	"github.com/placewell/placewell/internal/cluster/schema"
)

// In a record of v0.6.0 or older, the old version's write left the new form behind, stale. Only the program knows
// how the two combine, so it gives the conversion that it had then. The result is in the table's oldest numbered schema.
//
// Invariant: a merge gives the value that the build of that release would have read, or it fails.

// A Merge leads from a hashed schema to the next newer one. Its function takes and returns
// pointers to values. Previous is the record's form of the newer schema, or nil.
type Merge struct {
	Old, New reflect.Type
	Up       func(old, previous any) any
	// Options is about the older schema.
	Options Options
}

// A mergeStep is a Merge that has been declared.
type mergeStep struct {
	from, to *format
	up       func(old, previous any) any
}

// errTwoForms is for a record that needs a merge which the program lacks. Deploys are checked for such records.
var errTwoForms = errors.New("v0.6.0 or older stored the record in two forms; declare the types that it had then, with state.Merge")

// addMerges follows addForms.
func (d *Declaration) addMerges(pending []Merge) error {
	for to := d.forms[len(d.forms)-1]; len(pending) > 0; {
		m := pending[0]
		switch {
		case m.New != to.typ:
			return fmt.Errorf("a state.Merge leads to %s where one to %s is needed; list them newest first", m.New, to.typ)
		case m.Up == nil:
			return fmt.Errorf("the merge from %s to %s is nil", m.Old, m.New)
		case m.Options.KeepFor != nil || m.Options.From != nil:
			return errors.New("the only options of state.Merge are state.Number and state.Merge")
		}
		from, err := newFormat(m.Old, m.Options.Number)
		if err != nil {
			return err
		}
		if d.mergeFrom(from.ID) >= 0 || slices.ContainsFunc(d.forms, func(f *format) bool { return f.ID == from.ID }) {
			return fmt.Errorf("a state.Merge leads from %s, which the table has already; give it the state.Number that it had", from.Label)
		}
		d.merges = append(d.merges, mergeStep{from, to, m.Up})
		d.schema.Merged = append(d.schema.Merged, schema.Form{ID: from.ID, Label: from.Label, Opaque: from.Opaque})
		to, pending = from, slices.Concat(m.Options.Merges, pending[1:])
	}
	return nil
}

// mergeFrom returns the place in d.merges of the step that leads from a hashed schema, or -1.
func (d *Declaration) mergeFrom(hash schema.ID) int {
	return slices.IndexFunc(d.merges, func(m mergeStep) bool { return m.from.ID == hash })
}

// source returns the one form from which d reads a record, and its place in d.forms. That is the first
// current form that d knows, since the record's writer converted each later one from it.
func (d *Declaration) source(forms []form, use schema.Use) (_ form, place int, _ error) {
	for _, f := range forms {
		step, place := d.mergeFrom(f.hash), d.placeOf(f, use)
		switch {
		case f.stale:
		case step >= 0:
			merged, err := d.merge(forms, f, step, use)
			return merged, len(d.forms) - 1, err
		case place >= 0 && d.hasNewerThan(forms, place, use):
			return form{}, 0, errTwoForms
		case place >= 0:
			return f, place, nil
		}
	}
	return form{}, 0, ErrUnknownSchema
}

// hasNewerThan reports whether a record has a stale form that d takes for newer than d.forms[place].
func (d *Declaration) hasNewerThan(forms []form, place int, use schema.Use) bool {
	return slices.ContainsFunc(forms, func(f form) bool {
		newer := d.placeOf(f, use)
		return f.stale && d.mergeFrom(f.hash) < 0 && newer >= 0 && newer < place
	})
}

// merge takes the form f of a record through d.merges[first] and each newer step.
func (d *Declaration) merge(forms []form, f form, first int, use schema.Use) (_ form, err error) {
	// A form that d knows, and that no step would be given, holds fields that the merge would lose.
	passedOver := func(other form) bool {
		return other.hash != d.merges[0].to.ID && d.mergeFrom(other.hash) < 0 && d.placeOf(other, use) >= 0
	}
	if slices.ContainsFunc(forms, passedOver) {
		return form{}, errTwoForms
	}
	data := f.data
	for _, m := range slices.Backward(d.merges[:first+1]) {
		var previous form
		if i := slices.IndexFunc(forms, func(other form) bool { return other.hash == m.to.ID }); i >= 0 {
			previous = forms[i]
		}
		if err := m.checkKeeps(previous); err != nil {
			return form{}, err
		}
		if data, err = m.run(data, previous.data); err != nil {
			return form{}, err
		}
	}
	return form{hash: d.merges[0].to.ID, data: data}, nil
}

// run applies the program's function to encoded values. Previous may be nil.
func (m mergeStep) run(older, previous []byte) ([]byte, error) {
	old, err := m.from.decode(older)
	var last any
	if err == nil && previous != nil {
		last, err = m.to.decode(previous)
	}
	if err != nil {
		return nil, err
	}
	return m.to.encode(m.up(old, last))
}

// checkKeeps fails if the function loses a part of previous although the old version has changed nothing.
// v0.6.0 put such parts back by inference, in just the records that have a base. Now the function must do it.
func (m mergeStep) checkKeeps(previous form) error {
	base := previous.base(m.from.ID)
	if base == nil {
		return nil
	}
	again, err := m.run(base, previous.data)
	if err != nil {
		return err
	}
	// The value is encoded afresh, since v0.6.0 may have given it other bytes.
	value, err := m.to.decode(previous.data)
	if err != nil {
		return err
	}
	before, err := m.to.encode(value)
	if err != nil {
		return err
	}
	if part, differs := m.to.difference(before, again); differs {
		return fmt.Errorf("the state.Merge from %s would lose %s of this %s; it must take that from previous, unless the old version has changed it",
			m.from.Label, part, m.to.Label)
	}
	return nil
}

// base returns the form of the schema older that was written together with f, or nil. v0.6.0 kept it if the conversion did not
// give f back from it. Its note is a CBOR array of a digest and that form. The digest covers the older schema and f's bytes.
func (f form) base(older schema.ID) []byte {
	const digestSize = 16
	digest := sha256.Sum256(append(binary.BigEndian.AppendUint64(nil, uint64(older)), f.data...))
	head := append([]byte{cborArray | 2, cborBytes | digestSize}, digest[:digestSize]...)
	for _, note := range f.notes {
		if base, found := bytes.CutPrefix(note, head); found && len(base) > 0 {
			return base
		}
	}
	return nil
}
