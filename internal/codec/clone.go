//go:build !go1.27

package codec

import (
	"reflect"
	"unsafe"
)

// runtimeClone is maps.Clone for any type. Go has not promised to keep it, so it is
// used only with releases that are known to have it.
//
//go:linkname runtimeClone maps.clone
func runtimeClone(m any) any

func (a *anyMap) clone(at unsafe.Pointer) {
	m := a.whole.value(at)
	*(*unsafe.Pointer)(at) = reflect.ValueOf(runtimeClone(m.Interface())).UnsafePointer()
}
