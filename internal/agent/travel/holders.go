package travel

import (
	"reflect"
	"sync"
	"unsafe"
)

// A sentinel that is made at run time, as by fmt.Errorf, has another address in each process. What they share is
// the package-level variable that points to it. That tells two sentinels apart when their texts and fields do not.

// The linker defines these at the start of the binary, and at the bounds of the variables that may hold pointers.
var (
	//go:linkname textStart runtime.text
	textStart byte
	//go:linkname dataStart runtime.data
	dataStart byte
	//go:linkname dataEnd runtime.edata
	dataEnd byte
	//go:linkname bssStart runtime.bss
	bssStart byte
	//go:linkname bssEnd runtime.ebss
	bssEnd byte
)

const wordSize = unsafe.Sizeof(uintptr(0))

// wordAt reads a word of the binary's variables, which other goroutines may be changing. It is only compared.
//
//go:norace
//go:nocheckptr
func wordAt(at int64) uintptr { return *(*uintptr)(unsafe.Add(unsafe.Pointer(&anchor), at)) }

// mayBeInHeap reports whether a word could point to an object that was made at run time.
// The heap lies below a position-independent binary, and above any other.
func mayBeInHeap(word uintptr) bool {
	return word != 0 && word%4 == 0 && (word < uintptr(unsafe.Pointer(&textStart)) || word > uintptr(unsafe.Pointer(&bssEnd)))
}

// holders maps each address outside the binary to the places of the variables that
// held it when NoteSentinels was called, or else when the first error travelled.
var holders = sync.OnceValue(func() map[uintptr][]int64 {
	places := map[uintptr][]int64{}
	for _, section := range [][2]*byte{{&dataStart, &dataEnd}, {&bssStart, &bssEnd}} {
		for at, end := place(unsafe.Pointer(section[0])), place(unsafe.Pointer(section[1])); at+int64(wordSize) <= end; at += int64(wordSize) {
			if word := wordAt(at); mayBeInHeap(word) {
				places[word] = append(places[word], at)
			}
		}
	}
	return places
})

// NoteSentinels must be called once every package has been initialised, and before any module
// opens. The variables that hold errors at that moment are the same in every process.
func NoteSentinels() { holders() }

// copies gives each copy of a sentinel the holders of its original, so that a module
// which returns what errors.As gave it still returns that sentinel.
var copies tags[[]int64]

func noteCopy(v reflect.Value, holders []int64) {
	if len(holders) > 0 && v.Kind() == reflect.Pointer && !v.IsNil() && placeOf(v) == 0 {
		copies.set(v.UnsafePointer(), holders)
	}
}

// holdersOf returns the places of the package-level variables that point where v does, or
// to the original of which it is a copy, if v is a pointer made at run time.
func holdersOf(v reflect.Value) (places []int64) {
	if v.Kind() != reflect.Pointer || v.IsNil() {
		return nil
	}
	if noted, copied := copies.get(v.UnsafePointer()); copied {
		return noted
	}
	for _, at := range holders()[v.Pointer()] {
		if wordAt(at) == v.Pointer() {
			places = append(places, at)
		}
	}
	return places
}
