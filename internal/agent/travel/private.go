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
	whole bool
	// guarded is set under an error's mutex, which is taken to guard each value that shows no lock.
	guarded bool
	waited  time.Duration
	// targets holds the copy of what each pointer leads to, so a cycle is followed once.
	targets map[any]reflect.Value
	// postponed lists the values within a copy that only their methods may read.
	// Those must wait until the mutexes around them have been released.
	postponed []postponed
}

type postponed struct{ copied, original reflect.Value }

// private returns a copy of v, or the zero Value if v is too large or a map in it keeps changing.
func private(v reflect.Value, whole bool) reflect.Value {
	return beginPrivate(v, cloner{whole: whole})()
}

// beginPrivate is the part of private that runs no method of a type with a lock. It returns the rest.
func beginPrivate(v reflect.Value, c cloner) (finish func() reflect.Value) {
	copied, filled := v, false
	c.room = maxField
	safely(func() {
		if t := v.Type(); !c.leaves(t) && (t.Kind() != reflect.Array || !c.leaves(t.Elem())) {
			copied = reflect.New(t).Elem()
			c.fill(copied, v, true)
		}
		filled = c.room >= 0
	})
	return func() (finished reflect.Value) {
		safely(func() {
			if filled && c.fillPostponed() == nil {
				finished = copied
			}
		})
		return finished
	}
}

func (c *cloner) fillPostponed() error {
	for _, p := range c.postponed {
		if err := planOf(p.copied.Type()).codec.Recode(p.copied, addressable(p.original)); err != nil {
			return err
		}
	}
	return nil
}

// privateFields applies private to each field of an error, under the error's own mutexes.
// They are not held any longer, because the methods of the errors within may take them.
func privateFields(v reflect.Value) []reflect.Value {
	begun := make([]func() reflect.Value, v.NumField())
	unlock := sync.OnceFunc(new(cloner).lock(v))
	defer time.AfterFunc(patiences*lockPatience, unlock).Stop() // A method may be waiting for one, through a function or an interface.
	for i := range begun {
		begun[i] = beginPrivate(exposed(v.Field(i)), cloner{guarded: hasMutex(v.Type())})
	}
	unlock()
	fields := make([]reflect.Value, len(begun))
	for i, finish := range begun {
		fields[i] = finish()
	}
	return fields
}

// alike is reflect.DeepEqual for values that may be shared.
func alike(a, b reflect.Value) bool {
	a, b = private(a, true), private(b, true)
	return a.IsValid() && b.IsValid() && reflect.DeepEqual(a.Interface(), b.Interface())
}

// clone returns a copy of v that its caller may move.
func (c *cloner) clone(v reflect.Value) reflect.Value {
	copied := reflect.New(v.Type()).Elem()
	c.fill(copied, v, false)
	return copied
}

// fill makes a zero value a copy of v. Stays says that it will not be moved, so parts of it can be filled later.
func (c *cloner) fill(copied, v reflect.Value, stays bool) {
	t := v.Type()
	switch c.room--; {
	case c.room < 0:
		return
	case c.leavesToMethods(t) && stays:
		c.postponed = append(c.postponed, postponed{copied, v})
		return
	case c.leaves(t):
		copied.Set(v)
		return
	case planOf(t).byMethods && !c.whole:
		if planOf(t).codec.Recode(copied, addressable(v)) != nil {
			c.room = -1
		}
		return
	}
	switch t.Kind() {
	case reflect.Struct:
		v = addressable(v)
		defer c.lock(v)()
		for i := range t.NumField() {
			if c.room >= 0 && !isMutex(t.Field(i).Type) {
				c.fill(exposed(copied.Field(i)), exposed(v.Field(i)), stays)
			}
		}
	case reflect.Interface:
		if copied.Set(v); !copied.IsNil() && (c.whole || !copied.Elem().Type().Implements(errorType)) {
			copied.Set(c.clone(copied.Elem()))
		}
	case reflect.Pointer:
		if copied.Set(v); !copied.IsNil() && planOf(t).deep && !c.leaves(t.Elem()) && (c.whole || placeOf(copied) == 0) {
			copied.Set(c.cloneTarget(copied))
		}
	case reflect.Map:
		if copied.Set(v); !copied.IsNil() {
			copied.Set(c.cloneMap(copied))
		}
	case reflect.Slice:
		if copied.Set(v); !c.leaves(t.Elem()) {
			c.cloneElements(copied, v, true)
		}
	case reflect.Array:
		if planOf(t.Elem()).live {
			copied.Set(v)
		} else {
			c.cloneElements(copied, addressable(v), stays)
		}
	default:
		copied.Set(v)
	}
}

