package codec

import (
	"reflect"
	"unsafe"
)

// sliceHeader is the layout of every slice.
type sliceHeader struct {
	data     unsafe.Pointer
	len, cap int
}

// face is the layout of an interface.
type face struct{ typ, data unsafe.Pointer }

// makeSlice makes s a slice of n zero values, which is never nil. Growing it in place
// spares the header that reflect.MakeSlice would allocate.
func (p *program) makeSlice(s *sliceHeader, n int) reflect.Value {
	*s = sliceHeader{data: unsafe.Pointer(new(struct{}))}
	slice := p.several.value(unsafe.Pointer(s))
	slice.Grow(n)
	s.len, s.cap = n, n
	return slice
}

// allocate returns n neighbouring zero values.
func (p *program) allocate(n int) unsafe.Pointer {
	var s sliceHeader
	return p.makeSlice(&s, n).UnsafePointer()
}

// cloneSlice replaces s with a shallow copy, which is never nil.
func (p *program) cloneSlice(s *sliceHeader) {
	old := *s
	if p.raw {
		*s = sliceHeader{cloneBytes(unsafe.Slice((*byte)(old.data), old.len*int(p.size))), old.len, old.len}
	} else {
		reflect.Copy(p.makeSlice(s, old.len), p.several.value(unsafe.Pointer(&old)))
	}
}

// clone returns a shallow copy of one value.
func (p *program) clone(at unsafe.Pointer) unsafe.Pointer {
	if p.raw {
		return cloneBytes(unsafe.Slice((*byte)(at), p.size))
	}
	fresh := reflect.New(p.typ)
	fresh.Elem().Set(p.one.value(at))
	return fresh.UnsafePointer()
}

// cloneBytes copies raw values, which saves clearing their memory first. Go aligns
// an allocation whose size is a multiple of an alignment to that alignment.
func cloneBytes(memory []byte) unsafe.Pointer {
	fresh := make([]byte, len(memory))
	copy(fresh, memory)
	return unsafe.Pointer(unsafe.SliceData(fresh))
}

// A view makes reflect's values of one type. It is the type of a pointer to that.
type view struct{ pointerType unsafe.Pointer }

func viewOf(t reflect.Type) view {
	pointer := reflect.Zero(reflect.PointerTo(t)).Interface()
	return view{(*face)(unsafe.Pointer(&pointer)).typ}
}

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
