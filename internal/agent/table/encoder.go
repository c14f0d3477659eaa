package table

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"reflect"
	"slices"

	"github.com/placewell/placewell/internal/store/kv"
)

// The CBOR library does not encode the structure of values. It obeys
// omitempty and omitzero, whose ideas of nothing include an empty slice, -0 and
// whatever an IsZero method says, and no option turns that off. The encoders here
// leave out a field only if decoding will restore it, and otherwise write the
// same bytes. Equal values encode alike, which is how a write of no change is spotted.

// An encoder appends v, which lies within depth arrays and maps, to buf.
type encoder func(buf []byte, v reflect.Value, depth int) ([]byte, error)

// The first bytes of CBOR's items. The first six are completed by a number.
const (
	cborUint, cborNegative, cborBytes, cborText, cborArray, cborMap        = 0x00, 0x20, 0x40, 0x60, 0x80, 0xa0
	cborFalse, cborTrue, cborNull, cborUndefined, cborFloat32, cborFloat64 = 0xf4, 0xf5, 0xf6, 0xf7, 0xfa, 0xfb
	cborTag                                                                = 0xc0
	// cborMajor masks the kind of an item in its first byte.
	cborMajor = 0xe0
)

var errTooDeep = fmt.Errorf("it has a cycle, or is nested more than %d deep", maxNesting)

// encoders holds an encoder for each type that has been met, so that a recursive
// type can refer to its own.
type encoders map[reflect.Type]*encoder

// of returns the encoder of t, which a shapeWriter must have accepted.
func (e encoders) of(t reflect.Type, path string) *encoder {
	if known := e[t]; known != nil {
		return known
	}
	made := new(encoder)
	e[t] = made
	*made = e.compile(t, path)
	delete(e, t) // another field of this type has another path
	return made
}

func (e encoders) compile(t reflect.Type, path string) encoder {
	if leaf := opaqueEncoder(t); leaf != nil {
		return func(buf []byte, v reflect.Value, _ int) ([]byte, error) {
			buf, err := leaf(buf, v)
			if err != nil {
				return nil, fmt.Errorf("%s: %w", path, err)
			}
			return buf, nil
		}
	}
	switch t.Kind() {
	case reflect.Struct:
		return e.structure(t, path)
	case reflect.Slice, reflect.Array:
		return e.sequence(t, path)
	case reflect.Map:
		return e.mapping(t, path)
	case reflect.Pointer:
		return e.pointer(t, path)
	}
	return encodeScalar
}

func appendHead(buf []byte, major byte, n uint64) []byte {
	switch {
	case n < 24:
		return append(buf, major|byte(n))
	case n <= math.MaxUint8:
		return append(buf, major|24, byte(n))
	case n <= math.MaxUint16:
		return binary.BigEndian.AppendUint16(append(buf, major|25), uint16(n))
	case n <= math.MaxUint32:
		return binary.BigEndian.AppendUint32(append(buf, major|26), uint32(n))
	}
	return binary.BigEndian.AppendUint64(append(buf, major|27), n)
}

func appendText[T string | []byte](buf []byte, text T) []byte {
	return append(appendHead(buf, cborText, uint64(len(text))), text...)
}

// open starts an array or map of n entries. It stops a value that is too large
// early, since one whose pointers are shared may be vast once it is spelled out.
func open(buf []byte, major byte, n, depth int) ([]byte, error) {
	if depth >= maxNesting {
		return nil, errTooDeep
	}
	if len(buf)+n > kv.MaxValue {
		return nil, fmt.Errorf("it is larger than the limit of %d bytes", kv.MaxValue)
	}
	return appendHead(buf, major, uint64(n)), nil
}

func encodeScalar(buf []byte, v reflect.Value, _ int) ([]byte, error) {
	switch {
	case v.CanInt() && v.Int() < 0:
		return appendHead(buf, cborNegative, uint64(^v.Int())), nil
	case v.CanInt():
		return appendHead(buf, cborUint, uint64(v.Int())), nil
	case v.CanUint():
		return appendHead(buf, cborUint, v.Uint()), nil
	case v.Kind() == reflect.String:
		return appendText(buf, v.String()), nil
	case v.Kind() == reflect.Float32:
		return binary.BigEndian.AppendUint32(append(buf, cborFloat32), math.Float32bits(float32(v.Float()))), nil
	case v.Kind() == reflect.Float64:
		return binary.BigEndian.AppendUint64(append(buf, cborFloat64), math.Float64bits(v.Float())), nil
	case v.Bool():
		return append(buf, cborTrue), nil
	}
	return append(buf, cborFalse), nil
}

func (e encoders) pointer(t reflect.Type, path string) encoder {
	elem := e.of(t.Elem(), path)
	return func(buf []byte, v reflect.Value, depth int) ([]byte, error) {
		if v.IsNil() {
			return append(buf, cborNull), nil
		}
		start := len(buf)
		buf, err := (*elem)(buf, v.Elem(), depth)
		switch {
		case err != nil || buf[start] != cborNull && buf[start] != cborUndefined:
			return buf, err
		case t.Elem() == timeType:
			return appendText(buf[:start], zeroTime), nil
		}
		return nil, fmt.Errorf("%s: it points to a value that marshals as null, and would read back as nil", path)
	}
}

