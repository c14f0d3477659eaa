package travel

import (
	"reflect"
	"runtime"
	"sync"
	"unsafe"
)

// A place is an address in the binary, counted from anchor so that it does not
// depend on where the binary was loaded. A place that arrives from outside is
// only ever compared or looked up, never followed.
var anchor = int64(1)

func place(p unsafe.Pointer) int64 {
	return int64(uintptr(p)) - int64(uintptr(unsafe.Pointer(&anchor)))
}

func placeOfType(t reflect.Type) int64 { return place(reflect.ValueOf(t).UnsafePointer()) }

// placeOf returns the place of the variable that v points to, or 0 if v is not a
// pointer or the variable was made at run time.
func placeOf(v reflect.Value) (at int64) {
	const largestBinary = 1 << 31
	if v.Kind() != reflect.Pointer || v.IsNil() {
		return 0
	}
	p := v.UnsafePointer()
	if max(place(p), -place(p)) > largestBinary {
		return 0
	}
	// The heap may start near the binary. Only a variable that can never be
	// freed gets an empty Cleanup.
	safely(func() {
		cleanup := runtime.AddCleanup((*byte)(p), func(struct{}) {}, struct{}{})
		if cleanup == (runtime.Cleanup{}) {
			at = place(p)
		}
		cleanup.Stop()
	})
	return at
}

// errorTypes returns the binary's error types by their places. The linker lists
// pointer types, and keeps *T for each T with methods.
var errorTypes = sync.OnceValue(func() map[int64]reflect.Type {
	types := map[int64]reflect.Type{}
	sections, offsets := typelinks()
	for i, section := range sections {
		for _, offset := range offsets[i] {
			var value any
			*(*unsafe.Pointer)(unsafe.Pointer(&value)) = unsafe.Add(section, offset)
			t := reflect.TypeOf(value)
			if t.Kind() != reflect.Pointer || !t.Implements(errorType) {
				continue
			}
			types[placeOfType(t)] = t
			if t.Elem().Implements(errorType) {
				types[placeOfType(t.Elem())] = t.Elem()
			}
		}
	}
	return types
})

// The runtime keeps this function for outside users; see go.dev/issue/67401.
//
//go:linkname typelinks reflect.typelinks
func typelinks() (sections []unsafe.Pointer, offsets [][]int32)
