package table

import (
	"context"
	"errors"
	"slices"

	"github.com/placewell/placewell/internal/cluster/schema"
)

// A table's own code is its conversions and its types' marshalling methods. That may need what a module's open function has
// set up, such as a key.
//
// Invariant: it runs only in an operation of the program, or where a module that uses the table is open. Any other pass
// works on the stored bytes, or fails with ErrNeedsModule.

// ErrNeedsModule marks work that needs a table's own code, in a process that may not run it.
var ErrNeedsModule = errors.New("its conversions and marshalling methods run only beside a module that uses it, and none " +
	"here is known to; have the module that has what they need write it once, or read it in a placewell.Check")

// findOwnCode sets d.ownCode, once d has its forms.
func (d *Declaration) findOwnCode() {
	isOwn := func(p *part) bool { return p.isMarshalled && !isSettled(p.typ) }
	d.ownCode = len(d.forms) > 1 || len(d.merges) > 0 || slices.ContainsFunc(d.forms[0].root.all(), isOwn)
}

// WithOwnCode names the session's tables that have code of their own.
func (s *Session) WithOwnCode() (names []string) {
	for d := range s.declared {
		if d.ownCode {
			names = append(names, d.schema.Name)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// noteUse tells the session of ctx that the program itself reads or writes d's values.
func noteUse(ctx context.Context, d *Declaration, writes bool) {
	if !d.ownCode {
		return
	}
	if s, _ := ctx.Value(SessionKey{}).(*Session); s != nil && s.config.Used != nil {
		s.config.Used(ctx, d.schema.Name, writes)
	}
}

// numbered returns the form of a record and its place in d.forms, unless it needs a merge or d cannot read it.
func (d *Declaration) numbered(record []byte, use schema.Use) (_ form, place int, ok bool) {
	if len(record) == 0 || record[0] != recordFormat {
		return form{}, 0, false
	}
	forms, err := parseRecord(record)
	if err != nil {
		return form{}, 0, false
	}
	place = d.placeOf(forms[0], use)
	return forms[0], place, place >= 0
}

// keepsForm reports whether a sweep has at most to take erased fields out of a record.
func (d *Declaration) keepsForm(record []byte, use schema.Use) bool {
	_, place, ok := d.numbered(record, use)
	return ok && place <= use.Form
}

// withoutErasedFields is the edit of a sweep for a record that keeps its form. It copies the bytes of every other field.
func (d *Declaration) withoutErasedFields(record []byte, use schema.Use) ([]byte, error) {
	f, place, _ := d.numbered(record, use)
	erased := f.erasedBy(use, f.number)
	if len(erased) == 0 {
		return record, nil
	}
	nesting := use.Nestings[f.number]
	if nesting == nil {
		nesting = d.forms[place].Nesting()
	}
	data, err := withoutErased(f.data, erased, nesting)
	if err != nil || len(data) == len(f.data) {
		return record, err
	}
	return form{number: f.number, erased: use.Erased(), data: data}.record()
}

// indexesPlainly reports whether a record's entries follow from its plain fields.
func (d *Declaration) indexesPlainly(record []byte, use schema.Use) bool {
	isRespelled := func(f indexField) bool { return f.respelled }
	if slices.ContainsFunc(d.indexes, func(x *Index) bool { return x.group.respelled || slices.ContainsFunc(x.order, isRespelled) }) {
		return false
	}
	_, place, ok := d.numbered(record, use)
	return ok && place == 0
}

// readToIndex returns a pointer to a value that has at least the indexed fields of a record.
func (d *Declaration) readToIndex(record []byte, use schema.Use) (any, error) {
	if !d.ownCode || !d.indexesPlainly(record, use) {
		s, err := d.open(record, use, false)
		if err != nil {
			return nil, err
		}
		return d.read(s), nil
	}
	f, _, _ := d.numbered(record, use)
	plain, err := d.forms[0].decodeWith(decoder{data: f.data, erased: f.erasedBy(use, f.number), plain: true})
	return plain.value, err
}
