package codec

import (
	"reflect"
	"unsafe"
)

// A type with a lock can travel only by its methods, and other goroutines may be using it meanwhile.
// Those methods must run on the original: a shallow copy is made without the lock, and may have
// a copy of the lock that is held for good. Only encoding visits the original.

// hasLock reports whether a t leads to something with which goroutines take turns.
func hasLock(t reflect.Type) bool {
	return Reaches(t, func(t reflect.Type) bool { return t.PkgPath() == "sync" || t.Kind() == reflect.Chan }, nil)
}

func (o op) marshalsLock() bool { return o.code == opCustom && hasLock(o.typ) }

// recode replaces the value at v with the decoding of its encoding.
func recode(p *program, v unsafe.Pointer) error {
	data, err := encode(nil, p, v)
	if err != nil {
		return err
	}
	reflect.NewAt(p.typ, v).Elem().SetZero()
	return decode(data, p, v)
}

// Reaches reports whether t or any type within it is wanted. It skips those already seen.
func Reaches(t reflect.Type, wanted func(reflect.Type) bool, seen map[reflect.Type]bool) bool {
	if wanted(t) || seen[t] {
		return wanted(t)
	}
	if seen == nil {
		seen = map[reflect.Type]bool{}
	}
	seen[t] = true
	switch t.Kind() {
	case reflect.Map:
		return Reaches(t.Key(), wanted, seen) || Reaches(t.Elem(), wanted, seen)
	case reflect.Pointer, reflect.Slice, reflect.Array:
		return Reaches(t.Elem(), wanted, seen)
	case reflect.Struct:
		for field := range t.Fields() {
			if Reaches(field.Type, wanted, seen) {
				return true
			}
		}
	}
	return false
}
