package table

import (
	"reflect"
	"slices"
	"strings"

	"github.com/placewell/placewell/internal/agent/codec"
)

// A merger puts back the parts of a value that a conversion has lost. A part is named by a path such as
// ".Lines{}.Note", which all the entries of a map share, as do a list's elements under "[]". Those have no
// identity and may depend on each other, so a list is kept whole or not at all.
type merger struct {
	keep func(path string) bool
	// decided lists the parts that the conversion computes from previous. They are never overruled.
	decided parts
	// offered lists the paths that keep was asked about, outermost first, and unkept the lists that got what the conversion gives.
	offered, unkept []string
}

// merge returns result with parts of previous. Unchanged is what the conversion gives without
// the write. It changes none of its arguments.
func (m *merger) merge(path string, result, unchanged, previous reflect.Value) reflect.Value {
	t := result.Type()
	switch {
	case alike(unchanged, previous):
	case alike(result, unchanged) && m.keeps(path, result, previous):
		return previous
	case isLeaf(t):
	case t.Kind() == reflect.Struct:
		return m.mergeFields(path, result, unchanged, previous)
	case t.Kind() == reflect.Map:
		return m.mergeEntries(path, result, unchanged, previous)
	case t.Kind() != reflect.Pointer:
		if result.Len() > 0 {
			m.unkept = including(m.unkept, path+"[]")
		}
	case !result.IsNil() && !previous.IsNil():
		if unchanged.IsNil() {
			unchanged = reflect.New(t.Elem())
		}
		merged := reflect.New(t.Elem())
		merged.Elem().Set(m.merge(path, result.Elem(), unchanged.Elem(), previous.Elem()))
		return merged.Convert(t)
	}
	return result
}

// keeps reports whether previous takes the place of result. It never does if they differ in a decided part.
func (m *merger) keeps(path string, result, previous reflect.Value) bool {
	if len(m.decided) > 0 && slices.ContainsFunc(differences(path, result, previous), m.decided.touch) {
		return false
	}
	m.offered = including(m.offered, path)
	return m.keep(path)
}

// keysOf ends the path of the set of a map's keys, which is a part beside its entries.
const keysOf = "{?}"

type parts []string

// touch reports whether the part at path is one of p, holds one or lies in one.
func (p parts) touch(path string) bool {
	return slices.ContainsFunc(p, func(part string) bool { return within(part, path) || within(path, part) })
}

// within reports whether the part at path is the one at outer, or lies in it.
func within(path, outer string) bool {
	rest, found := strings.CutPrefix(path, outer)
	return found && (rest == "" || strings.ContainsAny(rest[:1], ".[{"))
}

func including(paths []string, path string) []string {
	if slices.Contains(paths, path) {
		return paths
	}
	return append(paths, path)
}

// isLeaf reports whether a value of t has no parts that can be kept on their own.
func isLeaf(t reflect.Type) bool {
	switch t.Kind() {
	case reflect.Slice, reflect.Array:
		return t.Elem().Kind() == reflect.Uint8 || opaqueEncoder(t) != nil
	case reflect.Struct, reflect.Map, reflect.Pointer:
		return opaqueEncoder(t) != nil
	}
	return true
}

func (m *merger) mergeFields(path string, result, unchanged, previous reflect.Value) reflect.Value {
	merged := reflect.New(result.Type()).Elem()
	merged.Set(result)
	fields, _ := storedFields(result.Type(), path) // The declaration has checked them.
	for _, f := range fields {
		field := m.merge(f.path, result.FieldByIndex(f.index), unchanged.FieldByIndex(f.index), previous.FieldByIndex(f.index))
		merged.FieldByIndex(f.index).Set(field)
	}
	return merged
}

func (m *merger) mergeEntries(path string, result, unchanged, previous reflect.Value) reflect.Value {
	merged := reflect.MakeMapWithSize(result.Type(), result.Len())
	for key, entry := range result.Seq2() {
		if u, p := unchanged.MapIndex(key), previous.MapIndex(key); u.IsValid() && p.IsValid() {
			entry = m.merge(path+"{}", entry, u, p)
		}
		merged.SetMapIndex(key, entry)
	}
	if merged.Len() == 0 {
		return result
	}
	return merged
}

// differences returns the paths of the smallest parts in which a and b differ. If either is invalid, that is the whole.
func differences(path string, a, b reflect.Value) (paths []string) {
	add := func(path string, a, b reflect.Value) {
		for _, part := range differences(path, a, b) {
			paths = including(paths, part)
		}
	}
	switch kind := a.Kind(); {
	case !a.IsValid() || !b.IsValid():
	case alike(a, b):
		return nil
	case isLeaf(a.Type()):
	case kind == reflect.Pointer:
		add(path, a.Elem(), b.Elem())
	case kind == reflect.Struct:
		fields, _ := storedFields(a.Type(), path) // The declaration has checked them.
		for _, f := range fields {
			add(f.path, a.FieldByIndex(f.index), b.FieldByIndex(f.index))
		}
	case kind == reflect.Map:
		shared := 0
		for key, entry := range a.Seq2() {
			if other := b.MapIndex(key); other.IsValid() {
				shared++
				add(path+"{}", entry, other)
			}
		}
		if shared < max(a.Len(), b.Len()) {
			paths = append(paths, path+keysOf)
		}
	default:
		if a.Len() != b.Len() {
			paths = []string{path + "[]"}
		}
		for i := range min(a.Len(), b.Len()) {
			add(path+"[]", a.Index(i), b.Index(i))
		}
	}
	if paths == nil {
		return []string{path}
	}
	return paths
}

// alike reports whether a and b are one value. A NaN or a function does not equal itself,
// so values that may hold one are also alike if they are stored alike.
func alike(a, b reflect.Value) bool {
	if reflect.DeepEqual(a.Interface(), b.Interface()) {
		return true
	}
	if !codec.Reaches(a.Type(), mayDifferFromItself, nil) {
		return false
	}
	stored := encodeAny(a)
	return stored != "" && stored == encodeAny(b)
}

func mayDifferFromItself(t reflect.Type) bool {
	return slices.Contains([]reflect.Kind{reflect.Float32, reflect.Float64, reflect.Func, reflect.Interface}, t.Kind())
}
