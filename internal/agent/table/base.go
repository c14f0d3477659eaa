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
// form, because such a build may replace those and leave the base behind. It also tells apart the
// bases of one form, which share an ID. Such a build carries only the first.

// baseID returns the ID under which the base of the form id is stored.
func baseID(id schema.ID) schema.ID { return id + 1 }

// isBase reports whether f is the base of one of forms.
func isBase(f form, forms []form) bool {
	return slices.ContainsFunc(forms, func(of form) bool { return baseID(of.id) == f.id })
}

// A tie names one base of the form newer, by the schema of the older form.
type tie struct {
	older schema.ID
	newer form
}

// detour names the base's detour, which detour.go describes.
func (t tie) detour() tie { return tie{^t.older, t.newer} }

const digestSize = 16

func (t tie) head() []byte {
	digest := sha256.Sum256(append(binary.BigEndian.AppendUint64(nil, uint64(t.older)), t.newer.data...))
	return append([]byte{cborArray | 2, cborBytes | digestSize}, digest[:digestSize]...)
}

func (t tie) store(older []byte) form {
	return form{id: baseID(t.newer.id), data: append(t.head(), older...)}
}

func (t tie) holds(f form) bool {
	return f.id == baseID(t.newer.id) && bytes.HasPrefix(f.data, t.head())
}

// find returns the older form that is stored under t, or nil.
func (t tie) find(forms []form) []byte {
	if i := slices.IndexFunc(forms, t.holds); i >= 0 {
		return forms[i].data[2+digestSize:]
	}
	return nil
}

// tie returns the tie of a way up, for the newer form among forms.
func (c crossing) tie(forms []form) tie {
	return tie{c.from.ID, form{id: c.to.ID, data: find(forms, c.to.ID).data}}
}

// parentBase returns the base of the form that d converts from, for a write that turns the forms old
// into next. It serves a build that converts the other way, as when a change is undone. That build's up
// is not known here, so the base is made whether or not it is needed, and lasts through each later write.
func (d *Declaration) parentBase(old, next []form, r rule) ([]form, error) {
	if len(d.forms) == 1 || d.conversions[0].Down == nil || d.drops(r, d.forms[1].ID) {
		return nil, nil
	}
	back := d.up(0).reverse()
	own := back.tie(old).find(old)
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
	return []form{back.tie(next).store(own)}, nil
}

// drops reports whether a writer of d removes the form id. A base goes with its form, and that of
// d's own form goes with the next older one, of which it is a copy.
func (d *Declaration) drops(r rule, id schema.ID) bool {
	if i := slices.IndexFunc(d.forms, func(f *format) bool { return baseID(f.ID) == id }); i >= 0 && len(d.forms) > 1 {
		id = d.forms[max(i, 1)].ID
	}
	return r.Drops(d.schema, id)
}
