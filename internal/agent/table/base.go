package table

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/placewell/placewell/internal/cluster/schema"
)

// A write by the older version overwrites the older form, so the record no longer shows what that
// write changed. This does not matter if up gives the newer form back whole. If it does not, the
// newer version stores a second copy of the older form, which is called the newer form's base.
//
// A base is laid out as a stale form that no program declares, so builds of v0.5.0 carry it along.
// It is a CBOR array of a digest and the older form. The digest ties it to the bytes of the newer
// form, because such a build may replace those and leave the base behind.

// baseID returns the ID under which the base of the form id is stored.
func baseID(id schema.ID) schema.ID { return id + 1 }

// isBase reports whether f is the base of one of forms.
func isBase(f form, forms []form) bool {
	return slices.ContainsFunc(forms, func(of form) bool { return baseID(of.id) == f.id })
}

// newBase returns the base that ties older to newer, for a way up.
func (c crossing) newBase(older, newer []byte) form {
	return form{id: baseID(c.to.ID), data: append(c.baseHead(newer), older...)}
}

// parentBase returns the base of the form that d converts from, for a write that turns the forms old
// into next. It serves a build that converts the other way, as when a change is undone. That build's up
// is not known here, so the base is made whether or not it is needed, and lasts through each later write.
func (d *Declaration) parentBase(old, next []form, r rule) ([]form, error) {
	if len(d.forms) == 1 || d.conversions[0].Down == nil || d.drops(r, d.forms[1].ID) {
		return nil, nil
	}
	back := d.up(0).reverse()
	own := back.baseOf(old)
	if own == nil && d.source(old) == 1 && (r.KeepAll || slices.Contains(r.Keep, back.to.ID)) {
		value, err := d.read(old)
		if err == nil {
			own, err = back.from.encode(value)
		}
		if err != nil {
			return nil, err
		}
	}
	if own == nil {
		return nil, nil
	}
	return []form{back.newBase(own, find(next, back.to.ID).data)}, nil
}

// baseOf returns the older form that was written with the record's newer form, or nil if that is unknown.
func (c crossing) baseOf(forms []form) []byte {
	if base := find(forms, baseID(c.to.ID)).data; base != nil {
		if older, tied := bytes.CutPrefix(base, c.baseHead(find(forms, c.to.ID).data)); tied {
			return older
		}
	}
	return nil
}

func (c crossing) baseHead(newer []byte) []byte {
	const digestSize = 16
	digest := sha256.Sum256(append(binary.BigEndian.AppendUint64(nil, uint64(c.from.ID)), newer...))
	return append([]byte{cborArray | 2, cborBytes | digestSize}, digest[:digestSize]...)
}

// drops reports whether a writer of d removes the form id. A base goes with its form, and that of
// d's own form goes with the next older one, of which it is a copy.
func (d *Declaration) drops(r rule, id schema.ID) bool {
	if i := slices.IndexFunc(d.forms, func(f *format) bool { return baseID(f.ID) == id }); i >= 0 && len(d.forms) > 1 {
		id = d.forms[max(i, 1)].ID
	}
	return r.Drops(d.schema, id)
}
