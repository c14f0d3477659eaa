package table

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/placewell/placewell/internal/base/field"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/cluster/schema"
	"github.com/placewell/placewell/internal/store/kv"
)

// A stored record is one value:
//
//	record   recordFormat, uvarint number of the schema, uvarint stamp of an erasure, CBOR
//
// The erasure is the latest that its writer knew, as in schema.Erasure. hashed.go has the earlier formats.
const recordFormat = 3

var (
	// ErrUnknownSchema marks a record whose schema this program does not declare.
	// It is a refusal: the version that wrote it can serve the request.
	ErrUnknownSchema = outcome.Refused("the record has been rewritten in a schema that this version cannot read")
	errCorrupt       = errors.New("the stored record is malformed")
)

// A form is an encoded value and the name of its schema: a hash if that is set, and otherwise a number.
type form struct {
	hash   schema.ID
	number uint64
	erased uint64
	// stale marks a form that the last write did not produce.
	stale bool
	data  []byte
	// notes has what v0.6.0 stored about a hashed form.
	notes [][]byte
}

// parseRecord returns the forms of a record, the last writer's first. Only an earlier release stored more than one.
// It is small enough to be inlined, so a single form stays on its caller's stack.
func parseRecord(record []byte) ([]form, error) { return parseRecordInto(new([1]form), record) }

func parseRecordInto(room *[1]form, record []byte) ([]form, error) {
	if len(record) == 0 {
		return nil, errCorrupt
	}
	switch record[0] {
	case hashedFormat:
		return parseHashed(record)
	case packedFormat:
		return parsePacked(record)
	case recordFormat:
		in := field.Read(record[1:])
		room[0] = form{number: in.Uint(), erased: in.Uint(), data: in.Rest()}
		if len(room[0].data) == 0 {
			return nil, errCorrupt
		}
		return room[:], nil
	}
	return nil, fmt.Errorf("the record is in format %d, which this build of Placewell does not read", record[0])
}

// record returns the stored record that has only f, under its number.
func (f form) record() ([]byte, error) {
	if err := checkNoStrays(f.data); err != nil {
		return nil, err
	}
	record := make([]byte, 0, 1+2*binary.MaxVarintLen64+len(f.data))
	record = field.AppendUints(append(record, recordFormat), f.number, f.erased)
	record = append(record, f.data...)
	if len(record) > kv.MaxValue {
		return nil, fmt.Errorf("the record would have %d bytes, and the limit is %d", len(record), kv.MaxValue)
	}
	return record, nil
}

// numberIn returns the number of f's schema, given those of the hashed ones.
func (f form) numberIn(numbers map[schema.ID]uint64) (_ uint64, known bool) {
	if f.hash == 0 {
		return f.number, true
	}
	number, known := numbers[f.hash]
	return number, known
}
