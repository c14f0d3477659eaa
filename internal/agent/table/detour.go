package table

import (
	"reflect"
	"slices"
)

// Writes by the older version that take a part away from its base and back again would look like none.
// So the write that brings it back stores a detour: the base, with a value that each such part had
// in between. A detour is stored as a second base, and builds that do not know of it leave it out.

// noteDetours returns the forms of a record, with the detours that it needs once its form of f is data.
func (f *format) noteDetours(forms []form, data []byte) []form {
	before := find(forms, f.ID)
	for _, newer := range forms {
		if !before.current || newer.current {
			continue
		}
		tie := tie{f.ID, newer}
		stored := tie.find(forms)
		if stored == nil {
			continue
		}
		base, was, now := f.valueOf(stored), f.valueOf(before.data), f.valueOf(data)
		if !base.IsValid() || !was.IsValid() || !now.IsValid() {
			continue
		}
		known := f.valueOf(tie.detour().find(forms))
		if !known.IsValid() {
			known = base
		}
		if next := detour(known, base, was, now); !alike(next, known) {
			forms = append(slices.DeleteFunc(slices.Clone(forms), tie.detour().holds), tie.detour().store([]byte(encodeAny(next))))
		}
	}
	return forms
}

// detour returns known with the parts of before that a write of now brings back. It changes none of its arguments.
func detour(known, base, before, now reflect.Value) reflect.Value {
	switch t := known.Type(); {
	case alike(before, now) || alike(before, base):
	case alike(now, base) && alike(known, base):
		return before
	case isLeaf(t):
	case t.Kind() == reflect.Struct:
		next := reflect.New(t).Elem()
		next.Set(known)
		fields, _ := storedFields(t, "") // The declaration has checked them.
		for _, f := range fields {
			i := f.index
			next.FieldByIndex(i).Set(detour(known.FieldByIndex(i), base.FieldByIndex(i), before.FieldByIndex(i), now.FieldByIndex(i)))
		}
		return next
	case t.Kind() == reflect.Map && known.Len() > 0:
		next := reflect.MakeMap(t)
		for key, entry := range known.Seq2() {
			first, was, is := base.MapIndex(key), before.MapIndex(key), now.MapIndex(key)
			if !first.IsValid() || !is.IsValid() {
				next.SetMapIndex(key, entry)
			} else if was.IsValid() {
				next.SetMapIndex(key, detour(entry, first, was, is))
			}
		}
		return next
	case t.Kind() != reflect.Pointer || known.IsNil() || base.IsNil() || now.IsNil():
	case before.IsNil():
		return before
	default:
		next := reflect.New(t.Elem())
		next.Elem().Set(detour(known.Elem(), base.Elem(), before.Elem(), now.Elem()))
		return next.Convert(t)
	}
	return known
}

// follow returns what the conversion gives for a detour, and previous without the parts that it affects.
// They take the place of unchanged and previous in a merge.
func (c crossing) follow(detour, unchanged, previous []byte) (_, _ []byte) {
	if detour == nil {
		return unchanged, previous
	}
	between := c.try(detour, previous)
	b, u, p := c.to.valueOf(between), c.to.valueOf(unchanged), c.to.valueOf(previous)
	if !b.IsValid() || !u.IsValid() || !p.IsValid() {
		return unchanged, previous
	}
	m := merger{keep: func(string) bool { return true }}
	return between, []byte(encodeAny(m.merge("", b, u, p)))
}
