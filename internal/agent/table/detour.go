package table

import (
	"reflect"
	"slices"
)

// Writes by the older version that take a part away from its base and back again would look like none.
// So the write that brings it back adds the value that it replaces to the base's detour. That value is kept
// whole, because parts may depend on each other, and a mix of two values could seem to affect what no write did.
// A detour is a list of encoded values, stored as a second base. Builds that do not know of it leave it out.

// maxDetourBytes bounds a detour of several values, so that it leaves room for the record's forms.
const maxDetourBytes = 256 << 10

// detourValues returns the encoded values of a detour, which may be nil.
func detourValues(detour []byte) (values [][]byte) {
	if detour == nil || decoding.Unmarshal(detour, &values) != nil {
		return nil
	}
	return values
}

// noteDetours returns the forms of a record, with the detours that it needs once its form of f is data.
func (f *format) noteDetours(forms []form, data []byte) []form {
	before := find(forms, f.ID)
	for _, newer := range forms {
		if !before.current || newer.current {
			continue
		}
		tie := tie{f.ID, newer}
		base := tie.find(forms)
		if base == nil {
			continue
		}
		detour := tie.detour().find(forms)
		if detour != nil && len(detour)+len(before.data) > maxDetourBytes {
			continue
		}
		values := detourValues(detour)
		var known []reflect.Value
		for _, value := range values {
			known = append(known, f.valueOf(value))
		}
		if bringsBack(f.valueOf(base), f.valueOf(before.data), f.valueOf(data), known) {
			detour = []byte(encodeAny(reflect.ValueOf(append(values, before.data))))
			forms = append(slices.DeleteFunc(slices.Clone(forms), tie.detour().holds), tie.detour().store(detour))
		}
	}
	return forms
}

// bringsBack reports whether a write of now over before returns a part to its base, and none of the known
// values shows that the part was away. The zero Value stands for a missing entry, or for what a nil points to.
func bringsBack(base, before, now reflect.Value, known []reflect.Value) bool {
	missing := func(v reflect.Value) bool { return !v.IsValid() }
	inside := func(part func(reflect.Value) reflect.Value) bool {
		parts := make([]reflect.Value, len(known))
		for i, value := range known {
			parts[i] = part(value)
		}
		return bringsBack(part(base), part(before), part(now), parts)
	}
	switch {
	case missing(base) || missing(now) || slices.ContainsFunc(known, missing):
	case missing(before):
		return true
	case alike(before, now) || alike(before, base):
	case alike(now, base) && !slices.ContainsFunc(known, func(v reflect.Value) bool { return !alike(v, base) }):
		return true
	case isLeaf(base.Type()):
	case base.Kind() == reflect.Struct:
		fields, _ := storedFields(base.Type(), "") // The declaration has checked them.
		for _, f := range fields {
			if inside(func(v reflect.Value) reflect.Value { return v.FieldByIndex(f.index) }) {
				return true
			}
		}
	case base.Kind() == reflect.Map:
		return slices.ContainsFunc(base.MapKeys(), func(key reflect.Value) bool {
			return inside(func(v reflect.Value) reflect.Value { return v.MapIndex(key) })
		})
	case base.Kind() == reflect.Pointer:
		return inside(reflect.Value.Elem)
	}
	return false
}

// follow returns what the conversion gives for a detour's last value, and previous without the parts
// that any of its values affects. They take the place of unchanged and previous in a merge.
func (c crossing) follow(detour, unchanged, previous []byte) (_, kept []byte) {
	kept = previous
	for _, value := range detourValues(detour) {
		between := c.try(value, previous)
		b, u, k := c.to.valueOf(between), c.to.valueOf(unchanged), c.to.valueOf(kept)
		if b.IsValid() && u.IsValid() && k.IsValid() {
			m := merger{keep: func(string) bool { return true }}
			unchanged, kept = between, []byte(encodeAny(m.merge("", b, u, k)))
		}
	}
	return unchanged, kept
}
