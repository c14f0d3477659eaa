package travel

import (
	"reflect"
	"sync"
	"time"
)

// An error may point to data that other goroutines are still changing, under a lock that nothing
// in it shows. So it is examined only through a private copy, whose maps come from entriesOf.

// lockPatience is how long a struct's own mutex is waited for. A method may have returned with it held. Only tests change it.
var lockPatience = 50 * time.Millisecond

// patiences of that length are all that one field may take. It is then lost.
const patiences = 20

// A cloner gives a value maps and slices of its own.
type cloner struct {
	// room is the number of parts that may still be copied. It is negative once the copy has failed.
	room int
	// whole also copies the variables of the binary and the errors within.
	// Otherwise they keep their identity, and must be cloned in their turn.
	whole  bool
	waited time.Duration
	// targets holds the copy of what each pointer leads to, so a cycle is followed once.
	targets map[any]reflect.Value
}

// private returns a copy of v, or the zero Value if v is too large or a map in it keeps changing.
func private(v reflect.Value, whole bool) (copied reflect.Value) {
	c := cloner{room: maxField, whole: whole}
	safely(func() { copied = c.clone(v) })
	if c.room < 0 {
		return reflect.Value{}
	}
	return copied
}

// privateFields applies private to each field of an error, under the error's own mutexes.
// They are not held any longer, because the methods of the errors within may take them.
func privateFields(v reflect.Value) []reflect.Value {
	var own cloner
	defer own.lock(v)()
	fields := make([]reflect.Value, v.NumField())
	for i := range fields {
		fields[i] = private(exposed(v.Field(i)), false)
	}
	return fields
}

// alike is reflect.DeepEqual for values that may be shared.
func alike(a, b reflect.Value) bool {
	a, b = private(a, true), private(b, true)
	return a.IsValid() && b.IsValid() && reflect.DeepEqual(a.Interface(), b.Interface())
}

func (c *cloner) clone(v reflect.Value) reflect.Value {
	t := v.Type()
	p := planOf(t)
	if c.room--; c.room < 0 || p.live {
		return v
	}
	copied := reflect.New(t).Elem()
	switch t.Kind() {
	case reflect.Struct:
		v = addressable(v)
		defer c.lock(v)()
		for i := range t.NumField() {
			if c.room >= 0 && !isMutex(t.Field(i).Type) {
				exposed(copied.Field(i)).Set(c.clone(exposed(v.Field(i))))
			}
		}
	case reflect.Interface:
		if copied.Set(v); !copied.IsNil() && (c.whole || !copied.Elem().Type().Implements(errorType)) {
			copied.Set(c.clone(copied.Elem()))
		}
	case reflect.Pointer:
		if copied.Set(v); !copied.IsNil() && p.holdsMap && !planOf(t.Elem()).live && (c.whole || placeOf(copied) == 0) {
			copied.Set(c.cloneTarget(copied))
		}
	case reflect.Map:
		if copied.Set(v); !copied.IsNil() {
			copied.Set(c.cloneMap(copied))
		}
	case reflect.Slice, reflect.Array:
		if planOf(t.Elem()).live {
			return v
		}
		copied.Set(v)
		c.cloneElements(copied)
	default:
		copied.Set(v)
	}
	return copied
}

func (c *cloner) cloneTarget(pointer reflect.Value) reflect.Value {
	target, known := c.targets[pointer.Interface()]
	if !known {
		if target = reflect.New(pointer.Type().Elem()); c.targets == nil {
			c.targets = map[any]reflect.Value{}
		}
		c.targets[pointer.Interface()] = target
		target.Elem().Set(c.clone(pointer.Elem()))
		noteCopy(target, holdersOf(pointer))
	}
	return target
}

func (c *cloner) cloneMap(m reflect.Value) reflect.Value {
	keys, elems, still := entriesOf(m, c.room)
	if !still {
		c.room = -1
		return m
	}
	copied := reflect.MakeMapWithSize(m.Type(), keys.Len())
	for i := 0; i < keys.Len() && c.room >= 0; i++ {
		copied.SetMapIndex(c.clone(keys.Index(i)), c.clone(elems.Index(i)))
	}
	return copied
}

// cloneElements replaces the elements of a list, which is a shallow copy.
func (c *cloner) cloneElements(list reflect.Value) {
	if list.Len() > c.room {
		c.room = -1
		return
	}
	if list.Kind() == reflect.Slice && !list.IsNil() {
		list.Set(reflect.AppendSlice(reflect.MakeSlice(list.Type(), 0, list.Len()), list))
	}
	for i := 0; i < list.Len() && c.room >= 0 && planOf(list.Type()).holdsMap; i++ {
		list.Index(i).Set(c.clone(list.Index(i)))
	}
}

type tryLocker interface {
	sync.Locker
	TryLock() bool
}

// lock takes those mutexes of a struct that it can get soon, and returns what releases them.
func (c *cloner) lock(v reflect.Value) (unlock func()) {
	var held []tryLocker
	for i := range v.NumField() {
		if !isMutex(v.Field(i).Type()) {
			continue
		}
		if mutex := exposed(v.Field(i)).Addr().Interface().(tryLocker); c.lockSoon(mutex) {
			held = append(held, mutex)
		}
	}
	return func() {
		for _, mutex := range held {
			mutex.Unlock()
		}
	}
}

func (c *cloner) lockSoon(mutex tryLocker) bool {
	for before := c.waited; !mutex.TryLock(); {
		if c.waited > patiences*lockPatience {
			c.room = -1
		}
		if c.room < 0 || c.waited-before > lockPatience {
			return false
		}
		began := time.Now()
		time.Sleep(50 * time.Microsecond)
		c.waited += time.Since(began)
	}
	return true
}
