package table

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"reflect"
	"slices"
	"strings"
	"unsafe"

	"github.com/fxamacker/cbor/v2"

	"github.com/placewell/placewell/internal/cluster/schema"
)

// The CBOR library drops the fields that a type does not declare, and reads any number as a float or a
// time. So structs, floats and times, and what holds them, are decoded here, and the library decodes the rest.

// A decoded is a value, and the stored fields that its type does not declare.
type decoded struct {
	value any
	// kept has those of the structs that lie in no list, map or pointer. They stay in their place.
	kept map[*part][]entry
	// unknown is the path of some such field, and dropped that of one which is neither kept nor in a Rest.
	unknown, dropped string
	// stripped is set if the record held a field that has been erased.
	stripped bool
}

// uncarried returns the path of a field that a write would lose, or "". Another schema has a place for none.
func (d decoded) uncarried(sameSchema bool) string {
	if sameSchema {
		return d.dropped
	}
	return d.unknown
}

// A decoder reads CBOR that is known to be well formed.
type decoder struct {
	decoded
	// erased has the paths of the fields to pass over.
	erased []string
	// replacing is set if only the unknown fields are wanted, so that a declared one need not be readable.
	replacing bool
	// plain is set to pass over the values that marshal themselves, with the lists, maps and pointers around them.
	plain bool
	// shares is set if nothing will change data, so that the value's strings may refer to it.
	shares bool
	data   []byte
}

// part decodes the next item into v. With fixed, v lies in no list, map or pointer.
func (d *decoder) part(p *part, v reflect.Value, fixed bool) error {
	start := d.data
	err := d.byKind(p, v, fixed)
	if err != nil && d.replacing {
		d.data = start
		_, err = d.item()
	}
	return err
}

func (d *decoder) byKind(p *part, v reflect.Value, fixed bool) (err error) {
	if p.isScalar {
		if size := d.scalar(d.data, v.Kind(), unsafe.Pointer(v.UnsafeAddr())); size > 0 {
			d.data = d.data[size:]
			return nil
		}
	}
	switch {
	case d.plain && p.hides && (p.isMarshalled || p.kind != reflect.Struct):
		_, err = d.item()
	case p.kind == reflect.Invalid:
		d.data, err = decoding.UnmarshalFirst(d.data, v.Addr().Interface())
	case d.data[0] == cborNull:
		d.data = d.data[1:]
	case p.isTime:
		d.data, err = decodeTime(d.data, v)
	case v.CanFloat():
		err = d.float(v)
	case p.kind == reflect.Struct:
		return d.structure(p, v, fixed)
	case p.kind == reflect.Map:
		return d.mapping(p, v)
	case p.kind == reflect.Pointer:
		v.Set(reflect.New(p.typ.Elem()))
		return d.part(p.elem, v.Elem(), false)
	default:
		return d.sequence(p, v)
	}
	return p.blame(err)
}

func (p *part) blame(err error) error {
	if err == nil || p.path == "" {
		return err
	}
	return fmt.Errorf("the field %s: %w", p.path, err)
}

// scalar reads the commonest values itself, and returns the size of the one that it has read, or 0. A call of the library for each field
// doubles the time of a Get. The value at to has the given kind, and no marshalling methods.
func (d *decoder) scalar(data []byte, kind reflect.Kind, to unsafe.Pointer) (size int) {
	first := data[0]
	major, n, size := first&cborMajor, uint64(first&^cborMajor), 1
	if n >= 24 {
		long, rest, ok := readHead(data, major)
		if !ok {
			return 0
		}
		n, size = long, len(data)-len(rest)
	}
	switch {
	case kind == reflect.String && major == cborText && n <= uint64(len(data)-size):
		text := unsafe.String(unsafe.SliceData(data[size:]), n)
		if !d.shares {
			text = strings.Clone(text)
		}
		*(*string)(to), size = text, size+int(n)
	case kind == reflect.Int && major == cborUint && n <= math.MaxInt:
		*(*int)(to) = int(n)
	case kind == reflect.Int64 && major == cborUint && n <= math.MaxInt64, kind == reflect.Uint64 && major == cborUint:
		*(*uint64)(to) = n
	case kind == reflect.Int32 && major == cborUint && n <= math.MaxInt32:
		*(*int32)(to) = int32(n)
	case kind == reflect.Bool && (first == cborTrue || first == cborFalse):
		*(*bool)(to) = first == cborTrue
	default:
		return 0
	}
	return size
}

func (d *decoder) float(v reflect.Value) error {
	switch {
	case d.data[0] == cborFloat32 && v.Kind() == reflect.Float32:
		v.SetFloat(float64(math.Float32frombits(binary.BigEndian.Uint32(d.data[1:]))))
	case d.data[0] == cborFloat64 && v.Kind() == reflect.Float64:
		v.SetFloat(math.Float64frombits(binary.BigEndian.Uint64(d.data[1:])))
	default:
		return errOtherType
	}
	d.data = d.data[1+v.Type().Size():]
	return nil
}

