package table

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"reflect"

	"github.com/fxamacker/cbor/v2"

	"github.com/placewell/placewell/internal/codec"
	"github.com/placewell/placewell/internal/must"
	"github.com/placewell/placewell/internal/schema"
)

// maxNesting bounds the arrays and maps around any part of a stored value.
const maxNesting = 256

var (
	encoding = encodingWith(cbor.TimeRFC3339Nano)
	// exact is for comparing values: it keeps every instant, but no offset.
	exact = encodingWith(cbor.TimeRFC3339NanoUTC)
	// A record's size already bounds its arrays and maps.
	decoding = must.Get(cbor.DecOptions{
		MaxNestedLevels:   maxNesting,
		MaxArrayElements:  math.MaxInt32,
		MaxMapPairs:       math.MaxInt32,
		UTF8:              cbor.UTF8DecodeInvalid,
		FieldNameMatching: cbor.FieldNameMatchingCaseSensitive,
		ExtraReturnErrors: cbor.ExtraDecErrorUnknownField,
	}.DecMode())
)

// encodingWith returns a mode in which equal values encode alike, which is how a
// write of no change is spotted.
func encodingWith(times cbor.TimeMode) cbor.EncMode {
	return must.Get(cbor.EncOptions{
		Sort:       cbor.SortBytewiseLexical,
		NaNConvert: cbor.NaNConvertNone,
		InfConvert: cbor.InfConvertNone,
		Time:       times,
		OmitEmpty:  cbor.OmitEmptyGoValue,
	}.EncMode())
}

// A format stores the values of one schema. It takes and gives pointers to them.
type format struct {
	schema.Form
	typ reflect.Type
	// readBack is set if some values encode and then do not decode.
	readBack bool
	// times is set if it holds a time.Time.
	times bool
	// cycles, set for a recursive type, finds what would make CBOR recurse for ever.
	cycles *codec.Dynamic
}

func newFormat(t reflect.Type, number uint64) (*format, error) {
	var w shapeWriter
	shape, err := w.shape(t, t.String())
	if err != nil {
		return nil, err
	}
	hash := sha256.Sum256(fmt.Appendf(nil, "%d %s", number, shape))
	f := &format{typ: t, readBack: w.recursive || w.opaque, times: w.times}
	f.Form = schema.Form{ID: schema.ID(binary.BigEndian.Uint64(hash[:])), Label: t.String()}
	if number != 0 {
		f.Label += fmt.Sprintf(" number %d", number)
	}
	if w.recursive {
		f.cycles, err = codec.ForType(reflect.PointerTo(t))
	}
	return f, err
}

func (f *format) zero() any { return reflect.New(f.typ).Interface() }

func (f *format) encode(value any) (data []byte, err error) {
	if f.cycles != nil {
		_, err = f.cycles.Copy(value)
	}
	if err == nil {
		data, err = encoding.Marshal(value)
	}
	if err == nil && f.readBack {
		err = f.verify(value, data)
	}
	if err != nil {
		return nil, fmt.Errorf("this %s cannot be stored: %w", f.Label, err)
	}
	return data, nil
}

// verify checks that data reads back, and with the times that value has.
func (f *format) verify(value any, data []byte) error {
	back := f.zero()
	if err := decoding.Unmarshal(data, back); err != nil || !f.times {
		return err
	}
	before, errBefore := exact.Marshal(value)
	after, errAfter := exact.Marshal(back)
	if err := errors.Join(errBefore, errAfter); err != nil || bytes.Equal(before, after) {
		return err
	}
	return errors.New("it would read back differently, as a time does whose zone is not a whole number of minutes from UTC")
}

func (f *format) decode(data []byte) (any, error) {
	value := f.zero()
	if err := decoding.Unmarshal(data, value); err != nil {
		return nil, fmt.Errorf("decoding a stored %s: %w", f.Label, err)
	}
	return value, nil
}
