package table

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"reflect"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/placewell/placewell/internal/base/field"
	"github.com/placewell/placewell/internal/cluster/schema"
)

// The canonical form of a task's argument is what its ID is derived from. The stored bytes would not do, since they change
// when a build adds a field. Two values of a type have one form only if they are equal, as nil and empty are, or 0 and -0,
// or one instant in two zones. A zero value has the empty form. Outside systems keep the IDs, so this form must never change.

// canonical returns the canonical form of an addressable value that can be stored. Lacked describes the fields that a Rest in it may hold.
func canonical(root *part, v reflect.Value, lacked []schema.Field) ([]byte, error) {
	for _, p := range root.all() {
		if p.isMarshalled && !isSettled(p.typ) {
			return nil, fmt.Errorf("a task that sends another derives its ID from the argument, and %s marshals itself, so its bytes need not be the same in a retry; "+
				"send its fields as plain data, or store it in a table and send its key", p.typ)
		}
	}
	c := canonicalizer{lacked: lacked}
	form := c.of(root, v)
	return form, c.err
}

type canonicalizer struct {
	lacked []schema.Field
	err    error
}

func (c *canonicalizer) of(p *part, v reflect.Value) (form []byte) {
	switch kind := v.Kind(); {
	case p.typ == timeType:
		return canonicalTime(v.Interface().(time.Time))
	case opaqueEncoder(p.typ) != nil:
		return canonicalMarshalled(v)
	case kind == reflect.Struct:
		return c.ofStruct(p, v)
	case v.IsZero():
		return nil
	case kind == reflect.Pointer:
		return pair(nil, c.of(p.elem, v.Elem()))
	case p.elem == nil:
		return canonicalScalar(v)
	case kind == reflect.Map:
		var entries [][]byte
		keys, _ := partsOf(p.typ.Key())
		for key, elem := range v.Seq2() {
			entries = append(entries, pair(c.of(keys, addressable(key)), c.of(p.elem, addressable(elem))))
		}
		return joinSorted(entries)
	}
	for i := range v.Len() {
		form = field.AppendBytes(form, c.of(p.elem, v.Index(i)))
	}
	return form
}

// ofStruct leaves out the fields that are zero, so that a build which adds one gives the same form. Those in a Rest count as if they were declared.
func (c *canonicalizer) ofStruct(p *part, v reflect.Value) []byte {
	var members [][]byte
	add := func(name string, form []byte) {
		if len(form) > 0 {
			members = append(members, pair([]byte(name), form))
		}
	}
	for name, m := range p.members {
		add(name, c.of(m.part, v.FieldByIndex(m.index)))
	}
	if p.rest == nil {
		return joinSorted(members)
	}
	if rest := v.FieldByIndex(p.rest).Interface().(Rest); rest.UnknownFields != "" {
		entries, _ := entriesOf([]byte(rest.UnknownFields)) // The argument has been encoded.
		for _, e := range entries {
			if _, declared := p.members[e.name]; !declared {
				add(e.name, c.ofLacked(schema.Path(p.path, e.name), e.value))
			}
		}
	}
	return joinSorted(members)
}

func (c *canonicalizer) ofLacked(path string, data []byte) []byte {
	if data[0] == cborNull {
		return nil
	}
	if t := lackedType(c.lacked, path); t != nil {
		p, _ := partsOf(t)
		if d, v := (decoder{data: data}), reflect.New(t).Elem(); d.part(p, v, true) == nil {
			return c.of(p, v)
		}
	}
	c.err = fmt.Errorf("a task that sends another derives its ID from the argument, and a state.Rest in that holds the field %s, which is not known to be plain data; "+
		"deploy a build that declares the field, or clear the Rest", path)
	return nil
}

// canonicalMarshalled is for a value whose methods are known to be stable, and have just been seen to work.
func canonicalMarshalled(v reflect.Value) []byte {
	marshal := func(_ []byte, v reflect.Value, _ int) ([]byte, error) { return cbor.Marshal(v.Addr().Interface()) }
	if data, _ := marshal(nil, v, 0); !bytes.Equal(data, blankOf(v.Type(), marshal)) {
		return data
	}
	return nil
}

// canonicalTime leaves out the zone, which may be that of the sender's machine.
func canonicalTime(t time.Time) []byte {
	if t.IsZero() {
		return nil
	}
	return field.AppendUints(nil, uint64(t.Unix()), uint64(t.Nanosecond()))
}

// canonicalScalar is for one that is not zero.
func canonicalScalar(v reflect.Value) []byte {
	switch {
	case v.CanInt():
		return binary.AppendVarint(nil, v.Int())
	case v.CanUint():
		return binary.AppendUvarint(nil, v.Uint())
	case v.CanFloat():
		return binary.AppendUvarint(nil, math.Float64bits(v.Float()))
	case v.Kind() == reflect.String:
		return []byte(v.String())
	}
	return []byte{1}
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