func (d *decoder) sequence(p *part, v reflect.Value) error {
	n, err := d.head(cborArray)
	switch {
	case err != nil:
		return p.blame(err)
	case p.kind == reflect.Slice:
		v.Set(reflect.MakeSlice(p.typ, n, n))
	case n != v.Len():
		return p.blame(errOtherType)
	}
	for i := 0; i < n && err == nil; i++ {
		err = d.part(p.elem, v.Index(i), false)
	}
	return err
}

func (d *decoder) mapping(p *part, v reflect.Value) error {
	n, err := d.head(cborMap)
	if err != nil {
		return p.blame(err)
	}
	v.Set(reflect.MakeMapWithSize(p.typ, n))
	key, elem := reflect.New(p.typ.Key()), reflect.New(p.typ.Elem()).Elem()
	for range n {
		key.Elem().SetZero()
		elem.SetZero()
		if d.data, err = decoding.UnmarshalFirst(d.data, key.Interface()); err != nil {
			return p.blame(err)
		}
		if err := d.part(p.elem, elem, false); err != nil {
			return err
		}
		v.SetMapIndex(key.Elem(), elem)
	}
	return nil
}

func (d *decoder) structure(p *part, v reflect.Value, fixed bool) error {
	n, err := d.head(cborMap)
	if err != nil {
		return p.blame(err)
	}
	var unknown []entry
	carrier := p.carrier
	if n, err = d.membersInOrder(p, v, n, fixed); err != nil {
		return err
	}
	for range n {
		name, err := d.name()
		if err != nil {
			return p.blame(err)
		}
		m, declared := p.members[string(name)]
		switch {
		case len(d.erased) > 0 && slices.Contains(d.erased, schema.Path(p.path, string(name))):
			d.stripped = true
			_, err = d.item()
		case declared:
			err = d.part(m.part, v.FieldByIndex(m.index), fixed)
		case string(name) == strayMark:
			carrier, d.data, _ = readHead(d.data, cborUint) // appendRest wrote it.
		default:
			e := entry{name: string(name)}
			e.value, err = d.item()
			unknown = append(unknown, e)
		}
		if err != nil {
			return err
		}
	}
	if len(unknown) > 0 {
		d.keep(p, v, unknown, carrier, fixed)
	}
	return nil
}

// membersInOrder reads some of a struct's n fields, for as long as they are declared and come in their usual order. It returns how many are left.
// That takes a fraction of the time of looking each name up.
func (d *decoder) membersInOrder(p *part, v reflect.Value, n int, fixed bool) (left int, _ error) {
	data, base := d.data, unsafe.Pointer(v.UnsafeAddr())
	for i := 0; i < len(p.inOrder) && n > 0 && len(d.erased) == 0; i++ {
		m := &p.inOrder[i]
		if len(data) <= 1+len(m.name) || len(m.name) >= 24 || data[0] != cborText+byte(len(m.name)) || string(data[1:1+len(m.name)]) != m.name {
			continue
		}
		data, n = data[1+len(m.name):], n-1
		if size := d.scalar(data, m.scalar, unsafe.Add(base, m.offset)); size > 0 {
			data = data[size:]
			continue
		}
		d.data = data
		if err := d.part(m.part, v.FieldByIndex(m.index), fixed); err != nil {
			return n, err
		}
		data = d.data
	}
	d.data = data
	return n, nil
}

func (d *decoder) keep(p *part, v reflect.Value, unknown []entry, carrier uint64, fixed bool) {
	d.unknown = schema.Path(p.path, unknown[0].name)
	if p.rest != nil {
		rest := Rest{UnknownFields: string(appendStruct(nil, unknown)), UnknownFieldsOf: carrier}
		v.FieldByIndex(p.rest).Set(reflect.ValueOf(rest))
	}
	switch {
	case fixed && d.kept == nil:
		d.kept = map[*part][]entry{p: unknown}
	case fixed:
		d.kept[p] = unknown
	case p.rest == nil:
		d.dropped = d.unknown
	}
}

var errOtherType = errors.New("it is stored as another type")

// head reads the start of an array, a map or a text, and returns its length.
func (d *decoder) head(major byte) (int, error) {
	n, rest, ok := readHead(d.data, major)
	if !ok || n > uint64(len(rest)) {
		return 0, errOtherType
	}
	d.data = rest
	return int(n), nil
}

func readHead(data []byte, major byte) (n uint64, rest []byte, ok bool) {
	if len(data) == 0 || data[0]&cborMajor != major {
		return 0, nil, false
	}
	short := data[0] &^ cborMajor
	if short < 24 {
		return uint64(short), data[1:], true
	}
	size := 1 << (short - 24)
	if size > 8 || len(data) <= size {
		return 0, nil, false
	}
	for _, b := range data[1 : 1+size] {
		n = n<<8 | uint64(b)
	}
	return n, data[1+size:], true
}

func (d *decoder) name() ([]byte, error) {
	n, err := d.head(cborText)
	name := d.data[:n]
	d.data = d.data[n:]
	return name, err
}

func (d *decoder) item() (item cbor.RawMessage, err error) {
	d.data, err = decoding.UnmarshalFirst(d.data, &item)
	return item, err
}
