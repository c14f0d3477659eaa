package rpc

import "iter"

// table holds a connection's calls by id. Callers count their ids up, so most find a
// free slot, which costs one cache miss where a map costs several. The zero value is empty.
type table[T any] struct {
	size  int
	slots [64]slot[T]
	rest  map[uint32]*T
}

type slot[T any] struct {
	id   uint32
	call *T
}

func (t *table[T]) slot(id uint32) *slot[T] { return &t.slots[id%uint32(len(t.slots))] }

func (t *table[T]) get(id uint32) *T {
	if s := t.slot(id); s.call != nil && s.id == id {
		return s.call
	}
	return t.rest[id]
}

// add is given an id that the table lacks.
func (t *table[T]) add(id uint32, call *T) {
	t.size++
	s := t.slot(id)
	if s.call != nil { // it has outlasted many, and will be looked for last
		if t.rest == nil {
			t.rest = map[uint32]*T{}
		}
		t.rest[s.id] = s.call
	}
	*s = slot[T]{id, call}
}

// remove is given an id that the table has.
func (t *table[T]) remove(id uint32) {
	t.size--
	if s := t.slot(id); s.call != nil && s.id == id {
		s.call = nil
	} else {
		delete(t.rest, id)
	}
}

// all may be used while calls are removed.
func (t *table[T]) all() iter.Seq[*T] {
	return func(yield func(*T) bool) {
		for i := range t.slots {
			if call := t.slots[i].call; call != nil && !yield(call) {
				return
			}
		}
		for _, call := range t.rest {
			if !yield(call) {
				return
			}
		}
	}
}
