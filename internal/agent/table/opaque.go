package table

import (
	"bytes"
	"errors"
	"fmt"
	"math/big"
	"net/url"
	"reflect"
	"time"

	"github.com/fxamacker/cbor/v2"
)

// marshalSamples is how many marshallings must be alike to show that they always are. The
// order of a small map repeats seven times in eight.
const marshalSamples = 200

var timeType, bigIntType = reflect.TypeFor[time.Time](), reflect.TypeFor[big.Int]()

// opaqueEncoder returns the encoder of a type that is stored by rules other than
// its structure, or nil. It must be given addressable values.
func opaqueEncoder(t reflect.Type) func(buf []byte, v reflect.Value) ([]byte, error) {
	switch {
	case t == timeType:
		return func(buf []byte, v reflect.Value) ([]byte, error) {
			return appendTime(buf, *v.Addr().Interface().(*time.Time))
		}
	case marshallerOf(t) != nil || t == bigIntType:
		return appendMarshalled
	}
	return nil
}

// appendMarshalled stores a value by its own methods, once it has seen them read
// it back. Only they know which of its fields matter, and which lock guards them. So
// the copy is accepted if it can marshal alike, or if the value itself does not always.
func appendMarshalled(buf []byte, v reflect.Value) ([]byte, error) {
	value, back := v.Addr().Interface(), reflect.New(v.Type()).Interface()
	data, err := cbor.Marshal(value)
	if err != nil {
		return nil, err
	}
	if err := decoding.Unmarshal(bytes.Clone(data), back); err != nil {
		return nil, fmt.Errorf("it cannot be read back: %w", err)
	}
	marshalsAlike := func(other any) bool {
		again, err := cbor.Marshal(other)
		return err == nil && bytes.Equal(again, data)
	}
	if u := embedded[url.URL](v); u != nil && marshalsAlike(u) && !sameParts(u, embedded[url.URL](reflect.ValueOf(back).Elem())) {
		return nil, errors.New("this URL would read back with another host, path, query or fragment")
	}
	if t := embedded[time.Time](v); t != nil && losesZone(*t, *embedded[time.Time](reflect.ValueOf(back).Elem())) && wrapsTime(v.Type()) {
		if buf, err = appendZone(buf, zoneOf(*t)); err != nil {
			return nil, err
		}
	}
	for range marshalSamples {
		if marshalsAlike(back) || !marshalsAlike(value) {
			return append(buf, data...), nil
		}
	}
	return nil, fmt.Errorf("the methods of %s would read it back as another value", v.Type())
}

// embedded returns v if it is a T, or the T that is all that v embeds, or nil.
func embedded[T any](v reflect.Value) *T {
	switch t := v.Type(); {
	case t == reflect.TypeFor[T]():
		return (*T)(v.Addr().UnsafePointer())
	case t.Kind() == reflect.Struct && t.NumField() == 1 && t.Field(0).Anonymous:
		return embedded[T](v.Field(0))
	}
	return nil
}

// sameParts reports whether two URLs with one text divide it alike. One that was built field by field need not.
func sameParts(a, b *url.URL) bool {
	samePath := a.Path == b.Path || a.Host != "" && "/"+a.Path == b.Path
	return a.Scheme == b.Scheme && a.Opaque == b.Opaque && a.Host == b.Host && samePath &&
		a.RawQuery == b.RawQuery && a.Fragment == b.Fragment
}
