package table

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/placewell/placewell/internal/field"
	"github.com/placewell/placewell/internal/kv"
	"github.com/placewell/placewell/internal/outcome"
	"github.com/placewell/placewell/internal/schema"
)

// A stored record:
//
//	record   recordFormat, a byte that counts the current forms, form...
//	form     8 bytes of schema.ID (big-endian), uvarint length, CBOR
//
// The current forms, which the last write produced, come first. The stale ones
// follow, most recently written first, and are only ever input to a merge.
const (
	recordFormat = 1
	// maxForms bounds the forms of a table and of a record.
	maxForms = 16
)

var (
	// ErrUnknownSchema marks a record that has no current form this program
	// knows. It is a refusal: the version that wrote it can serve the request.
	ErrUnknownSchema = outcome.Refused("the record has been rewritten in a schema that this version cannot read")
	errCorrupt       = errors.New("the stored record is malformed")
)

type form struct {
	id      schema.ID
	current bool
	data    []byte
}

// parseRecord returns the forms of a record, or none if data is nil.
func parseRecord(data []byte) ([]form, error) {
	switch {
	case data == nil:
		return nil, nil
	case len(data) < 2:
		return nil, errCorrupt
	case data[0] != recordFormat:
		return nil, fmt.Errorf("the record is in format %d, and this build of Placewell reads only %d", data[0], recordFormat)
	}
	current := int(data[1])
	forms := make([]form, 0, 2)
	for data = data[2:]; len(data) > 0; {
		if len(data) < 8 || len(forms) == maxForms {
			return nil, errCorrupt
		}
		in := field.Read(data[8:])
		value := in.Bytes()
		if value == nil {
			return nil, errCorrupt
		}
		forms = append(forms, form{schema.ID(binary.BigEndian.Uint64(data)), len(forms) < current, value})
		data = in.Rest()
	}
	if current == 0 || current > len(forms) {
		return nil, errCorrupt
	}
	return forms, nil
}

func encodeRecord(forms []form) ([]byte, error) {
	size := 2
	for _, f := range forms {
		size += 8 + binary.MaxVarintLen32 + len(f.data)
	}
	data := append(make([]byte, 0, size), recordFormat, 0)
	for _, f := range forms {
		if f.current {
			data[1]++
		}
		data = binary.BigEndian.AppendUint64(data, uint64(f.id))
		data = field.AppendBytes(data, f.data)
	}
	if len(data) > kv.MaxValue {
		return nil, fmt.Errorf("the record would have %d bytes in %d forms, and the limit is %d", len(data), len(forms), kv.MaxValue)
	}
	return data, nil
}

// find returns the form of a record that has the given schema, or a zero form.
func find(forms []form, id schema.ID) form {
	if i := slices.IndexFunc(forms, func(f form) bool { return f.id == id }); i >= 0 {
		return forms[i]
	}
	return form{}
}

// read returns a pointer to the value of a record, in d's own form. It starts
// from the newest current form that it knows, and merges on the way up.
func (d *Declaration) read(forms []form) (any, error) {
	if len(forms) == 0 {
		return d.forms[0].zero(), nil
	}
	start := slices.IndexFunc(d.forms, func(f *format) bool { return find(forms, f.ID).current })
	if start < 0 {
		return nil, ErrUnknownSchema
	}
	value, err := d.forms[start].decode(find(forms, d.forms[start].ID).data)
	for i := start - 1; i >= 0 && err == nil; i-- {
		value, err = convert(d.conversions[i].Up, value, d.forms[i], forms)
	}
	return value, err
}

// write returns the record that holds value in d's first n forms, and follows a
// record that had the forms old. Forms that d does not know become stale. Those
// that it knows and does not write are older, and wanted by nobody any more.
func (d *Declaration) write(value any, old []form, n int) ([]byte, error) {
	forms := make([]form, 0, 4)
	for i, f := range d.forms[:n] {
		data, err := f.encode(value)
		if err != nil {
			return nil, err
		}
		if was := find(old, f.ID); i == 0 && was.current && bytes.Equal(data, was.data) {
			return encodeRecord(old) // nothing changed, so no form has become stale
		}
		forms = append(forms, form{f.ID, true, data})
		if i+1 < n {
			if value, err = convert(d.conversions[i].Down, value, d.forms[i+1], old); err != nil {
				return nil, err
			}
		}
	}
	for _, f := range old {
		if d.index(f.id) < 0 && len(forms) < maxForms {
			forms = append(forms, form{f.id, false, f.data})
		}
	}
	return encodeRecord(forms)
}

// convert turns value into the form to, merging with what forms holds of it.
func convert(conversion func(from, previous any) any, value any, to *format, forms []form) (any, error) {
	stored := find(forms, to.ID)
	if stored.data == nil {
		return conversion(value, nil), nil
	}
	previous, err := to.decode(stored.data)
	if err != nil {
		return nil, err
	}
	return conversion(value, previous), nil
}
