package table

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/placewell/placewell/internal/base/field"
	"github.com/placewell/placewell/internal/cluster/schema"
	"github.com/placewell/placewell/internal/store/kv"
)

// An index has an entry for each record, in the group and at the position that the record's fields give.
//
// Invariant: while an index may be read, no record lacks its entry. An entry may outlive its reason, as when
// the record expires, so a reader believes only the record. index_write.go keeps the invariant, index_fill.go
// establishes it, and index_state.go says when it holds.

const maxIndexes = 8

// IndexOptions defines an index.
type IndexOptions struct {
	Group string
	Order []Ordering
	// SameSince, if set, takes the place of the table's Number in the definition.
	SameSince *uint64
	// Methods, if set, is the edition of the fields' marshalling methods. Builds that give the same one share entries.
	Methods *uint64
}

// An Ordering is one field by which a group is sorted.
type Ordering struct {
	Field      string
	Descending bool
}

// An Index is one of a Declaration's.
type Index struct {
	table     *Declaration
	groupType reflect.Type
	options   IndexOptions
	// name is its whole definition, and is part of the stored format.
	name  string
	group indexField
	order []indexField
	err   error
}

type indexField struct {
	index      []int
	typ        reflect.Type
	descending bool
	encode     func([]byte, reflect.Value) []byte
	respelled  bool
	// stored encodes it as a record does.
	stored encoder
}

// DeclareIndex adds an index to a table. A mistake in it is reported as one in the table.
func DeclareIndex(d *Declaration, group reflect.Type, options IndexOptions) *Index {
	x := &Index{table: d, groupType: group, options: options}
	if d.inUse.Load() {
		x.err = errors.New("it was declared after the program started, so it has no entries; call state.NewIndex at package level")
	} else {
		d.undefined = append(d.undefined, x)
	}
	return x
}

// defineIndexes completes a declaration. It waits until the program starts, since it calls the fields'
// marshalling methods, which may use variables that are initialised after the index.
func (d *Declaration) defineIndexes() {
	d.defining.Lock()
	defer d.defining.Unlock()
	for ; len(d.undefined) > 0 && d.err == nil; d.undefined = d.undefined[1:] {
		x := d.undefined[0]
		if err := x.define(); err != nil {
			d.err = fmt.Errorf("its index by %s: %w", x.options.Group, err)
		}
	}
}

func (x *Index) define() (err error) {
	d, own, options := x.table, x.table.forms[0], x.options
	if x.group, err = own.indexField(Ordering{Field: options.Group}); err != nil {
		return err
	}
	x.name = fmt.Sprintf("%q", options.Group)
	dependsOnBuild := x.group.respelled
	if x.group.respelled {
		suffix, err := x.group.respelledName()
		if err != nil {
			return err
		}
		x.name += suffix
	}
	for _, o := range options.Order {
		f, err := own.indexField(o)
		if err != nil {
			return err
		}
		if !f.canSort() {
			return fmt.Errorf("%s is a %s, which marshals itself, so another build may sort its values otherwise; sort by a field of a plain type", o.Field, f.typ)
		}
		x.order, dependsOnBuild = append(x.order, f), dependsOnBuild || f.respelled
		x.name += fmt.Sprintf(", %q", o.Field)
		if o.Descending {
			x.name += " descending"
		}
	}
	if dependsOnBuild && options.Methods != nil && *options.Methods > 0 {
		x.name += fmt.Sprintf(" with methods %d", *options.Methods)
	}
	number := own.Number
	if options.SameSince != nil {
		number = *options.SameSince
	}
	x.name = schema.IndexName(x.name, number)
	place, declared := slices.BinarySearch(d.schema.Indexes, x.name)
	switch {
	case x.group.typ != x.groupType:
		return fmt.Errorf("the field is a %s, and not a %s", x.group.typ, x.groupType)
	case number > own.Number:
		return fmt.Errorf("state.SameSince(%d) is above the table's number, which is %d", number, own.Number)
	case declared:
	case len(d.indexes) == maxIndexes:
		return fmt.Errorf("a table may have %d indexes", maxIndexes)
	default:
		d.indexes, d.schema.Indexes = append(d.indexes, x), slices.Insert(d.schema.Indexes, place, x.name)
	}
	if dependsOnBuild && options.Methods == nil {
		d.schema.Refilled = slices.Compact(slices.Sorted(slices.Values(append(d.schema.Refilled, x.name))))
	}
	return nil
}

