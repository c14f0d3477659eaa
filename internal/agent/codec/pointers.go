package codec

import (
	"iter"
	"reflect"
	"strconv"
)

// Pointers yields each pointer that v is or holds, with a path that names its place, and then those behind it, up to
// a depth of pointers. It leaves out nil, and looks into no map or interface. v must be addressable, and each pointer can be set.
func Pointers(v reflect.Value, depth int) iter.Seq2[string, reflect.Value] {
	return func(yield func(string, reflect.Value) bool) { walkPointers("", v, depth, yield) }
}

func walkPointers(path string, v reflect.Value, depth int, yield func(string, reflect.Value) bool) bool {
	parts, part := 0, v.Index
	switch v.Kind() {
	case reflect.Pointer:
		if v.IsNil() || depth == 0 {
			return true
		}
		behind := v.Elem()
		return yield(path, reflect.NewAt(v.Type(), v.Addr().UnsafePointer()).Elem()) && walkPointers(path+"*", behind, depth-1, yield)
	case reflect.Struct:
		parts, part = v.NumField(), v.Field
	case reflect.Slice, reflect.Array:
		if v.Type().Elem().Kind() > reflect.Complex128 {
			parts = v.Len()
		}
	}
	for i := 0; i < parts && depth > 0; i++ {
		if !walkPointers(path+"."+strconv.Itoa(i), part(i), depth, yield) {
			return false
		}
	}
	return true
}
