package codec

import (
	"fmt"
	"reflect"
	"unsafe"
)

// A map is of use only if the receiver's own keys find its entries, so a key must be == to its copy.
// The structure of most types settles that. Only a value can settle it for a type that travels by its methods.

// keyCheck returns why a t cannot be a key, or else whether each key has to be checked.
func (c *compiler) keyCheck(t reflect.Type, path string) (eachKey bool, _ error) {
	refuse := func(reason string) (bool, error) {
		return false, fmt.Errorf("%s cannot travel between processes: a key with a %s would not equal the receiver's own, since %s", path, t, reason)
	}
	switch {
	case timeCustom(t) != nil:
		return refuse("== compares its zone's address; key the map by Unix seconds, or by a date as text")
	case t.Kind() == reflect.Pointer || t.Kind() == reflect.Interface:
		return refuse("== compares addresses; key the map by a value, such as an ID")
	case t.Kind() == reflect.Array && t.Len() > 0:
		return c.keyCheck(t.Elem(), path+"[]")
	case t.Kind() != reflect.Struct:
		return unfit(t) != "", nil // An unfit one has compiled by its methods.
	case marshaller(t) != nil && (hidesPointer(t, false, map[hiding]bool{}) && !c.plain || Reaches(t, func(t reflect.Type) bool { return unfit(t) != "" }, nil)):
		return true, nil
	}
	for f := range t.Fields() {
		if f.Name == "_" {
			continue
		}
		each, err := c.keyCheck(f.Type, path+"."+f.Name)
		if err != nil {
			return false, err
		}
		eachKey = eachKey || each
	}
	return eachKey, nil
}

// checkKeys fails the walk unless each of n keys of the op's map is == to its copy.
func (b *budget) checkKeys(o *op, keys unsafe.Pointer, n int) {
	if !o.checksKeys {
		return
	}
	for i := range uintptr(n) {
		key, copied := reflect.NewAt(o.key.typ, unsafe.Add(keys, i*o.key.size)).Elem(), reflect.New(o.key.typ)
		copied.Elem().Set(key)
		if err := detach(o.key, copied.UnsafePointer()); err != nil {
			b.fail(err)
		} else if !key.Equal(copied.Elem()) {
			b.fail(fmt.Errorf("a key of a %s is not == to its copy, so the receiver could not find it; key the map by its text", o.typ))
		}
	}
}
