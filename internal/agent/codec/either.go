package codec

import (
	"bytes"
	"reflect"
	"unsafe"
)

// A type with an unexported pointer may mean something by where that points: a sign by a sentinel, or a currency by
// a package's variable. A copy of its structure loses that, and its methods for marshalling restore it. But those
// may round or redact. So each value travels by its methods, unless they lose something and its structure does not.

// The first byte of such a value says which way it went.
const (
	byItsMethods = iota
	byItsStructure
)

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
}

// eitherWay returns the custom of a type that has methods, and whose structure can travel.
func eitherWay(t reflect.Type, methods *custom) *custom {
	plain := compiler{programs: map[reflect.Type]*program{}, plain: true}
	structure, err := plain.program(t, t.String())
	if err != nil {
		return methods
	}
	structure.finishRoot()
	e := either{t, methods, structure}
	return &custom{append: e.append, decode: e.decode}
}

func (e either) append(buf []byte, v unsafe.Pointer) ([]byte, error) {
	if data, better := e.marshal(v); better {
		return append(append(buf, byItsMethods), data...), nil
	}
	return encode(append(buf, byItsStructure), e.structure, v)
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
	case len(data) == 0 || data[0] > byItsStructure:
		return ErrCorrupt
	case data[0] == byItsMethods:
		return e.methods.decode(data[1:], v)
	}
	reflect.NewAt(e.typ, v).Elem().SetZero()
	return decode(data[1:], e.structure, v)
}
