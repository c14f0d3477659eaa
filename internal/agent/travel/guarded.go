package travel

import (
	"reflect"
	"sync"
	"time"
)

// lockPatience is how long an error's own mutex is waited for. Its method may have returned with it held.
const lockPatience = 50 * time.Millisecond

// stillCopy returns an error's struct in a state that no other goroutine is changing. If that has mutexes, it is a
// copy that was made under them, since to read a map while it is written ends the process. They are not held any
// longer, because the methods of the errors within may take them. If one stays locked, it returns v and false.
func stillCopy(v reflect.Value) (_ reflect.Value, still bool) {
	guarded := false
	for i := range v.NumField() {
		if !isMutex(v.Field(i).Type()) {
			continue
		}
		mutex := exposed(v.Field(i)).Addr().Interface().(tryLocker)
		if !lockSoon(mutex) {
			return v, false
		}
		defer mutex.Unlock()
		guarded = true
	}
	if !guarded {
		return v, true
	}
	copied := reflect.New(v.Type()).Elem()
	for i := range v.NumField() {
		if !isMutex(v.Field(i).Type()) {
			exposed(copied.Field(i)).Set(cloned(exposed(v.Field(i)), 0))
		}
	}
	return copied, true
}

type tryLocker interface {
	sync.Locker
	TryLock() bool
}

func lockSoon(mutex tryLocker) bool {
	for began := time.Now(); !mutex.TryLock(); time.Sleep(50 * time.Microsecond) {
		if time.Since(began) > lockPatience {
			return false
		}
	}
	return true
}

// cloned returns v with maps and slices of its own. It follows no pointer, whose target may have a lock of its own.
func cloned(v reflect.Value, depth int) reflect.Value {
	const deepest = 4 // A map may hold itself.
	t := v.Type()
	switch {
	case depth > deepest:
	case t.Kind() == reflect.Interface && (v.Elem().Kind() == reflect.Map || v.Elem().Kind() == reflect.Slice):
		return cloned(v.Elem(), depth)
	case planOf(t).live:
	case t.Kind() == reflect.Map && !v.IsNil():
		clone := reflect.MakeMapWithSize(t, v.Len())
		for entry := v.MapRange(); entry.Next(); {
			clone.SetMapIndex(entry.Key(), cloned(entry.Value(), depth+1))
		}
		return clone
	case t.Kind() == reflect.Slice && !v.IsNil():
		clone := reflect.MakeSlice(t, v.Len(), v.Len())
		reflect.Copy(clone, v)
		for i, deep := 0, holdsMap(t.Elem()); deep && i < v.Len(); i++ {
			clone.Index(i).Set(cloned(v.Index(i), depth+1))
		}
		return clone
	case t.Kind() == reflect.Struct:
		clone := reflect.New(t).Elem()
		clone.Set(v)
		for i := range t.NumField() {
			exposed(clone.Field(i)).Set(cloned(exposed(clone.Field(i)), depth))
		}
		return clone
	}
	return v
}

func holdsMap(t reflect.Type) bool {
	return reaches(t, func(t reflect.Type) bool { return t.Kind() == reflect.Map || t.Kind() == reflect.Interface }, nil)
}
