package table

import (
	"bytes"
	"maps"
	"reflect"
	"slices"

	"github.com/placewell/placewell/internal/cluster/schema"
)

// Once a type has changed, even an edit that leaves its value alone encodes the record differently. Writing that would
// abort the record's readers and renew its expiry. So the record stays as it is, and any rewrite is left to a sweep.

// isUnchanged reports whether data, which is in d's own schema, is what a read of the record old gives.
// It decodes afresh, since a type's own methods may remember how they have encoded a value.
func (d *Declaration) isUnchanged(old, data []byte, use schema.Use) bool {
	s, err := d.open(old, use, false)
	if err != nil || old == nil || s.stripped { // Any edit takes out an erased field.
		return false
	}
	if before, err := d.forms[0].encode(d.read(s)); err != nil || !bytes.Equal(before, data) {
		return false
	}
	if s.place > 0 || !d.forms[0].marshals {
		return true
	}
	// A type's own methods may now write the value differently, and no sweep would store that.
	x, errX := plainValue(s.data)
	y, errY := plainValue(data)
	return errX == nil && errY == nil && agree(d.forms[0].root, x, y)
}

// agree reports whether two results of plainValue are equal, but for the fields of structs that only one has.
func agree(p *part, a, b any) bool {
	listA, _ := a.([]any)
	listB, _ := b.([]any)
	mapA, _ := a.(map[string]any)
	mapB, _ := b.(map[string]any)
	elements := func(a, b any) bool { return agree(p.elem, a, b) }
	switch {
	case p.kind == reflect.Pointer:
		return elements(a, b)
	case p.kind == reflect.Struct && mapA != nil && mapB != nil:
		for name, m := range p.members {
			x, inA := mapA[name]
			if y, inB := mapB[name]; inA && inB && !agree(m.part, x, y) {
				return false
			}
		}
		return true
	case p.elem != nil && listA != nil:
		return slices.EqualFunc(listA, listB, elements)
	case p.elem != nil && mapA != nil:
		return maps.EqualFunc(mapA, mapB, elements)
	}
	return reflect.DeepEqual(a, b)
}
