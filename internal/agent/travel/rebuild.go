package travel

import (
	"reflect"
	"sync"
)

// rebuild returns a new value of the original's type, or nil if the link is malformed.
// Fields that were lost are zero.
func (l *link) rebuild() (copied error) {
	safely(func() {
		root := l.Value
		root.Variable = variable{}
		copied = builder{l, map[*link]error{}}.build(typeAt(l.Type), root).Interface().(error)
	})
	return copied
}

// A builder makes one copy of a link's value.
type builder struct {
	link *link
	// inner holds the copies of the errors within, so that one in two fields is made once.
	inner map[*link]error
}

func (b builder) build(t reflect.Type, from value) reflect.Value {
	v := reflect.New(t).Elem()
	b.fill(v, from)
	return v
}

// fill sets v, which is zero. It panics if from does not fit v's type.
func (b builder) fill(v reflect.Value, from value) {
	switch from.Form {
	case formEncoded:
		decoded, err := planOf(v.Type()).codec.Decode(from.Data)
		if err != nil {
			panic(err)
		}
		v.Set(reflect.ValueOf(decoded))
	case formComposite:
		b.fillComposite(v, from)
	case formNumber:
		v.SetUint(uint64(from.Number))
	case formCode:
		v.SetUint(uint64(from.Number + origin()))
	case formType:
		if isDescriptor(v.Type()) {
			v.Set(reflect.NewAt(v.Type().Elem(), reflect.ValueOf(typeAt(from.Number)).UnsafePointer()))
		}
	case formCurve:
		v.Set(reflect.ValueOf(curves()[from.Number]))
	case formClosed:
		if once, ok := v.Addr().Interface().(*sync.Once); ok {
			once.Do(func() {})
		} else {
			v.Set(reflect.ValueOf(closedBody{}))
		}
	case formError, formCause:
		inner := from.Error
		if from.Form == formCause {
			inner = b.link.Causes[from.Number]
		}
		if from.Arrived {
			b.inner[inner] = inner.asError()
		} else if b.inner[inner] == nil {
			b.inner[inner] = inner.within(b.link)
		}
		v.Set(reflect.ValueOf(b.inner[inner]))
	}
}

func (b builder) fillComposite(v reflect.Value, from value) {
	switch t := v.Type(); t.Kind() {
	case reflect.Struct:
		for i, field := range from.Elems {
			b.fill(exposed(v.Field(i)), field)
		}
	case reflect.Interface:
		v.Set(b.build(typeAt(from.Number), from.Elems[0]))
	case reflect.Pointer:
		v.Set(b.build(t.Elem(), from.Elems[0]).Addr())
		// The error's methods may compare the pointer with that of the variable.
		if variable := from.Variable.find(t); variable.IsValid() && alike(variable, v) {
			v.Set(variable)
		}
		noteCopy(v, from.Holders)
	case reflect.Map:
		v.Set(reflect.MakeMap(t))
		for i := 0; i < len(from.Elems); i += 2 {
			v.SetMapIndex(b.build(t.Key(), from.Elems[i]), b.build(t.Elem(), from.Elems[i+1]))
		}
	case reflect.Slice:
		v.Set(reflect.MakeSlice(t, len(from.Elems), len(from.Elems)))
		fallthrough
	default:
		for i, elem := range from.Elems {
			b.fill(v.Index(i), elem)
		}
	}
}