func (e encoders) sequence(t reflect.Type, path string) encoder {
	// The numbers of an element with methods for marshalling may mean something else in another build.
	elem, isBytes := e.of(t.Elem(), path+"[]"), t.Elem().Kind() == reflect.Uint8 && opaqueEncoder(t.Elem()) == nil
	return func(buf []byte, v reflect.Value, depth int) ([]byte, error) {
		switch {
		case t.Kind() == reflect.Slice && v.IsNil():
			return append(buf, cborNull), nil
		case isBytes:
			return append(appendHead(buf, cborBytes, uint64(v.Len())), v.Bytes()...), nil
		}
		buf, err := open(buf, cborArray, v.Len(), depth)
		for i := 0; i < v.Len() && err == nil; i++ {
			buf, err = (*elem)(buf, v.Index(i), depth+1)
		}
		return buf, err
	}
}

func (e encoders) mapping(t reflect.Type, path string) encoder {
	keys, elems := e.of(t.Key(), path+"[key]"), e.of(t.Elem(), path+"[]")
	type entry struct{ start, keyEnd, end int }
	return func(buf []byte, v reflect.Value, depth int) ([]byte, error) {
		if v.IsNil() {
			return append(buf, cborNull), nil
		}
		buf, err := open(buf, cborMap, v.Len(), depth)
		if err != nil || v.Len() == 0 {
			return buf, err
		}
		// Copies are addressable, as all that an encoder is given must be.
		key, elem := reflect.New(t.Key()).Elem(), reflect.New(t.Elem()).Elem()
		entries, body := make([]entry, 0, v.Len()), len(buf)
		for each := v.MapRange(); each.Next(); {
			key.SetIterKey(each)
			elem.SetIterValue(each)
			start := len(buf) - body
			if buf, err = (*keys)(buf, key, depth+1); err != nil {
				return nil, err
			}
			keyEnd := len(buf) - body
			if buf, err = (*elems)(buf, elem, depth+1); err != nil {
				return nil, err
			}
			entries = append(entries, entry{start, keyEnd, len(buf) - body})
		}
		unsorted := bytes.Clone(buf[body:])
		byKey := func(a, b entry) int { return bytes.Compare(unsorted[a.start:a.keyEnd], unsorted[b.start:b.keyEnd]) }
		slices.SortFunc(entries, byKey)
		buf = buf[:body]
		for i, each := range entries {
			if i > 0 && byKey(entries[i-1], each) == 0 {
				return nil, errors.New(path + ": two of its keys are stored alike, so one would be lost")
			}
			buf = append(buf, unsorted[each.start:each.end]...)
		}
		return buf, nil
	}
}

func (e encoders) structure(t reflect.Type, path string) encoder {
	type member struct {
		storedField
		key    []byte
		encode *encoder
		// marshals decodes the field. It is set if that may be left out, and holds a value that marshals itself.
		marshals *part
	}
	var members []member
	fields, _ := storedFields(t, path)
	for _, f := range fields {
		m := member{storedField: f, key: appendText(nil, f.name), encode: e.of(f.typ, f.path)}
		if f.optional && holdsMarshaller(f.typ) {
			m.marshals, _ = partsOf(f.typ)
		}
		members = append(members, m)
	}
	slices.SortFunc(members, func(a, b member) int { return bytes.Compare(a.key, b.key) })
	rest, carrier := restIn(t), carrierOf(t)
	declares := func(name string) bool {
		return slices.ContainsFunc(fields, func(f storedField) bool { return f.name == name })
	}
	return func(buf []byte, v reflect.Value, depth int) ([]byte, error) {
		head, n := len(buf), uint64(0)
		buf, err := open(buf, cborMap, 0, depth)
		if err != nil {
			return nil, err
		}
		for i := range members {
			m, start := &members[i], len(buf)
			field := v.FieldByIndex(m.index)
			var blank []byte
			optional := m.optional
			if m.marshals != nil {
				switch blank = blankOf(m.typ, *m.encode); {
				case blank == nil:
				case m.marshals.readsAsBlank(blank): // Its methods can store a zero, which may mean something else in another build.
					optional, blank = false, nil
				case !bytes.Equal(blankOf(m.typ, *m.encode), blank): // They always vary, so its memory decides, before they can change it.
					blank = nil
				}
			}
			if optional && blank == nil && isBlank(field) {
				continue
			}
			if buf, err = (*m.encode)(append(buf, m.key...), field, depth+1); err != nil {
				return nil, err
			}
			// Methods that have varied since, as with a time, cannot show that it is not blank.
			if blank != nil && (bytes.Equal(buf[start+len(m.key):], blank) || !bytes.Equal(blankOf(m.typ, *m.encode), blank)) && isBlank(field) {
				buf = buf[:start]
				continue
			}
			n++
		}
		if rest != nil {
			var added uint64
			if buf, added, err = appendRest(buf, v.FieldByIndex(rest).Interface().(Rest), carrier, declares); err != nil {
				return nil, fmt.Errorf("%s: %w", path, err)
			}
			n += added
		}
		var counted [9]byte
		return slices.Replace(buf, head, head+1, appendHead(counted[:0], cborMap, n)...), nil
	}
}
