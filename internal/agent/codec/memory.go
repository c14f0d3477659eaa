package codec

import (
	"reflect"
	"unsafe"
)

// Package reflect checks its arguments at each step, which costs more than a small
// allocation. These are the runtime's functions beneath it, whose names and types Go
// has promised to keep (go.dev/issue/67401).

//go:linkname newArray reflect.unsafe_NewArray
func newArray(typ unsafe.Pointer, n int) unsafe.Pointer

//go:linkname copyElements reflect.typedslicecopy
//go:noescape
func copyElements(typ unsafe.Pointer, to, from sliceHeader) int

// sliceHeader is the layout of every slice.
type sliceHeader struct {
	data     unsafe.Pointer
	len, cap int
}

// face is the layout of an interface.
type face struct{ typ, data unsafe.Pointer }

// runtimeType returns the runtime's description of t.
func runtimeType(t reflect.Type) unsafe.Pointer { return (*face)(unsafe.Pointer(&t)).data }

// allocate returns n neighbouring zero values. The result is never nil.
func (p *program) allocate(n int) unsafe.Pointer { return newArray(runtimeType(p.typ), n) }

// clone returns a shallow copy of n neighbouring values. The result is never nil.
func (p *program) clone(first unsafe.Pointer, n int) unsafe.Pointer {
	if p.raw {
		return cloneBytes(unsafe.Slice((*byte)(first), n*int(p.size)))
	}
	fresh := p.allocate(n)
	copyElements(runtimeType(p.typ), sliceHeader{fresh, n, n}, sliceHeader{first, n, n})
	return fresh
}

// cloneBytes copies raw values, which saves clearing their memory first. Go aligns
// an allocation whose size is a multiple of an alignment to that alignment.
func cloneBytes(memory []byte) unsafe.Pointer {
	fresh := make([]byte, len(memory))
	copy(fresh, memory)
	return unsafe.Pointer(unsafe.SliceData(fresh))
}

// stay returns v without making the compiler move *v to the heap. Its result must not be
// stored outside the stack, which holds for every walk of a linked program.
func stay[T any](v *T) unsafe.Pointer { return hide(unsafe.Pointer(v)) }

// hide must make no call while the address is a number, since the stack may move in one. The directives keep -race from adding any.
//
//go:norace
//go:nocheckptr
func hide(p unsafe.Pointer) unsafe.Pointer {
	address := uintptr(p)
	return *(*unsafe.Pointer)(unsafe.Pointer(&address))
}

// A view makes reflect's values of one type. It is the type of a pointer to that.
type view struct{ pointerType unsafe.Pointer }

func viewOf(t reflect.Type) view { return view{runtimeType(reflect.PointerTo(t))} }

// value returns what is at p, which can be set even if its field is unexported.
// It is reflect.NewAt without the search for the pointer's type in a shared map.
func (v view) value(p unsafe.Pointer) reflect.Value {
	pointer := face{v.pointerType, p}
	return reflect.ValueOf(*(*any)(unsafe.Pointer(&pointer))).Elem()
}

// move copies n bytes. It is inlined, so the commonest sizes make no call.
func move(to, from unsafe.Pointer, n int) {
	switch n {
	case 16:
		*(*[16]byte)(to) = *(*[16]byte)(from)
	case 8:
		*(*[8]byte)(to) = *(*[8]byte)(from)
	default:
		copy(unsafe.Slice((*byte)(to), n), unsafe.Slice((*byte)(from), n))
	}
}
