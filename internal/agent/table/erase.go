package table

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/placewell/placewell/internal/cluster/schema"
)

// An eraser copies an encoded value without its erased fields. Unlike a decoder, it needs no Go type, and so reaches into fields that the program only carries.
type eraser struct {
	decoder
	nesting schema.Nesting
}

// withoutErased returns data, or a shorter copy of it if it holds an erased field.
func withoutErased(data []byte, erased []string, nesting schema.Nesting) ([]byte, error) {
	if len(erased) == 0 || nesting == nil {
		return data, nil
	}
	e := eraser{decoder{erased: erased, data: data}, nesting}
	err := decoding.Wellformed(data)
	if err == nil {
		data, err = e.field("")
	}
	if err != nil {
		return nil, fmt.Errorf("taking the erased fields out of the record: %w", err)
	}
	return data, nil
}

func (e *eraser) field(path string) ([]byte, error) {
	if nest, holdsStructs := e.nesting[path]; holdsStructs {
		return e.nested(nest)
	}
	return e.item()
}

func (e *eraser) nested(nest schema.Nest) ([]byte, error) {
	major := e.data[0] & cborMajor
	if major != cborArray && major != cborMap {
		return e.item()
	}
	if nest.Depth == 0 {
		return e.fields(nest.Struct)
	}
	n, err := e.head(major)
	copied := appendHead(nil, major, uint64(n))
	for nest.Depth--; n > 0 && err == nil; n-- {
		var key, elem []byte
		if major == cborMap {
			key, err = e.item()
		}
		if err == nil {
			elem, err = e.nested(nest)
		}
		copied = append(append(copied, key...), elem...)
	}
	return copied, err
}

func (e *eraser) fields(parent string) ([]byte, error) {
	n, err := e.head(cborMap)
	var kept []entry
	for ; n > 0 && err == nil; n-- {
		name, nameErr := e.name()
		path := schema.Path(parent, string(name))
		if slices.Contains(e.erased, path) {
			_, err = e.item()
			continue
		}
		value, valueErr := e.field(path)
		kept, err = append(kept, entry{string(name), value}), cmp.Or(nameErr, valueErr)
	}
	return appendStruct(nil, kept), err
}
