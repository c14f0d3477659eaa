package codec

import (
	"fmt"
	"maps"
	"reflect"
	"unsafe"
)

// cloners copy the commonest maps without hashing their keys again, which package
// reflect cannot do. They are found by the types of key and element.
var cloners = map[[2]reflect.Type]func(m unsafe.Pointer) unsafe.Pointer{}

func init() {
	addCloners[string]()
	addCloners[int]()
	addCloners[int64]()
}

func addCloners[K comparable]() {
	addCloner[K, string]()
	addCloner[K, int]()
	addCloner[K, int64]()
	addCloner[K, float64]()
	addCloner[K, bool]()
	addCloner[K, struct{}]()
}

func addCloner[K comparable, E any]() {
	cloners[[2]reflect.Type{reflect.TypeFor[K](), reflect.TypeFor[E]()}] = func(m unsafe.Pointer) unsafe.Pointer {
		fresh := maps.Clone(*(*map[K]E)(unsafe.Pointer(&m)))
		return *(*unsafe.Pointer)(unsafe.Pointer(&fresh))
	}
}

// A copier turns a shallow copy into a deep one in place, by replacing each
// thing that it shares with the original.
type copier struct{ budget }

func detach(p *program, v unsafe.Pointer) error {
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
	if n := s.len; o.elem.raw {
		cloneSlice(at, n, unsafe.Slice((*byte)(s.data), n*int(o.elem.size)))
	} else {
		c.values(o.elem, o.copySlice(at), n)
	}
	c.leave()
}

func (c *copier) pointer(o *op, at *unsafe.Pointer) {
	if *at == nil || !c.enter(1, o.elem.size) {
		return
	}
	fresh := reflect.New(o.elem.typ)
	fresh.Elem().Set(reflect.NewAt(o.elem.typ, *at).Elem())
	*at = fresh.UnsafePointer()
	c.values(o.elem, *at, 1)
	c.leave()
}

func (c *copier) entries(o *op, at unsafe.Pointer) {
	old := o.value(at)
	if old.IsNil() || !c.enter(old.Len(), o.key.size+o.elem.size) {
		return
	}
	defer c.leave()
	if o.clone != nil {
		*(*unsafe.Pointer)(at) = o.clone(*(*unsafe.Pointer)(at))
		return
	}
	m, entry := reflect.MakeMapWithSize(o.typ, old.Len()), o.entry()
	for it := old.MapRange(); c.err == nil && it.Next(); {
		entry.load(it)
		c.values(o.key, entry.keyAt, 1)
		c.values(o.elem, entry.elemAt, 1)
		m.SetMapIndex(entry.key, entry.elem)
	}
	*(*unsafe.Pointer)(at) = m.UnsafePointer()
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
