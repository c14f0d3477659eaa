package table

import (
	"bytes"
	"encoding/binary"
	"math"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/placewell/placewell/internal/agent/codec"
	"github.com/placewell/placewell/internal/base/field"
)

// The canonical form of a task's argument is what its ID is derived from. The stored bytes would not do, since they change
// when a build adds a field, and with the order in which a type's own methods walk a map. Outside systems keep the IDs,
// so this form must never change.

// canonical returns the canonical form of an addressable value that can be stored. That of a zero value is empty.
func canonical(v reflect.Value) []byte { return new(canonicalizer).of(v) }

type canonicalizer struct {
	// inMemory is set within a value whose own methods marshal it differently each time. All its fields then count, by their names in Go.
	inMemory bool
	// open has the pointers that are being followed, so that a cycle in such a value ends.
	open []uintptr
}

func (c *canonicalizer) of(v reflect.Value) (form []byte) {
	switch t := v.Type(); {
	case t == timeType:
		return canonicalTime(v.Interface().(time.Time))
	case !c.inMemory && opaqueEncoder(t) != nil:
		return canonicalMarshalled(v)
	}
	switch v.Kind() {
	case reflect.Struct:
		return c.ofStruct(v)
	case reflect.Map:
		var entries [][]byte
		for key, elem := range v.Seq2() {
			entries = append(entries, pair(c.of(addressable(key)), c.of(addressable(elem))))
		}
		return joinSorted(entries)
	case reflect.Slice, reflect.Array:
		if v.Kind() == reflect.Array && v.IsZero() {
			return nil
		}
		for i := range v.Len() {
			form = field.AppendBytes(form, c.of(v.Index(i)))
		}
		return form
	case reflect.Interface:
		if v.IsNil() {
			return nil
		}
		return pair([]byte(v.Elem().Type().String()), c.of(addressable(v.Elem())))
	case reflect.Pointer:
		if v.IsNil() || c.inMemory && !c.mayFollow(v) {
			return nil
		}
		c.open = append(c.open, v.Pointer())
		defer func() { c.open = c.open[:len(c.open)-1] }()
		return pair(nil, c.of(v.Elem()))
	}
	return canonicalScalar(v)
}

// mayFollow reports whether a pointer in memory leads neither into a cycle nor to something with a lock, which other goroutines may share.
func (c *canonicalizer) mayFollow(pointer reflect.Value) bool {
	isLock := func(f reflect.StructField) bool { return strings.HasPrefix(f.Type.PkgPath()+"/", "sync/") }
	t := pointer.Type().Elem()
	guarded := t.Kind() == reflect.Struct && slices.ContainsFunc(slices.Collect(t.Fields()), isLock)
	return !guarded && !slices.Contains(c.open, pointer.Pointer())
}

// ofStruct leaves out the fields that are zero, so that a build which adds one gives the same form.
func (c *canonicalizer) ofStruct(v reflect.Value) []byte {
	var members [][]byte
	add := func(name string, form []byte) {
		if len(form) > 0 {
			members = append(members, pair([]byte(name), form))
		}
	}
	if c.inMemory {
		for f, member := range v.Fields() {
			if !codec.IsProtobufScratch(v.Type(), f) {
				add(f.Name, c.of(reflect.NewAt(f.Type, member.Addr().UnsafePointer()).Elem()))
			}
		}
		return joinSorted(members)
	}
	fields, _ := storedFields(v.Type(), "") // The declaration has checked them.
	for _, f := range fields {
		add(f.name, c.of(v.FieldByIndex(f.index)))
	}
	if rest := restIn(v.Type()); rest != nil {
		add("", []byte(v.FieldByIndex(rest).Interface().(Rest).UnknownFields))
	}
	return joinSorted(members)
}

// canonicalMarshalled is for a value that is stored by its own methods, which have just been seen to work.
// If their bytes vary, it describes the copy that they read back, which no other goroutine can be changing.
func canonicalMarshalled(v reflect.Value) []byte {
	marshal := func(_ []byte, v reflect.Value, _ int) ([]byte, error) { return cbor.Marshal(v.Addr().Interface()) }
	data, _ := marshal(nil, v, 0)
	samples := 1
	if codec.Reaches(v.Type(), func(t reflect.Type) bool { return t.Kind() == reflect.Map || t.Kind() == reflect.Interface }, nil) {
		samples = marshalSamples
	}
	for range samples {
		if again, _ := marshal(nil, v, 0); !bytes.Equal(again, data) {
			back := reflect.New(v.Type())
			_ = decoding.Unmarshal(data, back.Interface())
			return (&canonicalizer{inMemory: true}).of(back.Elem())
		}
	}
	if bytes.Equal(data, blankOf(v.Type(), marshal)) {
		return nil
	}
	return data
}

// canonicalTime leaves out the zone, which may be that of the sender's machine.
func canonicalTime(t time.Time) []byte {
	if t.IsZero() {
		return nil
	}
	return field.AppendUints(nil, uint64(t.Unix()), uint64(t.Nanosecond()))
}

func canonicalScalar(v reflect.Value) []byte {
	switch {
	case v.IsZero():
		return nil
	case v.CanInt():
		return binary.AppendVarint(nil, v.Int())
	case v.CanUint():
		return binary.AppendUvarint(nil, v.Uint())
	case v.CanFloat():
		return binary.AppendUvarint(nil, math.Float64bits(v.Float()))
	case v.Kind() == reflect.String:
		return []byte(v.String())
	}
	return []byte{1} // It is true, or something that is no data, such as a function.
}

func addressable(v reflect.Value) reflect.Value {
	copied := reflect.New(v.Type()).Elem()
	copied.Set(v)
	return copied
}

func pair(first, second []byte) []byte {
	return field.AppendBytes(field.AppendBytes(nil, first), second)
}

func joinSorted(parts [][]byte) []byte {
	slices.SortFunc(parts, bytes.Compare)
	return slices.Concat(parts...)
}
