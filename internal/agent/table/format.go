package table

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"reflect"
	"slices"
	"strings"

	"github.com/fxamacker/cbor/v2"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/cluster/schema"
	"github.com/placewell/placewell/internal/transport/buffer"
)

// maxNesting bounds the arrays and maps around any part of a stored value.
const maxNesting = 256

// A record's size already bounds its arrays and maps.
var decoding = must.Get(cbor.DecOptions{
	MaxNestedLevels:   maxNesting,
	MaxArrayElements:  math.MaxInt32,
	MaxMapPairs:       math.MaxInt32,
	UTF8:              cbor.UTF8DecodeInvalid,
	FieldNameMatching: cbor.FieldNameMatchingCaseSensitive,
	ExtraReturnErrors: cbor.ExtraDecErrorUnknownField,
}.DecMode())

// A format stores the values of one schema. It takes and gives pointers to them.
type format struct {
	schema.Form
	typ     reflect.Type
	encoder encoder
	root    *part
	// marshals is set if some part is stored by methods of its own.
	marshals bool
}

func newFormat(t reflect.Type, number uint64) (*format, error) {
	var w shapeWriter
	shape, err := w.shape(t, t.String())
	if err != nil {
		return nil, err
	}
	hash := sha256.Sum256(fmt.Appendf(nil, "%d %s", number, shape))
	f := &format{typ: t, encoder: *encoders{}.of(t, t.String()), marshals: len(w.opaque) > 0}
	f.Form = schema.Form{ID: schema.ID(binary.BigEndian.Uint64(hash[:])), Label: t.String(), Opaque: strings.Join(slices.Compact(w.opaque), ", ")}
	f.Number = number
	f.root, f.Fields = partsOf(t)
	if number != 0 {
		f.Label += fmt.Sprintf(" number %d", number)
	}
	return f, nil
}

func (f *format) zero() any { return reflect.New(f.typ).Interface() }

func (f *format) encode(value any) ([]byte, error) {
	scratch := buffer.Get(4 << 10)
	defer scratch.Free()
	data, err := f.encoder(scratch.B, reflect.ValueOf(value).Elem(), 0)
	if err == nil {
		err = decoding.Wellformed(data) // What methods wrote, a Rest and a zone may be nested too.
	}
	if err != nil {
		return nil, fmt.Errorf("this %s cannot be stored: %w", f.Label, err)
	}
	return bytes.Clone(data), nil
}

func (f *format) decode(data []byte) (any, error) {
	decoded, err := f.decodeWith(decoder{data: data})
	return decoded.value, err
}

func (f *format) decodeWith(d decoder) (decoded, error) {
	if f.marshals {
		d.data = bytes.Clone(d.data) // a method may keep its input, and the record is shared
	}
	d.value = f.zero()
	err := decoding.Wellformed(d.data)
	if err == nil {
		err = d.part(f.root, reflect.ValueOf(d.value).Elem(), true)
	}
	if err != nil {
		return decoded{}, fmt.Errorf("decoding a stored %s: %w", f.Label, err)
	}
	return d.decoded, nil
}
