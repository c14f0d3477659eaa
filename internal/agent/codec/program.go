package codec

import (
	"reflect"
	"slices"
	"sync"
)

// The wire format. A count is a uvarint: 0 for nil, else the length plus one.
//
//	message   [4 bytes: total length of its strings, if the type can have any] value
//	numbers   as in memory, without padding
//	bool      0 or 1
//	string    uvarint length, bytes
//	slice     count, elements
//	pointer   count (0 or 2), element
//	map       count, then for each block its keys and then its elements
//	union     uvarint 0 for nil or the variant's index plus one, variant
//	custom    uvarint length, bytes

// A program is the compiled form of a type: its leaves, in order of offset, with
// nested structs flattened and neighbouring numbers merged into one run.
type program struct {
	typ  reflect.Type
	size uintptr
	ops  []op
	// shared holds the ops whose memory an assignment does not copy.
	shared []op
	// linked is set if those are all slices and pointers.
	linked bool
	// minWire is the least that a value takes on the wire.
	minWire int
	// raw is set if a value's memory is its encoding.
	raw bool
	// strings is set if a value may reach a string.
	strings bool
	// locks is set if it may reach a type that has a lock, and travels by its methods.
	locks bool
	// scratch holds pointers to zero values, for Codec.borrow.
	scratch sync.Pool
}

func newProgram(t reflect.Type) *program {
	return &program{typ: t, size: t.Size()}
}

type opCode uint8

const (
	opBytes opCode = iota
	opBool
	opString
	opArray
	opSlice
	opPointer
	opMap
	opUnion
	opCustom
	opScratch // is not sent, and arrives as zero
)

// An op handles the leaf at one offset.
type op struct {
	code   opCode
	offset uintptr
	// length counts bytes for opBytes and opBool, and elements for opArray.
	length int
	typ    reflect.Type
	view
	key, elem *program
	mover     mover // for a map
	// checksKeys is set for a map whose keys may differ from their copies.
	checksKeys bool
	variants   []*program
	custom     *custom
}

func (p *program) flat() bool { return len(p.shared) == 0 }

// add appends o, merging it with a run of bytes that it continues.
func (p *program) add(o op) {
	if last := len(p.ops) - 1; o.code == opBytes && last >= 0 {
		if run := &p.ops[last]; run.code == opBytes && run.offset+uintptr(run.length) == o.offset {
			run.length += o.length
			return
		}
	}
	if o.typ != nil {
		o.view = viewOf(o.typ)
	}
	p.ops = append(p.ops, o)
}

// finish derives what follows from ops alone. It looks into no other program but
// an array's element, which cannot be recursive and so is already finished.
func (p *program) finish() {
	for _, o := range p.ops {
		switch o.code {
		case opBytes:
			p.minWire += o.length
		case opArray:
			p.minWire += o.length * o.elem.minWire
		case opScratch:
		default:
			p.minWire++
		}
		if o.code > opArray || o.code == opArray && !o.elem.flat() {
			p.shared = append(p.shared, o)
		}
	}
	p.linked = !slices.ContainsFunc(p.shared, func(o op) bool { return o.code != opSlice && o.code != opPointer })
	p.raw = p.size == 0 || len(p.ops) == 1 && p.ops[0].code == opBytes && uintptr(p.ops[0].length) == p.size
}

// finishRoot derives what follows from all the programs that p reaches, which must be finished.
func (p *program) finishRoot() {
	p.strings = p.reaches(func(o op) bool { return o.code == opString }, map[*program]bool{})
	p.locks = p.reaches(op.marshalsLock, map[*program]bool{})
}

func (p *program) reaches(wanted func(op) bool, seen map[*program]bool) bool {
	if p == nil || seen[p] {
		return false
	}
	seen[p] = true
	reaches := func(p *program) bool { return p.reaches(wanted, seen) }
	return slices.ContainsFunc(p.ops, func(o op) bool {
		return wanted(o) || reaches(o.key) || reaches(o.elem) || slices.ContainsFunc(o.variants, reaches)
	})
}

// A budget holds one walk to the limits. Encoding, decoding and copying charge
// it alike, so that they fail on the same values.
type budget struct {
	depth, memory int
	err           error
}

// enter charges for going into n elements of size bytes. If it returns true,
// the caller must call leave.
func (b *budget) enter(n int, size uintptr) bool {
	switch {
	case b.err != nil:
	case b.depth >= MaxDepth:
		b.err = ErrTooDeep
	case n > MaxMemory || b.memory+n*max(int(size), 1) > MaxMemory:
		b.err = ErrTooLarge
	default:
		b.depth++
		b.memory += n * max(int(size), 1)
		return true
	}
	return false
}

func (b *budget) leave() { b.depth-- }

func (b *budget) fail(err error) {
	if b.err == nil {
		b.err = err
	}
}
