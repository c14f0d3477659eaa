package table

import (
	"reflect"
	"slices"

	"github.com/placewell/placewell/internal/agent/codec"
)

// A merger puts back the parts of a value that a conversion has lost. A part is named by a path
// such as ".Lines[].Note", which all the elements of a list share, as do a map's under "{}".
type merger struct {
	keep func(path string) bool
	// final is set if the write has been made, and so cannot be refused for an unclear pairing.
	final bool
	// handled lists the lists that the conversion fills from previous. It knows their elements, and a pairing would only guess.
	handled []string
	// offered lists the paths that keep was asked about, outermost first.
	offered []string
	// changed lists the lists that the write changed, and unpaired those of them in which
	// some former element may live on unrecognised.
	changed, unpaired []string
}

// merge returns result with parts of previous. Unchanged is what the conversion gives without
// the write. It changes none of its arguments.
func (m *merger) merge(path string, result, unchanged, previous reflect.Value) reflect.Value {
	t := result.Type()
	switch {
	case alike(unchanged, previous):
	case alike(result, unchanged) && m.keeps(path):
		return previous
	case isLeaf(t):
	case t.Kind() == reflect.Struct:
		return m.mergeFields(path, result, unchanged, previous)
	case t.Kind() == reflect.Map:
		return m.mergeEntries(path, result, unchanged, previous)
	case t.Kind() != reflect.Pointer:
		return m.mergeElements(path, result, unchanged, previous)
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

func (m *merger) keeps(path string) bool {
	m.offered = including(m.offered, path)
	return m.keep(path)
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

func (m *merger) mergeElements(path string, result, unchanged, previous reflect.Value) reflect.Value {
	n := result.Len()
	if n == 0 {
		return result
	}
	path += "[]"
	m.changed = including(m.changed, path)
	if slices.Contains(m.handled, path) || unchanged.Len() != previous.Len() || reordered(unchanged, previous) {
		m.unpaired = including(m.unpaired, path)
		return result
	}
	origins, certain := pair(result, unchanged)
	if m.final {
		keepEvident(origins, result, unchanged)
	}
	if !certain {
		m.unpaired = including(m.unpaired, path)
	}
	merged := reflect.New(result.Type()).Elem()
	if result.Kind() == reflect.Slice {
		merged.Set(reflect.MakeSlice(result.Type(), n, n))
	}
	for i, origin := range origins {
		element := result.Index(i)
		if origin >= 0 {
			element = m.merge(path, element, unchanged.Index(origin), previous.Index(origin))
		}
		merged.Index(i).Set(element)
	}
	return merged
}

// listsThatDiffer returns the paths of the lists in a that are not as in b.
func listsThatDiffer(a, b reflect.Value) []string {
	if !b.IsValid() {
		return nil
	}
	m := merger{keep: func(string) bool { return false }}
	m.merge("", a, b, a)
	return m.changed
}

// reordered reports whether two lists of one length have some element in different places.
// A conversion that gives its own order does that, and then a place does not identify an element.
func reordered(a, b reflect.Value) bool {
	ours, theirs := encodeElements(a), encodeElements(b)
	displaced := map[string]bool{}
	for i, element := range theirs {
		displaced[element] = displaced[element] || element != ours[i]
	}
	for i, element := range ours {
		if element != theirs[i] && displaced[element] {
			return true
		}
	}
	return false
}

// pair returns, for each element of the list now, its place in the list before, or -1. Elements
// are recognised by their values, and one that alone has changed by its place. The result is
// certain unless a former element is left over that a new or an equal one may stand for.
func pair(now, before reflect.Value) (origins []int, certain bool) {
	ours, theirs := encodeElements(now), encodeElements(before)
	origins = slices.Repeat([]int{-1}, len(ours))
	left, changed := map[string][]int{}, 0
	for i, element := range theirs {
		if len(ours) == len(theirs) && ours[i] == element {
			origins[i] = i
		} else {
			left[element], changed = append(left[element], i), changed+1
		}
	}
	for i, element := range ours {
		switch places := left[element]; {
		case origins[i] >= 0:
		case len(ours) == len(theirs) && changed == 1:
			origins[i], left = i, nil
		case len(places) > 0:
			origins[i], left[element] = places[0], places[1:]
		}
	}
	leftOver := func(element string) bool { return len(left[element]) > 0 }
	return origins, !slices.ContainsFunc(ours, leftOver) && (!slices.Contains(origins, -1) || !slices.ContainsFunc(theirs, leftOver))
}

// keepEvident sets to -1 the origin of each element that may be another than the one it was
// paired with: one that has changed, or that has more or fewer equals than before.
func keepEvident(origins []int, now, before reflect.Value) {
	ours, surplus := encodeElements(now), map[string]int{}
	for _, element := range ours {
		surplus[element]++
	}
	for _, element := range encodeElements(before) {
		surplus[element]--
	}
	for i, element := range ours {
		if surplus[element] != 0 {
			origins[i] = -1
		}
	}
}

func encodeElements(list reflect.Value) []string {
	encode, element := *encoders{}.of(list.Type().Elem(), ""), reflect.New(list.Type().Elem()).Elem()
	encoded := make([]string, list.Len())
	for i := range encoded {
		element.Set(list.Index(i))
		data, _ := encode(nil, element, 0) // It has been encoded before.
		encoded[i] = string(data)
	}
	return encoded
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
