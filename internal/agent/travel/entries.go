package travel

import (
	"bytes"
	"hash/maphash"
	"reflect"
	"unsafe"
)

// Go ends the process if an iteration finds a map's header marked by a write. Nothing tells which
// lock guards a map in an error, so it is iterated through a private copy of its header, which no
// write marks. The tables that the header leads to are never freed or resized in place, so that
// stays within them. It may miss entries or tear them, so they count only if two passes agree.
//
// That is no proof. A writer that is paused between the words of one value leaves it torn in both
// passes. A map is far more often seen to change than that, and is then never read again.

// restless marks the maps that have been seen to change.
var restless tags[struct{}]

// mapHeader is the type that a map points to. It and its mark are found by name, so a Go release that moves
// them does no harm. If one renames them it is nil, and maps are read in place, as a range loop reads them.
var mapHeader = func() reflect.Type {
	pointer := fieldType(fieldType(reflect.TypeFor[reflect.MapIter](), "hiter"), "m")
	if pointer == nil || pointer.Kind() != reflect.Pointer || fieldType(pointer.Elem(), writeMark) == nil {
		return nil
	}
	return pointer.Elem()
}()

const writeMark = "writing"

// fieldType returns the type of a struct's field, or nil if t is no struct with such a field.
func fieldType(t reflect.Type, name string) reflect.Type {
	if t == nil || t.Kind() != reflect.Struct {
		return nil
	}
	field, _ := t.FieldByName(name)
	return field.Type
}

// entriesOf returns shallow copies of the keys and elements of a map that is not nil, as two
// slices. It fails if the map has more than limit entries, or has ever changed while it was read.
func entriesOf(m reflect.Value, limit int) (keys, elems reflect.Value, still bool) {
	if _, seen := restless.get(m.UnsafePointer()); seen || m.Len() > limit {
		return keys, elems, false
	}
	var first, second pass
	safely(func() { first, second = passOver(m, limit), passOver(m, limit) })
	if still = first.complete && second.complete && first.digest == second.digest; !still {
		restless.set(m.UnsafePointer(), struct{}{})
	}
	return second.keys, second.elems, still
}

// A pass is one reading of a map.
type pass struct {
	keys, elems reflect.Value
	// digest covers the memory of the entries, in any order, and follows no pointer.
	digest   uint64
	complete bool
}

var digestSeed = maphash.MakeSeed()

func passOver(live reflect.Value, limit int) (p pass) {
	m := withOwnHeader(live)
	if !m.IsValid() || m.Len() > limit {
		return p
	}
	n, seen := m.Len(), 0
	p.keys, p.elems = reflect.MakeSlice(reflect.SliceOf(m.Type().Key()), n, n), reflect.MakeSlice(reflect.SliceOf(m.Type().Elem()), n, n)
	for entry := m.MapRange(); entry.Next(); seen++ {
		if seen == n {
			return p
		}
		key, elem := p.keys.Index(seen), p.elems.Index(seen)
		key.SetIterKey(entry)
		elem.SetIterValue(entry)
		p.digest += maphash.Comparable(digestSeed, [2]uint64{maphash.Bytes(digestSeed, memoryOf(key)), maphash.Bytes(digestSeed, memoryOf(elem))})
	}
	p.complete = seen == n
	return p
}

// withOwnHeader returns a map that shares the tables of m, or the zero Value if m is being written.
// Copies from before and after a moment with no write are equal only if neither is torn.
func withOwnHeader(m reflect.Value) reflect.Value {
	if mapHeader == nil {
		return m
	}
	live := reflect.NewAt(mapHeader, m.UnsafePointer()).Elem()
	var copies [3]reflect.Value
	for i := range copies {
		copies[i] = reflect.New(mapHeader).Elem()
		copies[i].Set(live)
		if !copies[i].FieldByName(writeMark).IsZero() || !bytes.Equal(memoryOf(copies[i]), memoryOf(copies[0])) {
			return reflect.Value{}
		}
	}
	header := copies[0].Addr().UnsafePointer()
	return reflect.NewAt(m.Type(), unsafe.Pointer(&header)).Elem()
}

func memoryOf(v reflect.Value) []byte {
	return unsafe.Slice((*byte)(v.Addr().UnsafePointer()), v.Type().Size())
}
