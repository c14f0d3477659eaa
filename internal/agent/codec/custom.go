package codec

import (
	"bytes"
	"encoding"
	"reflect"
	"sync"
	"unsafe"
)

// A custom moves a type that cannot travel by its structure.
type custom struct {
	append func(buf []byte, v unsafe.Pointer) ([]byte, error)
	// decode replaces the value at v, and must not keep data.
	decode func(data []byte, v unsafe.Pointer) error
	// arrive, if set, is a quicker way to the result of append and decode.
	arrive func(v unsafe.Pointer)
}

func (c *custom) detach(v unsafe.Pointer) error {
	if c.arrive != nil {
		c.arrive(v)
		return nil
	}
	data, err := c.append(nil, v)
	if err != nil {
		return err
	}
	return c.decode(data, v)
}

// delegates maps a reflect.Type to its *custom.
var delegates sync.Map

// Delegate makes every T, which may be an interface type, travel by the given
// functions. It must be called during initialisation, before any codec that
// reaches T is made. decode must not keep its input, and both must bound their
// own recursion.
func Delegate[T any](encode func(buf []byte, v T) ([]byte, error), decode func(data []byte) (T, error)) {
	delegates.Store(reflect.TypeFor[T](), customOf(encode, decode))
}

func customOf[T any](encode func([]byte, T) ([]byte, error), decode func([]byte) (T, error)) *custom {
	return &custom{
		append: func(buf []byte, v unsafe.Pointer) ([]byte, error) { return encode(buf, *(*T)(v)) },
		decode: func(data []byte, v unsafe.Pointer) (err error) {
			*(*T)(v), err = decode(data)
			return err
		},
	}
}

func delegated(t reflect.Type) *custom {
	if c, ok := delegates.Load(t); ok {
		return c.(*custom)
	}
	return timeCustom(t)
}

// customOr returns errors if that is set and the op is for a value of type error, and otherwise the op's own custom.
func (o *op) customOr(errors *custom) *custom {
	if errors != nil && o.typ == reflect.TypeFor[error]() {
		return errors
	}
	return o.custom
}

type binaryValue interface {
	encoding.BinaryMarshaler
	encoding.BinaryUnmarshaler
}

type textValue interface {
	encoding.TextMarshaler
	encoding.TextUnmarshaler
}

// marshaller returns a custom that uses t's own methods, if it has any.
func marshaller(t reflect.Type) *custom { return methodsOf(t, MarshalsWhole) }

func methodsOf(t reflect.Type, has func(t, methods reflect.Type) bool) *custom {
	switch {
	case has(t, reflect.TypeFor[binaryValue]()):
		return byMethods(t, binaryValue.MarshalBinary, binaryValue.UnmarshalBinary)
	case has(t, reflect.TypeFor[textValue]()):
		return byMethods(t, textValue.MarshalText, textValue.UnmarshalText)
	}
	return nil
}

// MarshalsWhole reports whether *t implements the interface methods in a way
// that can be trusted with all of t. Methods that may have been promoted from an
// embedded field cannot: they would leave out the other fields, or run on nil.
func MarshalsWhole(t, methods reflect.Type) bool {
	if !reflect.PointerTo(t).Implements(methods) {
		return false
	}
	if t.Kind() == reflect.Struct {
		for f := range t.Fields() {
			promotes := f.Anonymous && (f.Type.Implements(methods) || reflect.PointerTo(f.Type).Implements(methods))
			if promotes && (t.NumField() > 1 || !MarshalsWhole(f.Type, methods)) {
				return false
			}
		}
	}
	return true
}

func byMethods[I any](t reflect.Type, marshal func(I) ([]byte, error), unmarshal func(I, []byte) error) *custom {
	return &custom{
		append: func(buf []byte, v unsafe.Pointer) ([]byte, error) {
			data, err := marshal(reflect.NewAt(t, v).Interface().(I))
			return append(buf, data...), err
		},
		decode: func(data []byte, v unsafe.Pointer) error {
			target := reflect.NewAt(t, v)
			target.Elem().SetZero()
			// A method that keeps its input must not be given a pooled buffer.
			return unmarshal(target.Interface().(I), bytes.Clone(data))
		},
	}
}
