package travel

import (
	"runtime"
	"sync"
	"unsafe"
	"weak"
)

// tags attaches values to objects of any type, without keeping the objects alive. The zero value is ready.
type tags[V any] struct {
	byAddress sync.Map // from uintptr to *tag[V]
}

type tag[V any] struct {
	// object tells the tagged one from a later one at its address.
	object weak.Pointer[byte]
	value  V
}

func (t *tags[V]) set(object unsafe.Pointer, value V) {
	address, added := uintptr(object), &tag[V]{weak.Make((*byte)(object)), value}
	t.byAddress.Store(address, added)
	runtime.AddCleanup((*byte)(object), func(added *tag[V]) { t.byAddress.CompareAndDelete(address, added) }, added)
}

func (t *tags[V]) get(object unsafe.Pointer) (value V, tagged bool) {
	if found, ok := t.byAddress.Load(uintptr(object)); ok && found.(*tag[V]).object.Value() != nil {
		return found.(*tag[V]).value, true
	}
	return value, false
}
