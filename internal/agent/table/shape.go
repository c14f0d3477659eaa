package table

import (
	"cmp"
	"encoding"
	"fmt"
	"reflect"
	"slices"
	"strings"

	"github.com/fxamacker/cbor/v2"

	"github.com/placewell/placewell/internal/agent/codec"
)

// A shapeWriter describes how a type is stored, and refuses one that would not
// come back as it went in. The description is hashed into earlier releases' records, so it
// must never change for a given type. It leaves out what a refactoring may
// change freely: the names of types, and the order of fields.
type shapeWriter struct {
	// open holds the types being described, to which a recursive type refers.
	open []reflect.Type
	// opaque names, with its import path, each part that is stored by methods of its own.
	opaque []string
}

// marshallers holds the pairs of interfaces that CBOR uses, in its order.
var marshallers = [][]reflect.Type{
	{reflect.TypeFor[cbor.Marshaler](), reflect.TypeFor[cbor.Unmarshaler]()},
	{reflect.TypeFor[encoding.BinaryMarshaler](), reflect.TypeFor[encoding.BinaryUnmarshaler]()},
}

// marshallerOf returns the first pair of which t has a method, or nil.
func marshallerOf(t reflect.Type) []reflect.Type {
	for _, pair := range marshallers {
		if slices.ContainsFunc(pair, reflect.PointerTo(t).Implements) {
			return pair
		}
	}
	return nil
}

func unfit(path, format string, args ...any) error {
	return fmt.Errorf("%s cannot be stored: %s", path, fmt.Sprintf(format, args...))
}

func (w *shapeWriter) shape(t reflect.Type, path string) (string, error) {
	if i := slices.Index(w.open, t); i >= 0 {
		return fmt.Sprintf("^%d", len(w.open)-i), nil
	}
	w.open = append(w.open, t)
	defer func() { w.open = w.open[:len(w.open)-1] }()

	if t == timeType || t == bigIntType {
		return t.String(), nil
	}
	if pair := marshallerOf(t); pair != nil {
		if !codec.MarshalsWhole(t, pair[0]) || !codec.MarshalsWhole(t, pair[1]) {
			return "", unfit(path, "%s needs both of %s and %s, and not from an embedded field beside others; "+
				"give such a field a name", t, pair[0], pair[1])
		}
		// Nothing but its name says what such a type writes.
		w.opaque = append(w.opaque, t.PkgPath()+"."+t.Name())
		return "opaque " + t.String(), nil
	}
	return w.structure(t, path)
}

func (w *shapeWriter) structure(t reflect.Type, path string) (string, error) {
	switch t.Kind() {
	case reflect.Struct:
		return w.fields(t, path)
	case reflect.Slice:
		return w.around("[]", t.Elem(), path+"[]")
	case reflect.Array:
		return w.around(fmt.Sprintf("[%d]", t.Len()), t.Elem(), path+"[]")
	case reflect.Pointer:
		if k := t.Elem().Kind(); k == reflect.Pointer || k == reflect.Slice || k == reflect.Map {
			return "", unfit(path, "a nil %s would be stored like a pointer to nil", t)
		}
		return w.around("*", t.Elem(), path)
	case reflect.Map:
		key, err := w.shape(t.Key(), path+"[key]")
		if err != nil {
			return "", err
		}
		if c, err := codec.ForType(t.Key()); err != nil || !c.Flat() {
			return "", unfit(path, "a key of type %s would not equal itself once read back", t.Key())
		}
		if codec.Reaches(t.Key(), func(t reflect.Type) bool { return t == restType }, nil) {
			return "", unfit(path, "a key of type %s cannot gain or lose fields, so it may have no state.Rest", t.Key())
		}
		return w.around("map["+key+"]", t.Elem(), path+"[]")
	case reflect.Interface:
		return "", unfit(path, "the type inside the interface %s would be lost", t)
	case reflect.Chan, reflect.Func, reflect.Uintptr, reflect.UnsafePointer, reflect.Complex64, reflect.Complex128:
		return "", unfit(path, "there is no stored form of a %s", t.Kind())
	}
	return t.Kind().String(), nil
}

func (w *shapeWriter) around(prefix string, elem reflect.Type, path string) (string, error) {
	shape, err := w.shape(elem, path)
	return prefix + shape, err
}

func (w *shapeWriter) fields(t reflect.Type, path string) (string, error) {
	fields, err := storedFields(t, path)
	if err != nil {
		return "", err
	}
	slices.SortStableFunc(fields, byName)
	var text strings.Builder
	for i, f := range fields {
		if i > 0 && fields[i-1].name == f.name {
			return "", unfit(f.path, "another field is also stored as %q", f.name)
		}
		shape, err := w.shape(f.typ, f.path)
		if err != nil {
			return "", err
		}
		fmt.Fprintf(&text, "%q %s;", f.name, shape)
	}
	return "{" + text.String() + "}", nil
}

// A storedField is a field of a struct, under the name that CBOR gives it.
type storedField struct {
	name, path string
	index      []int
	typ        reflect.Type
	// optional is set if its tag allows it to be left out.
	optional bool
}

func byName(a, b storedField) int { return strings.Compare(a.name, b.name) }

func tagOf(f reflect.StructField) string { return cmp.Or(f.Tag.Get("cbor"), f.Tag.Get("json")) }

// storedFields lists the fields of t. Those of an embedded struct count as t's own.
func storedFields(t reflect.Type, parent string) ([]storedField, error) {
	var fields []storedField
	for f := range t.Fields() {
		path := parent + "." + f.Name
		tag := tagOf(f)
		name, flags, _ := strings.Cut(tag, ",")
		inline := f.Anonymous && name == ""
		switch {
		case strings.Contains(flags, "array") || strings.Contains(flags, "keyasint"):
			return nil, unfit(path, "its tag %q is not supported, as fields are stored by name", tag)
		case f.Name == "_" || isRest(f):
		case tag == "-":
			return nil, unfit(path, "its tag would leave it out; add the tag cbor:%q", f.Name)
		case inline && f.Type.Kind() == reflect.Struct && restIn(f.Type) != nil:
			return nil, unfit(path, "it is embedded and has a state.Rest, but nothing tells its undeclared fields from those of %s; "+
				"embed a struct that has the same fields and no Rest, and move the Rest to the outermost struct", t)
		case inline && f.Type.Kind() == reflect.Struct:
			embedded, err := storedFields(f.Type, path)
			if err != nil {
				return nil, err
			}
			for _, each := range embedded {
				each.index = slices.Concat(f.Index, each.index)
				fields = append(fields, each)
			}
		case inline && f.Type.Kind() == reflect.Pointer:
			return nil, unfit(path, "an embedded pointer may not come back as it was; give the field a name")
		case !f.IsExported():
			return nil, unfit(path, "it is unexported, and would be lost; export it, or give %s MarshalBinary and UnmarshalBinary", t)
		default:
			optional := strings.Contains(flags, "omitempty") || strings.Contains(flags, "omitzero")
			fields = append(fields, storedField{cmp.Or(name, f.Name), path, f.Index, f.Type, optional})
		}
	}
	return fields, nil
}
