package codec

import (
	"encoding/binary"
	"fmt"
	"reflect"
	"unsafe"
)

// chunkSize bounds an allocation that several strings share, so that keeping
// one small string of a large message does not keep the whole.
const chunkSize = 32 << 10

type decoder struct {
	budget
	data []byte
	next int
	// unclaimed is the input that no element has yet been counted on to fill.
	// Each element claims its least size before it is allocated, so allocation
	// is in proportion to the input, however the counts in it are nested.
	unclaimed int
	// chunk[used:] is free room for strings, and stringBytes what they still need.
	chunk       []byte
	used        int
	stringBytes int
	// errors is as in an encoder.
	errors *custom
}

// decode fills v, which must be zero.
func decode(data []byte, p *program, v unsafe.Pointer) error { return decodeWith(data, p, v, nil) }

func decodeWith(data []byte, p *program, v unsafe.Pointer, errors *custom) error {
	if len(data) > MaxSize {
		return ErrTooLarge
	}
	d := decoder{data: data, unclaimed: len(data), errors: errors}
	if p.strings {
		if header, ok := d.take(headerSize); ok {
			d.stringBytes = min(int(binary.LittleEndian.Uint32(header)), len(data))
		}
	}
	d.values(p, v, 1)
	if d.next != len(data) {
		d.corrupt("bytes are left over")
	}
	return d.err
}

func (d *decoder) corrupt(problem string) {
	if d.err == nil {
		d.err = fmt.Errorf("%w: %s at byte %d of %d", ErrCorrupt, problem, d.next, len(d.data))
	}
}

func (d *decoder) take(n int) ([]byte, bool) {
	if n > len(d.data)-d.next {
		d.corrupt("it is cut short")
		return nil, false
	}
	d.next += n
	return d.data[d.next-n : d.next], true
}

// number reads a length or a count. It is 0 on error.
func (d *decoder) number() int {
	n, width := binary.Uvarint(d.data[d.next:])
	if width <= 0 || n > MaxMemory+1 {
		d.corrupt("bad length")
		return 0
	}
	d.next += width
	return int(n)
}

// values reads n neighbouring values. It is the hot loop: it handles the common leaves
// itself, and meanwhile keeps its place in the input and in the chunk in registers.
func (d *decoder) values(p *program, first unsafe.Pointer, n int) {
	ops, size, next, used := p.ops, p.size, d.next, d.used
	for i := range uintptr(n) {
		for j := range ops {
			o := &ops[j]
			at, left := unsafe.Add(first, i*size+o.offset), len(d.data)-next
			if o.code == opBytes && o.length <= left {
				move(at, unsafe.Pointer(&d.data[next]), o.length)
				next += o.length
				continue
			}
			if o.code == opString && left > 0 && int(d.data[next]) < min(0x80, left, len(d.chunk)-used+1) {
				length := int(d.data[next])
				if length > 0 { // the value is zero already
					text := &d.chunk[used]
					move(unsafe.Pointer(text), unsafe.Pointer(&d.data[next+1]), length)
					*(*string)(at) = unsafe.String(text, length)
				}
				next, used = next+1+length, used+length
				continue
			}
			d.next, d.used = next, used
			d.leaf(o, at)
			if d.err != nil {
				return
			}
			next, used = d.next, d.used
		}
	}
	d.next, d.used = next, used
}

// carve returns text as a string in the chunk, which must have room for it.
func (d *decoder) carve(text []byte) string {
	if len(text) == 0 {
		return ""
	}
	room := d.chunk[d.used:]
	d.used += copy(room, text)
	return unsafe.String(&room[0], len(text))
}

func (d *decoder) leaf(o *op, at unsafe.Pointer) {
	switch o.code {
	case opBytes:
		d.corrupt("it is cut short")
	case opBool:
		if b, ok := d.take(1); ok && b[0] > 1 {
			d.corrupt("bad bool")
		} else if ok {
			*(*bool)(at) = b[0] == 1
		}
	case opString:
		*(*string)(at) = d.string()
	case opArray:
		d.values(o.elem, at, o.length)
	case opSlice:
		d.slice(o, at)
	case opPointer:
		d.pointer(o, at)
	case opMap:
		d.entries(o, at)
	case opUnion:
		d.variant(o, at)
	case opCustom:
		if data, ok := d.take(d.number()); ok && d.err == nil {
			if err := o.customOr(d.errors).decode(data, at); err != nil {
				d.fail(fmt.Errorf("%w: %s: %w", ErrCorrupt, o.typ, err))
			}
		}
	}
}

func (d *decoder) string() string {
	text, _ := d.take(d.number())
	if len(text) > len(d.chunk)-d.used {
		if len(text) > chunkSize/4 {
			d.stringBytes -= len(text)
			return string(text)
		}
		d.stringBytes -= d.used
		d.chunk, d.used = make([]byte, max(min(d.stringBytes, chunkSize), len(text))), 0
	}
	return d.carve(text)
}

// open reads a count and charges for that many elements. It reports false for
// nil and on error; otherwise the caller must call leave.
func (d *decoder) open(size uintptr, minWire int) (int, bool) {
	n := d.number() - 1
	if n < 0 {
		return 0, false
	}
	if d.unclaimed -= n * minWire; d.unclaimed < 0 {
		d.corrupt("a count exceeds the input")
	}
	return n, d.enter(n, size)
}

func (d *decoder) slice(o *op, at unsafe.Pointer) {
	n, ok := d.open(o.elem.size, o.elem.minWire)
	if !ok {
		return
	}
	if !o.elem.raw {
		first := o.elem.allocate(n)
		*(*sliceHeader)(at) = sliceHeader{first, n, n}
		d.values(o.elem, first, n)
	} else if memory, ok := d.take(n * int(o.elem.size)); ok {
		*(*sliceHeader)(at) = sliceHeader{cloneBytes(memory), n, n}
	}
	d.leave()
}

func (d *decoder) pointer(o *op, at unsafe.Pointer) {
	n, ok := d.open(o.elem.size, o.elem.minWire)
	if !ok {
		return
	}
	if n == 1 {
		fresh := o.elem.allocate(1)
		*(*unsafe.Pointer)(at) = fresh
		d.values(o.elem, fresh, 1)
	} else {
		d.corrupt("bad pointer")
	}
	d.leave()
}

func (d *decoder) entries(o *op, at unsafe.Pointer) {
	n, ok := d.open(o.key.size+o.elem.size, o.key.minWire+o.elem.minWire)
	if !ok {
		return
	}
	if n > 1 && o.key.minWire == 0 {
		d.corrupt("more entries than there are keys")
		n = 0
	}
	m := reflect.MakeMapWithSize(o.typ, n).UnsafePointer()
	for b := o.newBlock(n); n > 0 && d.err == nil; n -= b.room {
		part := min(n, b.room)
		d.values(o.key, b.keys, part)
		d.values(o.elem, b.elems, part)
		o.mover.store(b, m, part)
	}
	*(*unsafe.Pointer)(at) = m
	d.leave()
}

func (d *decoder) variant(o *op, at unsafe.Pointer) {
	switch index := d.number() - 1; {
	case index >= len(o.variants):
		d.corrupt("bad variant")
	case index >= 0:
		box := reflect.New(o.variants[index].typ)
		d.values(o.variants[index], box.UnsafePointer(), 1)
		o.value(at).Set(box.Elem())
	}
}