// leaves reports whether a value of t stays shared with the original.
func (c *cloner) leaves(t reflect.Type) bool { return planOf(t).live || c.leavesToMethods(t) }

func (c *cloner) leavesToMethods(t reflect.Type) bool {
	p := planOf(t)
	return !c.whole && p.byMethods && (p.locks || !c.guarded)
}

func (c *cloner) cloneTarget(pointer reflect.Value) reflect.Value {
	target, known := c.targets[pointer.Interface()]
	if !known {
		if target = reflect.New(pointer.Type().Elem()); c.targets == nil {
			c.targets = map[any]reflect.Value{}
		}
		c.targets[pointer.Interface()] = target
		c.fill(target.Elem(), pointer.Elem(), true)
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

// cloneElements fills a list, which is a zero array or a shallow copy of the slice original.
// They are read from the original, because only its mutexes guard them.
func (c *cloner) cloneElements(list, original reflect.Value, stays bool) {
	if list.Len() > c.room {
		c.room = -1
		return
	}
	deep := planOf(list.Type()).deep
	if list.Kind() == reflect.Slice && !list.IsNil() {
		original = list.Slice(0, list.Len()) // The original's length may change.
		list.Set(reflect.MakeSlice(list.Type(), list.Len(), list.Len()))
	}
	if !deep {
		reflect.Copy(list, original)
	}
	for i := 0; i < list.Len() && c.room >= 0 && deep; i++ {
		c.fill(list.Index(i), original.Index(i), stays)
	}
}

// lock takes those mutexes of a struct that it can get soon, and returns what releases them.
func (c *cloner) lock(v reflect.Value) (unlock func()) {
	var held []sync.Locker
	for i := range v.NumField() {
		if !isMutex(v.Field(i).Type()) {
			continue
		}
		if mutex, free := tryToRead(exposed(v.Field(i)).Addr().Interface()); free || c.await(mutex) {
			held = append(held, mutex)
		}
	}
	return func() {
		for _, mutex := range held {
			mutex.Unlock()
		}
	}
}

// tryToRead returns the lock that a reader takes of either kind of mutex, and whether it has taken it.
func tryToRead(mutex any) (_ sync.Locker, taken bool) {
	if shared, ok := mutex.(*sync.RWMutex); ok {
		return shared.RLocker(), shared.TryRLock()
	}
	return mutex.(*sync.Mutex), mutex.(*sync.Mutex).TryLock()
}

// await queues for a mutex, and reports whether it was taken in time. Trying again and again would
// not do, because a busy mutex goes straight from one waiter to the next, and is never free.
func (c *cloner) await(mutex sync.Locker) (taken bool) {
	if c.waited > patiences*lockPatience {
		c.room = -1
	}
	if c.room < 0 {
		return false
	}
	locked, abandoned := make(chan struct{}), make(chan struct{})
	go func() {
		mutex.Lock()
		select {
		case locked <- struct{}{}:
		case <-abandoned:
			mutex.Unlock()
		}
	}()
	began := time.Now()
	select {
	case <-locked:
		taken = true
	case <-time.After(lockPatience):
		close(abandoned)
	}
	c.waited += min(time.Since(began), lockPatience)
	return taken
}
