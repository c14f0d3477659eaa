package table

import (
	"maps"
	"reflect"
	"slices"
	"strings"
)

// Only the types can prove that one form lacks a field of the other. Any difference in what the
// conversions give might instead come from a field that is renamed, rounded or derived.

// fieldTypes returns the types of a struct's fields by their stored names.
func fieldTypes(t reflect.Type) map[string]reflect.Type {
	fields, _ := storedFields(t, "") // The declaration has checked them.
	types := map[string]reflect.Type{}
	for _, f := range fields {
		types[f.name] = f.typ
	}
	return types
}

// dropsFromList returns the path of a field of some list's elements that the other form lacks, and
// whose values in previous are not those in unchanged, or "". Only paths that begin with one of lists count.
func (c crossing) dropsFromList(unchanged, previous []byte, lists []string) string {
	if len(lists) == 0 || unchanged == nil || c.to.same(unchanged, previous) {
		return ""
	}
	surplus := map[string]map[string]int{} // by path and encoded value
	for count, data := range map[int][]byte{1: previous, -1: unchanged} {
		eachAdded("", c.to.valueOf(data), c.from.typ, func(path string, field reflect.Value) {
			if surplus[path] == nil {
				surplus[path] = map[string]int{}
			}
			surplus[path][encodeAny(field)] += count
		})
	}
	for _, path := range slices.Sorted(maps.Keys(surplus)) {
		maps.DeleteFunc(surplus[path], func(_ string, count int) bool { return count == 0 })
		wanted := slices.ContainsFunc(lists, func(list string) bool { return strings.HasPrefix(path, list) })
		if len(surplus[path]) > 0 && strings.Contains(path, "[]") && wanted {
			return path
		}
	}
	return ""
}

// eachAdded visits the fields within v that are not blank and that the type other lacks, under the
// paths that a merger uses. It leaves out those of a struct that also lacks one of other's fields.
func eachAdded(path string, v reflect.Value, other reflect.Type, visit func(path string, field reflect.Value)) {
	if other.Kind() == reflect.Pointer {
		other = other.Elem()
	}
	if v = reflect.Indirect(v); !v.IsValid() || v.Kind() != other.Kind() || isLeaf(v.Type()) || isLeaf(other) {
		return
	}
	if v.Kind() != reflect.Struct {
		step := "[]"
		if v.Kind() == reflect.Map {
			step = "{}"
		}
		for _, element := range v.Seq2() {
			eachAdded(path+step, element, other.Elem(), visit)
		}
		return
	}
	fields, _ := storedFields(v.Type(), path)
	theirs, shared := fieldTypes(other), 0
	for _, f := range fields {
		if t := theirs[f.name]; t != nil {
			shared++
			eachAdded(f.path, v.FieldByIndex(f.index), t, visit)
		}
	}
	for _, f := range fields {
		field := v.FieldByIndex(f.index)
		empty := field.IsZero() || (field.Kind() == reflect.Slice || field.Kind() == reflect.Map) && field.Len() == 0
		if shared == len(theirs) && theirs[f.name] == nil && !empty {
			visit(f.path, field)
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
