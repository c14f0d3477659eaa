package travel

import (
	"reflect"
	"unsafe"
)

// A typeID names an error's type to the other processes of one build. It is the distance of the
// type's descriptor from another's, which the linker fixes. The receiver needs the type itself,
// and not just its name, to tell whether it implements an interface that errors.As asks for.
type typeID int64

// unnamedType stands for every type without a name, since package reflect can make those at run time.
const unnamedType typeID = 0

// onlyError stands for an unnamed type with no method but Error, such as struct{ error }.
type onlyError struct{ error }

// anchor describes no error, so no error's distance from it is unnamedType.
var anchor = descriptorOf(reflect.TypeFor[typeID]())

func descriptorOf(t reflect.Type) unsafe.Pointer { return reflect.ValueOf(t).UnsafePointer() }

// descriptorID is for a type that is in the program's source, and was not made at run time.
func descriptorID(t reflect.Type) typeID {
	return typeID(uintptr(descriptorOf(t))) - typeID(uintptr(anchor))
}

func idOf(t reflect.Type) typeID {
	switch {
	case named(t).Name() != "":
		return descriptorID(t)
	case t.NumMethod() == 1:
		return idOf(reflect.TypeFor[onlyError]())
	}
	return unnamedType
}

// resolve returns nil for unnamedType.
func (id typeID) resolve() reflect.Type {
	if id == unnamedType {
		return nil
	}
	descriptor := reflect.TypeOf(errorType).Elem()
	return reflect.NewAt(descriptor, unsafe.Add(anchor, id)).Interface().(reflect.Type)
}

// named returns the type that declares t's methods.
func named(t reflect.Type) reflect.Type {
	if t.Kind() == reflect.Pointer {
		return t.Elem()
	}
	return t
}
