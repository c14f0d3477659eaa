package travel

import (
	"reflect"

	"github.com/placewell/placewell/internal/codec"
)

var errorType = reflect.TypeFor[error]()

// part is an error's whole value or, if that cannot travel, one field of it. It
// is empty for a field that cannot travel, which arrives as its zero value.
type part struct {
	Value []byte
	// Errors holds a field of type error or []error.
	Errors []*link
}

// split returns the settable values for which v has a part each.
func split(v reflect.Value) []reflect.Value {
	if v.Kind() != reflect.Struct || plainCodec(v.Type()) != nil {
		return []reflect.Value{settable(v)}
	}
	fields := make([]reflect.Value, v.NumField())
	for i := range fields {
		fields[i] = settable(v.Field(i))
	}
	return fields
}

// settable gives access to v even if it is unexported.
func settable(v reflect.Value) reflect.Value {
	t := v.Type()
	if t.Kind() == reflect.Uintptr { // the codec takes it for an address, but syscall.Errno is one
		t = reflect.TypeFor[uint]()
	}
	return reflect.NewAt(t, v.Addr().UnsafePointer()).Elem()
}

// takeApart returns the parts of an error's value. A nil pointer has none.
func takeApart(v reflect.Value, capture func(error) *link) []part {
	if v.Kind() != reflect.Pointer {
		boxed := reflect.New(v.Type())
		boxed.Elem().Set(v)
		v = boxed
	}
	if v.IsNil() {
		return nil
	}
	var parts []part
	for _, field := range split(v.Elem()) {
		parts = append(parts, newPart(field, capture))
	}
	return parts
}

func newPart(field reflect.Value, capture func(error) *link) (p part) {
	t := field.Type()
	switch c := plainCodec(t); {
	case t == errorType && !field.IsNil():
		p.Errors = []*link{capture(field.Interface().(error))}
	case isErrorList(t):
		for i := range field.Len() {
			p.Errors = append(p.Errors, newPart(field.Index(i), capture).Errors...)
		}
	case c != nil:
		if encoded, err := c.Append(nil, field.Interface()); err == nil && len(encoded) <= maxField {
			p.Value = encoded
		}
	}
	return p
}

// rebuild returns a new value of the original's type, or nil if it cannot.
func (l *link) rebuild() error {
	t := errorTypes()[l.Type]
	if t == nil {
		return nil
	}
	whole := reflect.New(t).Elem()
	v := whole
	if t.Kind() == reflect.Pointer {
		if len(l.Parts) == 0 {
			return whole.Interface().(error)
		}
		whole.Set(reflect.New(t.Elem()))
		v = whole.Elem()
	}
	for i, field := range split(v) {
		if i < len(l.Parts) {
			l.fill(field, l.Parts[i])
		}
	}
	return whole.Interface().(error)
}

func (l *link) fill(field reflect.Value, p part) {
	t := field.Type()
	for _, inner := range p.Errors {
		if inner != nil && inner.Type == causeMark && uint64(inner.Place) < uint64(len(l.Causes)) {
			inner = l.Causes[inner.Place]
		}
		switch {
		case inner == nil:
		case t == errorType:
			field.Set(reflect.ValueOf(inner))
		case isErrorList(t):
			field.Set(reflect.Append(field, reflect.ValueOf(inner)))
		}
	}
	if c := plainCodec(t); c != nil && len(p.Value) > 0 {
		if value, err := c.Decode(p.Value); err == nil {
			field.Set(reflect.ValueOf(value))
		}
	}
}

func isErrorList(t reflect.Type) bool { return t.Kind() == reflect.Slice && t.Elem() == errorType }

// plainCodec returns the codec of t. It is nil if t cannot travel, or if the codec
// would meet an error in it and come back here, where nothing would bound a cycle.
func plainCodec(t reflect.Type) *codec.Dynamic {
	c, err := codec.ForType(t)
	if err != nil || holdsError(t, map[reflect.Type]bool{}) {
		return nil
	}
	return c
}

func holdsError(t reflect.Type, seen map[reflect.Type]bool) bool {
	if t == errorType || seen[t] {
		return t == errorType
	}
	seen[t] = true
	switch t.Kind() {
	case reflect.Map:
		return holdsError(t.Key(), seen) || holdsError(t.Elem(), seen)
	case reflect.Pointer, reflect.Slice, reflect.Array:
		return holdsError(t.Elem(), seen)
	case reflect.Struct:
		for field := range t.Fields() {
			if holdsError(field.Type, seen) {
				return true
			}
		}
	}
	return false
}
