package table

import (
	"maps"
	"reflect"
	"slices"
	"strings"
	"sync"
)

// A difference in what the conversions give may come from a field that is renamed, rounded or derived.
// So the other form counts as lacking a field only if the types prove it, or if it has no field of
// that name and reads the same whatever the field holds.

// fieldTypes returns the types of a struct's fields by their stored names.
func fieldTypes(t reflect.Type) map[string]reflect.Type {
	fields, _ := storedFields(t, "") // The declaration has checked them.
	types := map[string]reflect.Type{}
	for _, f := range fields {
		types[f.name] = f.typ
	}
	return types
}

// dropsFromList returns the path of a field of some list's elements that the other form lacks, and whose values in
// previous are not those in unchanged, or "". That was converted from source. Only paths that begin with one of lists count.
func (c crossing) dropsFromList(source, unchanged, previous []byte, lists []string) string {
	if len(lists) == 0 || unchanged == nil || c.to.same(unchanged, previous) {
		return ""
	}
	surplus, lacks := map[string]map[string]int{}, map[string]bool{} // by path, and then by encoded value, or "" for a blank
	for count, data := range map[int][]byte{1: previous, -1: unchanged} {
		eachUnmatched("", c.to.valueOf(data), c.from.typ, func(path string, field reflect.Value, proven bool) {
			empty := field.IsZero() || (field.Kind() == reflect.Slice || field.Kind() == reflect.Map) && field.Len() == 0
			if !strings.Contains(path, "[]") {
				return
			}
			if surplus[path] == nil {
				surplus[path], lacks[path] = map[string]int{}, proven
			}
			if empty {
				surplus[path][""] += count
			} else {
				surplus[path][encodeAny(field)] += count
			}
		})
	}
	decided := sync.OnceValue(func() parts { return c.decided(source, unchanged, previous) })
	for _, path := range slices.Sorted(maps.Keys(surplus)) {
		wanted := slices.ContainsFunc(lists, func(list string) bool { return strings.HasPrefix(path, list) })
		if !wanted || !lostAny(surplus[path]) || decided().touch(path) {
			continue
		}
		// A list that the other form lacks altogether is kept as one part.
		if list, _, _ := strings.Cut(path, "[]"); lacks[path] || c.ignores(previous, path) && !c.ignores(previous, strings.TrimRight(list, "{}")) {
			return path
		}
	}
	return ""
}

// lostAny reports whether a field lost a value, given how many more elements had each one before. A blank,
// such as false, is lost only if another value takes its place. An element that is only added loses nothing.
func lostAny(surplus map[string]int) bool {
	for value, count := range surplus {
		if value != "" && (count > 0 || count < 0 && surplus[""] > 0) {
			return true
		}
	}
	return false
}

// ignores reports whether the way back gives the same for data whatever the field at path holds. It tries a blank, and
// then larger values by steps, so as to stop soon after one that is not rounded off. It is false if the other form has that name.
func (c crossing) ignores(data []byte, path string) (ignored bool) {
	defer func() { _ = recover() }() // A type's own methods may not expect a blank.
	meant := c.reverse().try(data, nil)
	for bits := 0; bits < 64; bits += 10 {
		value, found := c.to.valueOf(data), false
		eachUnmatched("", value, c.from.typ, func(at string, field reflect.Value, _ bool) {
			switch found = found || at == path; {
			case at != path:
			case bits == 0:
				field.SetZero()
			default:
				vary(field, bits)
			}
		})
		if altered, _ := c.to.encode(value.Addr().Interface()); !found || !c.from.same(c.reverse().try(altered, nil), meant) {
			return false
		}
	}
	return true
}

// eachInside visits what a pointer, list or map holds, which visit may change.
func eachInside(path string, v reflect.Value, visit func(path string, part reflect.Value)) {
	switch v.Kind() {
	case reflect.Pointer:
		if !v.IsNil() {
			visit(path, v.Elem())
		}
	case reflect.Map:
		for key, entry := range v.Seq2() {
			settable := reflect.New(entry.Type()).Elem()
			settable.Set(entry)
			if visit(path+"{}", settable); key.Equal(key) { // A NaN would be added, not replaced.
				v.SetMapIndex(key, settable)
			}
		}
	default:
		for i := range v.Len() {
			visit(path+"[]", v.Index(i))
		}
	}
}

// eachUnmatched visits the fields within v that the type other has under no such name, with the paths that a merger
// uses. Other is nil if nothing matches v. A field's absence is proven if its struct has all of other's fields.
func eachUnmatched(path string, v reflect.Value, other reflect.Type, visit func(path string, field reflect.Value, proven bool)) {
	if v = reflect.Indirect(v); !v.IsValid() || isLeaf(v.Type()) {
		return
	}
	if other != nil && other.Kind() == reflect.Pointer {
		other = other.Elem()
	}
	if other != nil && (other.Kind() != v.Kind() || isLeaf(other)) {
		other = nil
	}
	if v.Kind() != reflect.Struct {
		if other != nil {
			other = other.Elem()
		}
		eachInside(path, v, func(path string, part reflect.Value) { eachUnmatched(path, part, other, visit) })
		return
	}
	var theirs map[string]reflect.Type
	if other != nil {
		theirs = fieldTypes(other)
	}
	fields, _ := storedFields(v.Type(), path)
	shared := 0
	for _, f := range fields {
		if theirs[f.name] != nil {
			shared++
		}
	}
	for _, f := range fields {
		field, proven := v.FieldByIndex(f.index), other != nil && shared == len(theirs)
		if theirs[f.name] == nil {
			visit(f.path, field, proven)
		}
		if theirs[f.name] != nil || !proven {
			eachUnmatched(f.path, field, theirs[f.name], visit)
		}
	}
}

// encodeAny encodes a part of a value that has been encoded before.
func encodeAny(part reflect.Value) string {
	addressable := reflect.New(part.Type()).Elem()
	addressable.Set(part)
	data, _ := (*encoders{}.of(part.Type(), ""))(nil, addressable, 0)
	return string(data)
}
