package table

import (
	"bytes"
	"math"
	"reflect"
	"slices"
)

// blankOf returns the encoding of a new t, or nil if it has none.
// Other goroutines may be changing a value that marshals itself, under a lock that only its methods take, so its
// memory can look blank when it is not. It is therefore left out only if its methods agree.
func blankOf(t reflect.Type, encode encoder) (blank []byte) {
	defer func() { _ = recover() }() // Methods need not work on the zero value.
	if data, err := encode(nil, reflect.New(t).Elem(), 0); err == nil {
		return data
	}
	return nil
}

// readsAsBlank reports whether data decodes to a new value of p's type.
func (p *part) readsAsBlank(data []byte) (blank bool) {
	defer func() { _ = recover() }() // as in blankOf
	d, back := decoder{data: bytes.Clone(data)}, reflect.New(p.typ).Elem()
	return d.part(p, back, true) == nil && isBlank(back)
}

// holdsMarshaller reports whether t's own memory holds a value that marshals itself.
func holdsMarshaller(t reflect.Type) bool {
	switch {
	case t == timeType || t == bigIntType:
	case marshallerOf(t) != nil:
		return true
	case t.Kind() == reflect.Array:
		return holdsMarshaller(t.Elem())
	case t.Kind() == reflect.Struct:
		return slices.ContainsFunc(slices.Collect(t.Fields()), func(f reflect.StructField) bool { return holdsMarshaller(f.Type) })
	}
	return false
}

// isBlank reports whether v is just as a new variable would be. Unlike
// reflect.Value.IsZero, it tells -0 from 0.
func isBlank(v reflect.Value) bool {
	switch v.Kind() {
	case reflect.Float32, reflect.Float64:
		return math.Float64bits(v.Float()) == 0
	case reflect.Struct:
		for i := range v.NumField() {
			if !isBlank(v.Field(i)) {
				return false
			}
		}
		return true
	case reflect.Array:
		for i := range v.Len() {
			if !isBlank(v.Index(i)) {
				return false
			}
		}
		return true
	}
	return v.IsZero()
}