// indexField finds a field by its stored names, which are joined by dots.
func (f *format) indexField(o Ordering) (indexField, error) {
	found, p := indexField{descending: o.Descending}, f.root
	for name := range strings.SplitSeq(o.Field, ".") {
		m, ok := p.members[name]
		if !ok {
			return found, fmt.Errorf("%s has no field that is stored as %q, outside lists, maps and pointers", f.typ, o.Field)
		}
		found.index, p = append(found.index, m.index...), m.part
	}
	found.typ, found.encode = p.typ, orderedEncoder(p.typ)
	if found.encode == nil {
		return found, fmt.Errorf("%s is a %s, and must be a string, number, boolean, array of bytes or time.Time", o.Field, p.typ)
	}
	found.respelled, found.stored = mayRespell(p.typ), *encoders{}.of(p.typ, o.Field)
	return found, nil
}

// orderedEncoder returns nil, or an encoding of t whose bytes sort as the values do, and in which no value begins with another.
func orderedEncoder(t reflect.Type) func([]byte, reflect.Value) []byte {
	const sign = 1 << 63
	number := binary.BigEndian.AppendUint64
	switch zero := reflect.Zero(t); {
	case t == timeType:
		return func(buf []byte, v reflect.Value) []byte {
			at, _ := reflect.TypeAssert[time.Time](v)
			return binary.BigEndian.AppendUint32(number(buf, uint64(at.Unix())^sign), uint32(at.Nanosecond()))
		}
	case t.Kind() == reflect.String:
		return func(buf []byte, v reflect.Value) []byte { return kv.AppendOrdered(buf, v.String()) }
	case t.Kind() == reflect.Bool:
		return func(buf []byte, v reflect.Value) []byte { return append(buf, byte(field.Flags(v.Bool()))) }
	case t.Kind() == reflect.Array && t.Elem().Kind() == reflect.Uint8:
		return func(buf []byte, v reflect.Value) []byte { return append(buf, v.Bytes()...) }
	case zero.CanInt():
		return func(buf []byte, v reflect.Value) []byte { return number(buf, uint64(v.Int())^sign) }
	case zero.CanUint():
		return func(buf []byte, v reflect.Value) []byte { return number(buf, v.Uint()) }
	case zero.CanFloat():
		return func(buf []byte, v reflect.Value) []byte { return number(buf, orderedFloat(v.Float())) }
	}
	return nil
}

// orderedFloat sorts as cmp.Compare does: NaN comes first, and the two zeros are equal.
func orderedFloat(f float64) uint64 {
	switch {
	case math.IsNaN(f):
		return 0
	case f < 0:
		return ^math.Float64bits(f)
	}
	return math.Float64bits(f) | 1<<63
}

// appendInOrder takes an addressable value of the field.
func (f indexField) appendInOrder(order []byte, value reflect.Value) []byte {
	start := len(order)
	order = f.encode(order, value)
	for i := start; f.descending && i < len(order); i++ {
		order[i] = ^order[i]
	}
	return order
}

// groupKey takes an addressable value of the group's field.
func (x *Index) groupKey(value reflect.Value) (kv.Key, error) {
	name := kv.AppendOrdered(nil, x.name)
	if !x.group.respelled {
		return kv.Group(x.table.schema.Name, x.group.encode(name, value)), nil
	}
	identity, err := x.group.appendRespelled(name, value)
	return kv.Group(x.table.schema.Name, identity), err
}

// entry returns that of a record, given a pointer to its value.
func (x *Index) entry(key string, value any) (kv.Key, error) {
	record := reflect.ValueOf(value).Elem()
	group, err := x.groupKey(record.FieldByIndex(x.group.index))
	var order []byte
	for _, f := range x.order {
		order = f.appendInOrder(order, record.FieldByIndex(f.index))
	}
	return group.Entry(order, key), err
}

// entries returns those that a stored record needs, which may be nil. After an error it may return some.
func (d *Declaration) entries(key string, record []byte, use schema.Use) (entries []kv.Key, err error) {
	_, err = guard(func(record []byte) ([]byte, error) {
		if record == nil {
			return nil, nil
		}
		value, err := d.readToIndex(record, use)
		if err != nil {
			return nil, err
		}
		for _, x := range d.indexes {
			entry, unfit := x.entry(key, value)
			switch _, position := entry.SplitEntry(); {
			case unfit != nil:
				err = fmt.Errorf("the index by %s: %w", x.name, unfit)
			case len(position) > kv.MaxPosition:
				err = fmt.Errorf("its key and ordering fields take %d bytes in the index by %s, and the limit is %d", len(position), x.name, kv.MaxPosition)
			default:
				entries = append(entries, entry)
			}
		}
		return nil, err
	}, record)
	return entries, err
}
