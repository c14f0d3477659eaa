package codec

import (
	"fmt"
	"reflect"
	"unsafe"
)

// A copier turns a shallow copy into a deep one in place, by replacing each
// thing that it shares with the original.
type copier struct{ budget }

func detach(p *program, v unsafe.Pointer) error {
	if p.locks {
		return recode(p, v)
	}
	var c copier
	c.values(p, v, 1)
	return c.err
}

func (c *copier) values(p *program, first unsafe.Pointer, n int) {
	if p.flat() {
		return
	}
	for i := 0; i < n && c.err == nil; i++ {
		for j := range p.shared {
			o := &p.shared[j]
			c.leaf(o, unsafe.Add(first, uintptr(i)*p.size+o.offset))
		}
	}
}

func (c *copier) leaf(o *op, at unsafe.Pointer) {
	switch o.code {
	case opArray:
		c.values(o.elem, at, o.length)
	case opSlice:
		c.slice(o, at)
	case opPointer:
		c.pointer(o, (*unsafe.Pointer)(at))
	case opMap:
		c.entries(o, at)
	case opUnion:
		c.variant(o, o.value(at))
	case opCustom:
		if err := o.custom.detach(at); err != nil {
			c.fail(fmt.Errorf("copying %s: %w", o.typ, err))
		}
	case opScratch:
		o.value(at).SetZero()
	}
}

func (c *copier) slice(o *op, at unsafe.Pointer) {
	s := (*sliceHeader)(at)
	if s.data == nil || !c.enter(s.len, o.elem.size) {
		return
	}
	*s = sliceHeader{o.elem.clone(s.data, s.len), s.len, s.len}
	c.values(o.elem, s.data, s.len)
	c.leave()
}

func (c *copier) pointer(o *op, at *unsafe.Pointer) {
	if *at == nil || !c.enter(1, o.elem.size) {
		return
	}
	*at = o.elem.clone(*at, 1)
	c.values(o.elem, *at, 1)
	c.leave()
}

func (c *copier) entries(o *op, at unsafe.Pointer) {
	old := o.value(at)
	if old.IsNil() || !c.enter(old.Len(), o.key.size+o.elem.size) {
		return
	}
	defer c.leave()
	if whole, ok := o.mover.(cloner); ok && o.key.flat() && o.elem.flat() {
		whole.clone(at)
		return
	}
	// A copy of c goes to the heap, so that c does not for types without maps.
	inner, b, fresh := *c, o.newBlock(old.Len()), reflect.MakeMapWithSize(o.typ, old.Len()).UnsafePointer()
	o.mover.load(b, old.UnsafePointer(), func(n int) bool {
		inner.checkKeys(o, b.keys, n)
		inner.values(o.key, b.keys, n)
		inner.values(o.elem, b.elems, n)
		o.mover.store(b, fresh, n)
		return inner.err == nil
	})
	*c, *(*unsafe.Pointer)(at) = inner, fresh
}

func (c *copier) variant(o *op, union reflect.Value) {
	if union.IsNil() {
		return
	}
	index, box, err := o.unbox(union)
	if err != nil {
		c.fail(err)
		return
	}
	c.values(o.variants[index], box.UnsafePointer(), 1)
	union.Set(box.Elem())
}
