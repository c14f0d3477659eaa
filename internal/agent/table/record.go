package table

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/placewell/placewell/internal/base/field"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/cluster/schema"
	"github.com/placewell/placewell/internal/store/kv"
)

// A stored record:
//
//	record   recordFormat, a byte that counts the current forms, form...
//	form     8 bytes of schema.ID (big-endian), uvarint length, CBOR
//
// The current forms, which the last write produced, come first. The stale ones
// follow, most recently written first, and are only ever input to a merge.
//
// A stamp is laid out as a stale form of the schema stampID. It holds a version, as a uvarint.
// Stamps did not raise the format: builds of v0.5.0 read only this one, and those that
// would ignore a stamp are refused. A base is laid out as a stale form too, as base.go describes.
const (
	recordFormat = 1
	stampID      = schema.ID(0)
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
	// refreshed marks a form that has just been converted up from the next older one. It is not stored.
	refreshed bool
}

// parseRecord returns the forms of a record, or none if data is nil.
func parseRecord(data []byte) ([]form, error) {
	data, err := unpack(data)
	switch {
	case err != nil:
		return nil, err
	case data == nil:
		return nil, nil
	case len(data) < 2:
		return nil, errCorrupt
	case data[0] != recordFormat:
		return nil, fmt.Errorf("the record is in format %d, which this build of Placewell does not read", data[0])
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
		forms = append(forms, form{id: schema.ID(binary.BigEndian.Uint64(data)), current: len(forms) < current, data: value})
		data = in.Rest()
	}
	if current == 0 || current > len(forms) {
		return nil, errCorrupt
	}
	return forms, nil
}

// encode returns the stored record that has forms.
func (r rule) encode(forms []form) ([]byte, error) {
	const head, formHead = 2, 8 + binary.MaxVarintLen32
	size, eachFits := head, true
	for _, f := range forms {
		size += formHead + len(f.data)
		eachFits = eachFits && head+formHead+len(f.data) <= kv.MaxValue
	}
	data := append(make([]byte, 0, size), recordFormat, 0)
	for _, f := range forms {
		if f.current {
			data[1]++
		}
		data = binary.BigEndian.AppendUint64(data, uint64(f.id))
		data = field.AppendBytes(data, f.data)
	}
	// A form that does not fit alone could not be stored once the others have gone.
	if len(data) > kv.MaxValue && r.Pack && eachFits {
		data = pack(data)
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

// source returns the place in d.forms of the form from which d reads a record, or
// -1. It is the first current one that d knows: each later one was converted from
// it, perhaps through a schema that lacks some of its fields.
func (d *Declaration) source(forms []form) int {
	for _, f := range forms {
		if i := d.index(f.id); i >= 0 && f.current {
			return i
		}
	}
	return -1
}

// read returns a pointer to the value of a record, in d's own form. It starts
// from the source, and merges on the way up.
func (d *Declaration) read(forms []form) (any, error) {
	if len(forms) == 0 {
		return d.forms[0].zero(), nil
	}
	start := d.source(forms)
	if start < 0 {
		return nil, ErrUnknownSchema
	}
	return d.upgradeForm(forms, start, 0)
}

// upgradeForm converts the form d.forms[from] of a record up to d.forms[to].
func (d *Declaration) upgradeForm(forms []form, from, to int) (any, error) {
	value, err := d.forms[from].decode(find(forms, d.forms[from].ID).data)
	for i := from - 1; i >= to && err == nil; i-- {
		value, err = d.upgrade(i, value, forms)
	}
	return value, err
}

// refresh brings up to date the forms that lie between d's own and the record's.
// The way down merges with them, and would lose the fields that d's own form lacks
// if they were missing or older than the source.
func (d *Declaration) refresh(forms []form) ([]form, error) {
	source, below := d.source(forms), false // below says that the form at i+1 is up to date
	for i := len(d.forms) - 1; i > 0; i-- {
		if current := find(forms, d.forms[i].ID).current; i >= source && (current || !below) {
			below = current
			continue
		}
		value, err := d.upgradeForm(forms, i+1, i)
		if err != nil {
			return nil, err
		}
		fresh := form{id: d.forms[i].ID, refreshed: true}
		if fresh.data, err = d.forms[i].encode(value); err != nil {
			return nil, err
		}
		others := slices.DeleteFunc(slices.Clone(forms), func(f form) bool { return f.id == fresh.id })
		forms = append(others, fresh)
	}
	return forms, nil
}

// A rule says which forms one version writes, keeps and drops.
type rule struct {
	schema.Rule
	version uint64
}

// on returns the rule for a record, and the stamp that the record must have, or 0.
// The policy may know nothing of a later version, so all that one wrote is kept.
func (r rule) on(forms []form) (_ rule, stamp uint64) {
	if stamp = stampOf(forms); stamp > r.version {
		r.KeepAll = true
		return r, stamp
	}
	if r.Stamp {
		return r, r.version
	}
	return r, 0
}

func stampOf(forms []form) uint64 {
	version, _ := binary.Uvarint(find(forms, stampID).data)
	return version
}

// write returns the record that holds value in the forms that r asks for, and
// follows a record that had the forms old. Its other forms become stale, but for
// those that d converts from and nobody wants any more.
func (d *Declaration) write(value any, old []form, r rule) ([]byte, error) {
	r, stamp := r.on(old)
	merged, err := d.refresh(old)
	if err != nil {
		return nil, err
	}
	data, err := d.forms[0].encode(value)
	if err != nil {
		return nil, err
	}
	if d.source(old) == 0 && bytes.Equal(data, find(old, d.forms[0].ID).data) && stamp <= stampOf(old) {
		return r.encode(old) // nothing changed, so no form has become stale
	}
	forms := append(make([]form, 0, 4), form{id: d.forms[0].ID, current: true, data: data})
	var bases []form
	for i, f := range d.forms[1:r.Write] {
		older, whole, err := d.downgrade(i, data, merged)
		if err != nil {
			return nil, err
		}
		if !whole {
			bases = append(bases, d.up(i).tie(forms).store(older))
		}
		forms, data = append(forms, form{id: f.ID, current: true, data: older}), older
	}
	parent, err := d.parentBase(old, slices.Concat(forms, merged), r)
	if err != nil {
		return nil, err
	}
	bases = append(bases, parent...)
	for i, f := range d.forms[:r.Write] {
		merged = f.noteDetours(merged, forms[i].data)
	}
	if stamp != 0 {
		forms = append(forms, form{id: stampID, data: binary.AppendUvarint(nil, stamp)})
	}
	for _, f := range merged {
		outdated := isBase(f, forms[:r.Write]) || find(bases, f.id).data != nil
		if f.id != stampID && find(forms[:r.Write], f.id).data == nil && !outdated && !d.drops(r, f.id) {
			forms = append(forms, form{id: f.id, data: f.data})
		}
	}
	forms = append(forms, bases...)
	return r.encode(forms[:min(len(forms), maxForms)])
}
