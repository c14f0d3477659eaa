package table

import (
	"bytes"
	"errors"
	"fmt"
	"reflect"

	"github.com/cespare/xxhash/v2"
	"github.com/fxamacker/cbor/v2"
)

// Entries outlive the build that wrote them. Of a type that marshals itself, only the bytes that it writes mean the
// same in the next build, so its entries depend on those and not on its memory.

// A spelling says how an indexed field's stored form relates to its memory.
type spelling int

const (
	// noMethods is that of a type which the table encodes.
	noMethods spelling = iota
	// verbatim is that of a string or array that marshals as its own bytes, as a UUID does. Each value is checked.
	verbatim
	// respelled is that of any other type with methods, such as an enum that is stored by name. It has no lasting order.
	respelled
)

var errVaries = errors.New("its methods marshal one value in several ways, so its group could not be found; index a field of a plain type")

// spellingOf takes a type that has an orderedEncoder. If its methods reject the sample, it is
// taken for verbatim only if it sorts, since it cannot do that otherwise.
func spellingOf(t reflect.Type, sorts bool) spelling {
	sample := reflect.New(t).Elem()
	switch {
	case !holdsMarshaller(t):
		return noMethods
	case marshallerOf(t) == nil: // Its elements have the methods.
		return respelled
	case t.Kind() == reflect.String:
		sample.SetString(" Sample-1 ")
	case t.Kind() == reflect.Array:
		for i := range t.Len() {
			sample.Index(i).SetUint(uint64(i + 1))
		}
	default:
		return respelled
	}
	if same, err := marshalsVerbatim(sample); same || err != nil && sorts {
		return verbatim
	}
	return respelled
}

// dependsOnBuild reports whether another build's methods may give the field other entries. Even those of a verbatim string may read an old name as a new one.
func (f indexField) dependsOnBuild() bool {
	return f.spelling == respelled || f.spelling == verbatim && f.typ.Kind() == reflect.String
}

// marshalsVerbatim takes an addressable string or array of bytes, on which its methods need not work.
func marshalsVerbatim(v reflect.Value) (bool, error) {
	var own []byte
	if v.Kind() == reflect.String {
		own = []byte(v.String())
	} else {
		own = v.Bytes()
	}
	data, err := guard(func([]byte) ([]byte, error) { return cbor.Marshal(v.Addr().Interface()) }, nil)
	return bytes.Equal(data, appendText(nil, own)) || bytes.Equal(data, append(appendHead(nil, cborBytes, uint64(len(own))), own...)), err
}

// appendRespelled appends what a group's value is stored as. A zero that cannot be stored has a group too, since a record may lack the field.
func (f indexField) appendRespelled(buf []byte, v reflect.Value) ([]byte, error) {
	stored := func([]byte) ([]byte, error) { return f.stored(nil, v, 0) }
	data, err := guard(stored, nil)
	switch {
	case err != nil && isBlank(v):
		return buf, nil
	case err != nil:
		return nil, err
	}
	if again, _ := guard(stored, nil); !bytes.Equal(again, data) {
		return nil, errVaries
	}
	return append(buf, data...), nil
}

// appendAsWritten appends a verbatim group's value that its methods respell. It shares the group of a string that is written alike.
func (f indexField) appendAsWritten(buf []byte, v reflect.Value) ([]byte, error) {
	data, err := f.appendRespelled(nil, v)
	var written any
	if err == nil && f.typ.Kind() == reflect.String && cbor.Unmarshal(data, &written) == nil {
		switch written.(type) {
		case string, []byte:
			return f.encode(buf, reflect.ValueOf(written).Convert(f.typ)), nil
		}
	}
	return append(append(buf, 0, 1), data...), err // No ordered string begins so.
}

// respelledName returns what a respelled group adds to its index's name. So the index is filled
// again if the zero, which records that lack the field have, means something else.
func (f indexField) respelledName() (string, error) {
	zero, err := f.appendRespelled(nil, reflect.New(f.typ).Elem())
	return fmt.Sprintf(" as marshalled (%08x)", uint32(xxhash.Sum64(zero))), err
}
