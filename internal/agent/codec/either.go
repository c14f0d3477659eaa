package codec

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
	"unsafe"

	"github.com/placewell/placewell/internal/base/field"
)

// A type with an unexported pointer may mean something by where that points: a sign by a sentinel, or a currency by
// a package's variable. A copy of its structure loses that, and its methods for marshalling restore it. But those
// may round or redact. So each value travels by its methods, unless they lose something and its structure does not.
// If both lose something, its structure travels, and takes the pointers that its methods restore.

// The first byte of such a value says which way it went.
const (
	byItsMethods = iota
	byItsStructure
	byBoth // the methods' bytes, the paths of the pointers that they restore, and the structure
)

// restoredDepth is how many pointers deep a restored one is looked for.
const restoredDepth = 4

type hiding struct {
	t      reflect.Type
	hidden bool
}

// hidesPointer reports whether a t reaches a pointer through an unexported field. Hidden says that t itself lies in one.
func hidesPointer(t reflect.Type, hidden bool, seen map[hiding]bool) bool {
	if seen[hiding{t, hidden}] || delegated(t) != nil {
		return false
	}
	seen[hiding{t, hidden}] = true
	switch t.Kind() {
	case reflect.Pointer:
		return hidden || hidesPointer(t.Elem(), hidden, seen)
	case reflect.Map:
		return hidesPointer(t.Key(), hidden, seen) || hidesPointer(t.Elem(), hidden, seen)
	case reflect.Slice, reflect.Array:
		return hidesPointer(t.Elem(), hidden, seen)
	case reflect.Struct:
		for f := range t.Fields() {
			if hidesPointer(f.Type, hidden || !f.IsExported(), seen) {
				return true
			}
		}
	}
	return false
}

type either struct {
	typ       reflect.Type
	methods   *custom
	structure *program
	// partial is set if the methods may be those of an embedded field, and so are trusted only with pointers.
	partial bool
}

// eitherWay returns the custom of a type that has methods, and whose structure can travel.
func eitherWay(t reflect.Type, methods *custom) *custom {
	plain := compiler{programs: map[reflect.Type]*program{}, plain: true}
	structure, err := plain.program(t, t.String())
	if err != nil {
		return methods
	}
	structure.finishRoot()
	return either{t, methods, structure, false}.custom()
}

// bothWays is eitherWay for a struct whose methods may have been promoted. It returns nil if it has none, or hides no pointer.
func (c *compiler) bothWays(t reflect.Type) *custom {
	methods := methodsOf(t, func(t, methods reflect.Type) bool { return reflect.PointerTo(t).Implements(methods) })
	if methods == nil || c.plain || slices.Contains(c.within, t) || !hidesPointer(t, false, map[hiding]bool{}) {
		return nil
	}
	inner := compiler{programs: map[reflect.Type]*program{}, within: append(slices.Clip(c.within), t)}
	structure, err := inner.program(t, t.String())
	if err != nil {
		return nil
	}
	structure.finishRoot()
	return either{t, methods, structure, true}.custom()
}

func (e either) custom() *custom { return &custom{append: e.append, decode: e.decode} }

func (e either) append(buf []byte, v unsafe.Pointer) ([]byte, error) {
	data, better := e.marshal(v)
	if better && !e.partial {
		return append(append(buf, byItsMethods), data...), nil
	}
	var paths []string
	if restored := e.restored(data); len(restored) > 0 {
		for path, p := range Pointers(reflect.NewAt(e.typ, v).Elem(), restoredDepth) {
			behindLast := len(paths) > 0 && strings.HasPrefix(path, paths[len(paths)-1]+"*")
			if !behindLast && restored[path].Equal(p) {
				paths = append(paths, path)
			}
		}
	}
	if paths == nil {
		return encode(append(buf, byItsStructure), e.structure, v)
	}
	return encode(field.AppendBytes(field.AppendBytes(append(buf, byBoth), data), strings.Join(paths, " ")), e.structure, v)
}

// restored returns the pointers of the value that the methods make of data, by their paths.
func (e either) restored(data []byte) map[string]reflect.Value {
	defer func() { _ = recover() }() // A method that is promoted from a pointer runs on nil.
	made := reflect.New(e.typ)
	if len(data) == 0 || e.methods.decode(data, made.UnsafePointer()) != nil {
		return nil
	}
	return maps.Collect(Pointers(made.Elem(), restoredDepth))
}

// marshal returns what the methods make of a value, if that is to travel. They need not work on every value, such as the zero one.
func (e either) marshal(v unsafe.Pointer) (data []byte, better bool) {
	defer func() { _ = recover() }()
	original, other := reflect.NewAt(e.typ, v), reflect.New(e.typ)
	data, err := e.methods.append(nil, v)
	if err != nil || e.methods.decode(data, other.UnsafePointer()) != nil {
		return nil, false
	}
	if reflect.DeepEqual(original.Interface(), other.Interface()) {
		return data, true
	}
	other.Elem().Set(original.Elem())
	if detach(e.structure, other.UnsafePointer()) != nil {
		return data, true // It has a cycle, which only its methods can carry.
	}
	again, err := e.methods.append(nil, other.UnsafePointer())
	return data, err != nil || !bytes.Equal(again, data)
}

func (e either) decode(data []byte, v unsafe.Pointer) error {
	switch {
	case len(data) == 0 || data[0] > byBoth:
		return ErrCorrupt
	case data[0] == byItsMethods:
		return e.methods.decode(data[1:], v)
	}
	value := reflect.NewAt(e.typ, v).Elem()
	if value.SetZero(); data[0] == byItsStructure {
		return decode(data[1:], e.structure, v)
	}
	in := field.Read(data[1:])
	restored, paths := e.restored(in.Bytes()), strings.Fields(string(in.Bytes()))
	if err := cmp.Or(decode(in.Rest(), e.structure, v), in.End()); err != nil {
		return err
	}
	copied := maps.Collect(Pointers(value, restoredDepth))
	for _, path := range paths {
		if !restored[path].IsValid() || !copied[path].IsValid() {
			return fmt.Errorf("the methods of %v restore a pointer in one process, and not in another", e.typ)
		}
		copied[path].Set(restored[path])
	}
	return nil
}
