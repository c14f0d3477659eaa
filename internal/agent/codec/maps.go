package codec

import (
	"maps"
	"reflect"
	"unsafe"
)

// A map is walked a block of entries at a time. The entries of a large one lie all
// over memory, and a processor overlaps the waits for them only in a short loop.
const (
	blockEntries = 64
	blockBytes   = 8 << 10
)

// A block is room for some entries of a map: an array of keys, and one of elements.
type block struct {
	keys, elems unsafe.Pointer
	room        int
}

// newBlock returns the block for a map of n entries.
func (o *op) newBlock(n int) block {
	room := min(n, blockEntries, 1+blockBytes/int(1+o.key.size+o.elem.size))
	return block{o.key.allocate(room), o.elem.allocate(room), room}
}

// A mover takes entries between a block and a map m.
type mover interface {
	// load fills the block from m and gives use the number of entries, until none is
	// left or use returns false.
	load(b block, m unsafe.Pointer, use func(n int) bool)
	// store adds the block's first n entries to m, and zeroes them.
	store(b block, m unsafe.Pointer, n int)
}

// anyMap is the mover that suits every type.
type anyMap struct {
	whole, key, elem  view
	keySize, elemSize int
}

func (a *anyMap) entry(b block, i int) (key, elem reflect.Value) {
	return a.key.value(unsafe.Add(b.keys, i*a.keySize)), a.elem.value(unsafe.Add(b.elems, i*a.elemSize))
}

func (a *anyMap) load(b block, m unsafe.Pointer, use func(int) bool) {
	var n int
	for it := a.whole.value(unsafe.Pointer(&m)).MapRange(); it.Next(); {
		key, elem := a.entry(b, n)
		key.SetIterKey(it)
		elem.SetIterValue(it)
		if n++; n == b.room {
			if n = 0; !use(b.room) {
				return
			}
		}
	}
	use(n)
}

func (a *anyMap) store(b block, m unsafe.Pointer, n int) {
	whole := a.whole.value(unsafe.Pointer(&m))
	for i := range n {
		key, elem := a.entry(b, i)
		whole.SetMapIndex(key, elem)
		key.SetZero()
		elem.SetZero()
	}
}

// commonMap is the mover of one of the commonest types, whose keys and elements are flat.
type commonMap[K comparable, E any] struct{}

// A cloner makes a shallow copy of a map without hashing its keys again, which reflect cannot.
type cloner interface{ clone(at unsafe.Pointer) }

func (commonMap[K, E]) clone(at unsafe.Pointer) { *(*map[K]E)(at) = maps.Clone(*(*map[K]E)(at)) }

func (commonMap[K, E]) load(b block, m unsafe.Pointer, use func(int) bool) {
	keys, elems := unsafe.Slice((*K)(b.keys), b.room), unsafe.Slice((*E)(b.elems), b.room)
	var n int
	for keys[n], elems[n] = range *(*map[K]E)(unsafe.Pointer(&m)) {
		if n++; n == b.room {
			if n = 0; !use(b.room) {
				return
			}
		}
	}
	use(n)
}

func (commonMap[K, E]) store(b block, m unsafe.Pointer, n int) {
	whole, keys, elems := *(*map[K]E)(unsafe.Pointer(&m)), unsafe.Slice((*K)(b.keys), n), unsafe.Slice((*E)(b.elems), n)
	for i, key := range keys {
		whole[key] = elems[i]
	}
	clear(keys)
	clear(elems)
}

// commonMaps are found by the types of key and element.
var commonMaps = map[[2]reflect.Type]mover{}

func init() {
	addCommonMaps[string]()
	addCommonMaps[int]()
	addCommonMaps[int64]()
}

func addCommonMaps[K comparable]() {
	addCommonMap[K, string]()
	addCommonMap[K, int]()
	addCommonMap[K, int64]()
	addCommonMap[K, float64]()
	addCommonMap[K, bool]()
	addCommonMap[K, struct{}]()
}

func addCommonMap[K comparable, E any]() {
	commonMaps[[2]reflect.Type{reflect.TypeFor[K](), reflect.TypeFor[E]()}] = commonMap[K, E]{}
}

func moverOf(t reflect.Type) mover {
	if common, ok := commonMaps[[2]reflect.Type{t.Key(), t.Elem()}]; ok {
		return common
	}
	return &anyMap{viewOf(t), viewOf(t.Key()), viewOf(t.Elem()), int(t.Key().Size()), int(t.Elem().Size())}
}
