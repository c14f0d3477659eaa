package table

import (
	"bytes"
	"fmt"
	"maps"
	"reflect"
	"slices"

	"github.com/placewell/placewell/internal/cluster/schema"
)

// A record has one form, and this file is the only way between it and the program's value.
//
// Invariant: a write changes nothing that the program did not. What the program's type lacks is
// carried, a conversion with a way back must give back what it was given, and any other write is refused.

// A stored is a record that has been decoded. The zero value is no record.
type stored struct {
	form
	// place is that of its schema in the declaration's forms.
	place int
	decoded
}

// open decodes a record, which may be nil, in its own schema. With whole its value will be
// replaced, and must be readable only if it has to be converted.
func (d *Declaration) open(record []byte, use schema.Use, whole bool) (stored, error) {
	if record == nil {
		return stored{}, nil
	}
	forms, err := parseRecord(record)
	if err != nil {
		return stored{}, err
	}
	f, place, err := d.source(forms, use)
	if err != nil {
		return stored{}, err
	}
	erased := f.erasedBy(use, d.forms[place].Number)
	data, err := withoutErased(f.data, erased, use.Nestings[d.forms[place].Number])
	if err != nil {
		return stored{}, err
	}
	value, err := d.forms[place].decodeWith(decoder{data: data, erased: erased, replacing: whole && place == 0})
	value.stripped = value.stripped || len(data) < len(f.data)
	return stored{f, place, value}, err
}

// placeOf returns the place of f's schema in d.forms, or -1.
func (d *Declaration) placeOf(f form, use schema.Use) int {
	number, known := f.numberIn(use.Numbers)
	return slices.IndexFunc(d.forms, func(own *format) bool { return own.ID == f.hash || known && own.Number == number })
}

// read returns a pointer to the value of a record in d's own schema. It may change s.value.
func (d *Declaration) read(s stored) any {
	if s.value == nil {
		return d.forms[0].zero()
	}
	value := s.value
	for i := s.place - 1; i >= 0; i-- {
		value = d.conversions[i].Up(value)
	}
	return value
}

// edit returns the record that follows old once change has been given its value. With whole, change
// replaces the value without looking at it, as Put does.
func (d *Declaration) edit(old []byte, use schema.Use, whole bool, change func(value any) error) ([]byte, error) {
	return d.replace(old, use, whole, func(s stored) ([]byte, int, error) {
		value := d.read(s)
		if err := change(value); err != nil {
			return nil, 0, err
		}
		data, err := d.forms[0].encode(value)
		return data, 0, err
	})
}

// write returns the record that follows s, and holds data, which has the schema d.forms[from].
func (d *Declaration) write(data []byte, from int, s stored, use schema.Use, whole bool) ([]byte, error) {
	next := form{erased: use.Erased()}
	to := use.Form
	if d.isAhead(s, use) {
		to = s.place
	}
	if lost := s.uncarried(to == s.place); lost != "" {
		return nil, fmt.Errorf("nothing was written, because the record holds the field %s, which %s would lose; "+
			"declare it, or embed a state.Rest in its struct", lost, d.forms[s.place].Label)
	}
	data, err := d.convert(data, from, to)
	if err == nil && len(s.kept) > 0 {
		data, err = s.carry(d.forms[to].root, data, whole)
	}
	if err == nil {
		data, err = d.preserve(s, use, to, data, whole)
	}
	if err != nil {
		return nil, err
	}
	next.number, next.data = d.forms[to].Number, data
	return next.record()
}

// isAhead reports whether a record has a newer form than use writes, and so keeps it.
func (d *Declaration) isAhead(s stored, use schema.Use) bool {
	return s.value != nil && (s.place < use.Form || s.place == use.Form && s.hash == 0)
}

// convert turns data from the schema d.forms[from] into d.forms[to]. It fails if some step that has a
// way back does not lead back to where it began.
func (d *Declaration) convert(data []byte, from, to int) ([]byte, error) {
	for from != to {
		next := from + 1
		if to < from {
			next = from - 1
		}
		converted, err := d.step(data, from, next)
		if err != nil {
			return nil, err
		}
		if d.conversions[min(from, next)].Down != nil {
			back, err := d.step(converted, next, from)
			if err != nil {
				return nil, err
			}
			if part, differs := d.forms[from].difference(data, back); differs {
				return nil, fmt.Errorf("nothing was written, because %s of this %s would not be the same once converted to %s and back",
					part, d.forms[from].Label, d.forms[next].Label)
			}
		}
		data, from = converted, next
	}
	return data, nil
}

// step runs one conversion between neighbours. It decodes afresh, so a conversion may change its argument.
func (d *Declaration) step(data []byte, from, to int) ([]byte, error) {
	old, err := d.forms[from].decodeWith(decoder{data: data})
	if err != nil {
		return nil, err
	}
	if to < from {
		return d.forms[to].encode(d.conversions[to].Up(old.value))
	}
	return d.forms[to].encode(d.conversions[from].Down(old.value))
}

// difference names a part in which two encoded values differ.
func (f *format) difference(a, b []byte) (part string, differs bool) {
	if bytes.Equal(a, b) {
		return "", false
	}
	if f.marshals { // A type's own methods may encode one value in several ways.
		x, errX := f.decode(a)
		y, errY := f.decode(b)
		if errX == nil && errY == nil && reflect.DeepEqual(x, y) {
			return "", false
		}
	}
	x, _ := plainValue(a) // The part is only for a message.
	y, _ := plainValue(b)
	if path := firstDifference(f.root, x, y); path != "" {
		return "the field " + path, true
	}
	return "the value", true
}

// firstDifference returns the path of a field in which two results of plainValue differ. It
// names no index and no key, since those are the user's data.
func firstDifference(p *part, a, b any) string {
	listA, _ := a.([]any)
	listB, _ := b.([]any)
	mapA, _ := a.(map[string]any)
	mapB, _ := b.(map[string]any)
	switch {
	case p.kind == reflect.Pointer:
		return firstDifference(p.elem, a, b)
	case p.kind == reflect.Struct && mapA != nil && mapB != nil:
		names := slices.AppendSeq(slices.Collect(maps.Keys(mapA)), maps.Keys(mapB))
		slices.Sort(names)
		for _, name := range names {
			if reflect.DeepEqual(mapA[name], mapB[name]) {
				continue
			}
			if m, declared := p.members[name]; declared {
				return firstDifference(m.part, mapA[name], mapB[name])
			}
			return schema.Path(p.path, name)
		}
	case p.elem != nil && len(listA) == len(listB) && len(mapA) == len(mapB):
		for i := range listA {
			if !reflect.DeepEqual(listA[i], listB[i]) {
				return firstDifference(p.elem, listA[i], listB[i])
			}
		}
		for _, key := range slices.Sorted(maps.Keys(mapA)) {
			if !reflect.DeepEqual(mapA[key], mapB[key]) {
				return firstDifference(p.elem, mapA[key], mapB[key])
			}
		}
	}
	return p.path
}
