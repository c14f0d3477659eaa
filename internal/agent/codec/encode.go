package codec

import (
	"encoding/binary"
	"fmt"
	"reflect"
	"slices"
	"unsafe"

	"github.com/placewell/placewell/internal/transport/buffer"
)

// headerSize is the room for the total length of a message's strings.
const headerSize = 4

type encoder struct {
	budget
	// limit is the length that the buffer may reach.
	limit       int
	stringBytes int
	// errors, if set, moves the values of type error in place of their delegate.
	errors *custom
	// outgrown is set once the buffer is no longer the caller's.
	outgrown bool
}

const (
	// A buffer that must hold leastPooled bytes grows from the pool.
	leastPooled = 32 << 10
	// spareRoom is for the lengths and marks that are appended without a check.
	spareRoom = 64
)

// grow returns buf with room for n more bytes. Append alone would copy a large message five times, and leave as much garbage.
func (e *encoder) grow(buf []byte, n int) []byte {
	switch size := len(buf) + n + spareRoom; {
	case size <= cap(buf):
		return buf
	case size < leastPooled:
		return slices.Grow(buf, n)
	}
	larger := append(buffer.Get(max(len(buf)+n+spareRoom, len(buf)*3/2)).B, buf...)
	if e.outgrown {
		buffer.Recycle(buf)
	}
	e.outgrown = true
	return larger
}

func encode(buf []byte, p *program, v unsafe.Pointer) ([]byte, error) {
	return encodeWith(buf, p, v, nil)
}

func encodeWith(buf []byte, p *program, v unsafe.Pointer, errors *custom) ([]byte, error) {
	e := encoder{limit: len(buf) + MaxSize, errors: errors}
	out := buf
	if p.strings {
		out = binary.LittleEndian.AppendUint32(out, 0)
	}
	if out = e.values(out, p, v, 1); len(out) > e.limit {
		e.fail(ErrTooLarge)
	}
	if e.err != nil {
		return buf, e.err
	}
	if p.strings {
		binary.LittleEndian.PutUint32(out[len(buf):], uint32(e.stringBytes))
	}
	return out, nil
}

// values appends n neighbouring values. It is the hot loop: it handles the common
// leaves itself while the buffer has room.
func (e *encoder) values(buf []byte, p *program, first unsafe.Pointer, n int) []byte {
	if p.raw {
		return append(e.grow(buf, n*int(p.size)), unsafe.Slice((*byte)(first), n*int(p.size))...)
	}
	ops, size := p.ops, p.size
	for i := range uintptr(n) {
		for j := range ops {
			o := &ops[j]
			at, end := unsafe.Add(first, i*size+o.offset), len(buf)
			if o.code <= opBool && o.length < cap(buf)-end {
				buf = buf[:end+o.length]
				move(unsafe.Pointer(&buf[end]), at, o.length)
			} else if o.code == opString && len(*(*string)(at)) < min(0x80, cap(buf)-end-1) {
				s := *(*string)(at)
				buf = buf[:end+1+len(s)]
				buf[end] = byte(len(s))
				e.stringBytes += len(s)
				move(unsafe.Add(unsafe.Pointer(&buf[end]), 1), unsafe.Pointer(unsafe.StringData(s)), len(s))
			} else if buf = e.leaf(buf, o, at); e.err != nil {
				return buf
			}
		}
	}
	return buf
}

func (e *encoder) leaf(buf []byte, o *op, at unsafe.Pointer) []byte {
	switch o.code {
	case opBytes, opBool:
		return append(e.grow(buf, o.length), unsafe.Slice((*byte)(at), o.length)...)
	case opString:
		s := *(*string)(at)
		if len(s) > e.limit-len(buf) {
			e.fail(ErrTooLarge)
			return buf
		}
		e.stringBytes += len(s)
		return append(binary.AppendUvarint(e.grow(buf, len(s)), uint64(len(s))), s...)
	case opArray:
		return e.values(buf, o.elem, at, o.length)
	case opSlice:
		s := (*sliceHeader)(at)
		return e.elements(buf, o.elem, s.data, s.len)
	case opPointer:
		return e.elements(buf, o.elem, *(*unsafe.Pointer)(at), 1)
	case opMap:
		return e.entries(buf, o, o.value(at))
	case opUnion:
		return e.variant(buf, o, o.value(at))
	case opCustom:
		return e.custom(buf, o, at)
	}
	return buf
}

func (e *encoder) elements(buf []byte, p *program, first unsafe.Pointer, n int) []byte {
	if first == nil {
		return append(buf, 0)
	}
	if !e.enter(n, p.size) {
		return buf
	}
	buf = binary.AppendUvarint(buf, uint64(n)+1)
	if !p.raw {
		buf = e.grow(buf, n*p.minWire)
	}
	buf = e.values(buf, p, first, n)
	e.leave()
	return buf
}

func (e *encoder) entries(buf []byte, o *op, m reflect.Value) []byte {
	if m.IsNil() {
		return append(buf, 0)
	}
	if !e.enter(m.Len(), o.key.size+o.elem.size) {
		return buf
	}
	defer e.leave()
	if buf = binary.AppendUvarint(buf, uint64(m.Len())+1); m.Len() == 0 {
		return buf
	}
	// A copy of e goes to the heap, so that e does not for types without maps.
	buf = e.grow(buf, m.Len()*(o.key.minWire+o.elem.minWire))
	inner := struct {
		encoder
		buf []byte
	}{*e, buf}
	b := o.newBlock(m.Len())
	o.mover.load(b, m.UnsafePointer(), func(n int) bool {
		inner.checkKeys(o, b.keys, n)
		inner.buf = inner.values(inner.buf, o.key, b.keys, n)
		inner.buf = inner.values(inner.buf, o.elem, b.elems, n)
		return inner.err == nil
	})
	*e = inner.encoder
	return inner.buf
}

func (e *encoder) variant(buf []byte, o *op, union reflect.Value) []byte {
	if union.IsNil() {
		return append(buf, 0)
	}
	index, box, err := o.unbox(union)
	if err != nil {
		e.fail(err)
		return buf
	}
	return e.values(binary.AppendUvarint(buf, uint64(index)+1), o.variants[index], box.UnsafePointer(), 1)
}

// custom writes the length after the bytes are known, making room for it in the
// rare case that it takes more than one byte.
func (e *encoder) custom(buf []byte, o *op, at unsafe.Pointer) []byte {
	start := len(buf)
	out, err := o.customOr(e.errors).append(append(buf, 0), at)
	if err != nil {
		e.fail(fmt.Errorf("encoding %s: %w", o.typ, err))
		return buf
	}
	if len(out) > e.limit {
		e.fail(ErrTooLarge)
	}
	var length [binary.MaxVarintLen64]byte
	return slices.Replace(out, start, start+1, binary.AppendUvarint(length[:0], uint64(len(out)-start-1))...)
}
