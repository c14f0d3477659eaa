package travel

import (
	"encoding/binary"
	"hash/crc32"
	"reflect"
	"runtime"
	"sync"
	"unsafe"
)

// A place is an address in the binary, counted from anchor so that it does not
// depend on where the binary was loaded.
var anchor = int64(1)

func origin() int64 { return int64(uintptr(unsafe.Pointer(&anchor))) }

func place(p unsafe.Pointer) int64 { return int64(uintptr(p)) - origin() }

// wordsOf returns the type and the address that an interface consists of.
func wordsOf(v any) [2]unsafe.Pointer { return *(*[2]unsafe.Pointer)(unsafe.Pointer(&v)) }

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

// A variable names one of the binary's own, so that a pointer to it arrives as a
// pointer to the receiver's. The zero value names none.
type variable struct {
	Place int64
	// Check ties the place to the pointer's type, so that a damaged or misplaced one
	// is not followed. It does not guard against the sender, which is this very build.
	Check uint32
}

func checkOf(at int64, pointer reflect.Type) uint32 {
	return crc32.ChecksumIEEE(binary.AppendVarint(binary.AppendVarint(nil, at), placeOfType(pointer)))
}

func variableOf(pointer reflect.Value) variable {
	if at := placeOf(pointer); at != 0 {
		return variable{at, checkOf(at, pointer.Type())}
	}
	return variable{}
}

// find returns a pointer of the given type to the variable, or the zero Value.
// The variable may lie in another section than anchor, which checkptr would refuse.
//
//go:nocheckptr
func (v variable) find(pointer reflect.Type) reflect.Value {
	if v.Place == 0 || v.Check != checkOf(v.Place, pointer) {
		return reflect.Value{}
	}
	found := reflect.NewAt(pointer.Elem(), unsafe.Add(unsafe.Pointer(&anchor), v.Place)).Convert(pointer)
	if placeOf(found) != v.Place {
		return reflect.Value{}
	}
	return found
}

// typeAt returns the binary's type at a place, or nil. The place is only looked up.
func typeAt(at int64) reflect.Type { return allTypes()[at] }

// allTypes returns the binary's types by their places. The linker lists the types
// without names, and keeps *T for each T with one.
var allTypes = sync.OnceValue(func() map[int64]reflect.Type {
	types := map[int64]reflect.Type{}
	sections, offsets := typelinks()
	for i, section := range sections {
		for _, offset := range offsets[i] {
			var value any
			*(*unsafe.Pointer)(unsafe.Pointer(&value)) = unsafe.Add(section, offset)
			t := reflect.TypeOf(value)
			types[placeOfType(t)] = t
			if t.Kind() == reflect.Pointer {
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
