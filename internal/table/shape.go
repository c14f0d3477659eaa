package table

import (
	stdencoding "encoding"
	"fmt"
	"maps"
	"math/big"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/placewell/placewell/internal/codec"
)

// A shapeWriter describes how a type is stored, and refuses one that would not
// come back as it went in. The description is hashed into every record, so it
// must never change for a given type. It leaves out what a refactoring may
// change freely: the names of types, and the order of fields.
type shapeWriter struct {
	// open holds the types being described, to which a recursive type refers.
	open []reflect.Type
	// opaque is set if some part is encoded by rules other than its structure.
	opaque           bool
	recursive, times bool
}

// marshallers holds the pairs of interfaces that CBOR uses, in its order.
var marshallers = [][2]reflect.Type{
	{reflect.TypeFor[cbor.Marshaler](), reflect.TypeFor[cbor.Unmarshaler]()},
	{reflect.TypeFor[stdencoding.BinaryMarshaler](), reflect.TypeFor[stdencoding.BinaryUnmarshaler]()},
}

func unfit(path, format string, args ...any) error {
	return fmt.Errorf("%s cannot be stored: %s", path, fmt.Sprintf(format, args...))
}

func (w *shapeWriter) shape(t reflect.Type, path string) (string, error) {
	if i := slices.Index(w.open, t); i >= 0 {
		w.recursive = true
		return fmt.Sprintf("^%d", len(w.open)-i), nil
	}
	w.open = append(w.open, t)
	defer func() { w.open = w.open[:len(w.open)-1] }()

	if t == reflect.TypeFor[time.Time]() || t == reflect.TypeFor[big.Int]() {
		w.opaque, w.times = true, w.times || t == reflect.TypeFor[time.Time]()
		return t.String(), nil
	}
	for _, pair := range marshallers {
		if p := reflect.PointerTo(t); !p.Implements(pair[0]) && !p.Implements(pair[1]) {
			continue
		}
		if !codec.MarshalsWhole(t, pair[0]) || !codec.MarshalsWhole(t, pair[1]) {
			return "", unfit(path, "%s needs both of %s and %s, and not from an embedded field beside others; "+
				"give such a field a name", t, pair[0], pair[1])
		}
		// Nothing but its name says what such a type writes.
		w.opaque = true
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
	shapes := map[string]string{}
	if err := w.collect(t, path, shapes); err != nil {
		return "", err
	}
	var text strings.Builder
	for _, name := range slices.Sorted(maps.Keys(shapes)) {
		fmt.Fprintf(&text, "%q %s;", name, shapes[name])
	}
	return "{" + text.String() + "}", nil
}

// collect adds the shapes of t's fields, under the names that CBOR gives them.
// The fields of an embedded struct count as t's own.
func (w *shapeWriter) collect(t reflect.Type, parent string, shapes map[string]string) error {
	for f := range t.Fields() {
		path := parent + "." + f.Name
		tag := f.Tag.Get("cbor")
		if tag == "" {
			tag = f.Tag.Get("json")
		}
		name, flags, _ := strings.Cut(tag, ",")
		inline := f.Anonymous && name == ""
		var err error
		switch {
		case strings.Contains(flags, "array") || strings.Contains(flags, "keyasint"):
			err = unfit(path, "its tag %q is not supported, as fields are stored by name", tag)
		case f.Name == "_":
		case tag == "-":
			err = unfit(path, "its tag would leave it out; add the tag cbor:%q", f.Name)
		case inline && f.Type.Kind() == reflect.Struct:
			err = w.collect(f.Type, path, shapes)
		case inline && f.Type.Kind() == reflect.Pointer:
			err = unfit(path, "an embedded pointer may not come back as it was; give the field a name")
		case !f.IsExported():
			err = unfit(path, "it is unexported, and would be lost; export it, or give %s MarshalBinary and UnmarshalBinary", t)
		default:
			if name == "" {
				name = f.Name
			}
			if _, taken := shapes[name]; taken {
				return unfit(path, "another field is also stored as %q", name)
			}
			shapes[name], err = w.shape(f.Type, path)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
