package table

import (
	"bytes"
	"errors"
	"fmt"
	"reflect"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// Entries outlive the build that wrote them, and no sample shows what a type's marshalling methods do with other values, or in another
// build. So such a type is grouped by the bytes that it writes, and each build fills its index unless the program numbers the methods.

// identifierTypes marshal as their own bytes in every release, since their formats say so. Indexes take them for plain arrays.
var identifierTypes = []string{
	"github.com/google/uuid.UUID",
	"github.com/gofrs/uuid.UUID",
	"github.com/gofrs/uuid/v5.UUID",
	"github.com/oklog/ulid/v2.ULID",
	"github.com/segmentio/ksuid.KSUID",
}

var errVaries = errors.New("its methods marshal one value in several ways, so its group could not be found; index a field of a plain type")

// mayRespell reports whether what a type is stored as depends on the program's code.
func mayRespell(t reflect.Type) bool {
	return holdsMarshaller(t) && !slices.Contains(identifierTypes, t.PkgPath()+"."+t.Name())
}

// canSort is false for a number with methods, such as an enum that is stored by name. A new constant reorders that, with no change to the methods.
func (f indexField) canSort() bool {
	return !f.respelled || f.typ.Kind() == reflect.String || f.typ.Kind() == reflect.Array && marshallerOf(f.typ) != nil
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

// respelledName returns what a respelled group adds to its index's name. So the index is filled
// again if the zero, which records that lack the field have, means something else.
func (f indexField) respelledName() (string, error) {
	zero, err := f.appendRespelled(nil, reflect.New(f.typ).Elem())
	return fmt.Sprintf(" as marshalled (%08x)", uint32(xxhash.Sum64(zero))), err
}
