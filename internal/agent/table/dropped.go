package table

import (
	"bytes"
	"hash/maphash"
	"maps"
	"reflect"
	"slices"
	"strings"
)

// dropsFromList returns the path of a field of some list's elements that the other form lacks,
// and that the conversion does not take from previous, or "". Unchanged is what it makes of source
// and previous. Only paths that begin with one of lists count.
//
// The other form lacks a field if the conversion back ignores it. So a field that is only
// rounded, or renamed, does not count. Nor does a list that the other form lacks altogether,
// since no write through that form can rearrange it.
func (c crossing) dropsFromList(source, unchanged, previous []byte, lists []string) string {
	if len(lists) == 0 || unchanged == nil || bytes.Equal(unchanged, previous) {
		return ""
	}
	back := c.reverse()
	ignored := func(path string) bool {
		return !slices.ContainsFunc([][]byte{previous, unchanged}, func(data []byte) bool {
			return !c.from.same(back.try(c.to.without(data, path), source), back.try(data, source))
		})
	}
	digests := map[string]uint64{}
	c.to.digest(previous, func(path string, hash uint64) { digests[path] += hash })
	c.to.digest(unchanged, func(path string, hash uint64) { digests[path] -= hash })
	for _, path := range slices.Sorted(maps.Keys(digests)) {
		list, _, inList := strings.Cut(path, "[]")
		wanted := slices.ContainsFunc(lists, func(list string) bool { return strings.HasPrefix(path, list) })
		if digests[path] != 0 && inList && wanted && ignored(path) && !ignored(list) {
			return path
		}
	}
	return ""
}

var digestSeed = maphash.MakeSeed()

// digest gives add a hash of each leaf of a value that is not blank, and the size of each map.
func (f *format) digest(data []byte, add func(path string, hash uint64)) {
	walk("", f.valueOf(data), func(path string, part reflect.Value) {
		switch {
		case !isLeaf(part.Type()) && part.Kind() == reflect.Map:
			add(path, uint64(part.Len()))
		case !isLeaf(part.Type()), part.IsZero(), part.Kind() == reflect.Slice && part.Len() == 0:
		default:
			encoded, _ := (*encoders{}.of(part.Type(), path))(nil, part, 0)
			add(path, maphash.Bytes(digestSeed, encoded))
		}
	})
}

// without returns a value with the parts at path left blank, or nil if that cannot be stored.
func (f *format) without(data []byte, path string) []byte {
	value := f.valueOf(data)
	if !value.IsValid() {
		return nil
	}
	walk("", value, func(at string, part reflect.Value) {
		if at == path {
			part.SetZero()
		}
	})
	data, _ = f.encode(value.Addr().Interface())
	return data
}

// walk visits v and each part of it, under the paths that a merger uses. Visit may change them.
func walk(path string, v reflect.Value, visit func(path string, part reflect.Value)) {
	if v.Kind() == reflect.Pointer {
		v = v.Elem()
	}
	if !v.IsValid() {
		return
	}
	visit(path, v)
	switch {
	case isLeaf(v.Type()):
	case v.Kind() == reflect.Struct:
		fields, _ := storedFields(v.Type(), path)
		for _, f := range fields {
			walk(f.path, v.FieldByIndex(f.index), visit)
		}
	case v.Kind() == reflect.Map:
		entry := reflect.New(v.Type().Elem()).Elem()
		for _, key := range v.MapKeys() {
			if stored := v.MapIndex(key); stored.IsValid() { // A key that is NaN finds nothing.
				entry.Set(stored)
				walk(path+"{}", entry, visit)
				v.SetMapIndex(key, entry)
			}
		}
	default:
		for i := range v.Len() {
			walk(path+"[]", v.Index(i), visit)
		}
	}
}
