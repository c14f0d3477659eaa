package table

import (
	"fmt"
	"reflect"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/placewell/placewell/internal/cluster/schema"
)

// Rest holds the stored fields that the struct around it does not declare.
type Rest struct {
	// UnknownFields is their names and values in CBOR. It is exported so that a call can copy it.
	UnknownFields string `json:"-" xml:"-"`
	// UnknownFieldsOf is the carrierOf the struct that they were read into.
	UnknownFieldsOf uint64 `json:"-" xml:"-"`
}

var restType = reflect.TypeFor[Rest]()

// A part is a type at one place in a stored value. A recursive type leads back to an outer part.
type part struct {
	typ reflect.Type
	// path is that of the field which holds it, as in schema.Field.
	path string
	// kind is Invalid if it holds no struct, time or float, so that the CBOR library can decode it.
	kind reflect.Kind
	// isScalar is set for a boolean, an integer or a string that has no marshalling methods.
	isScalar bool
	// isTime is set for a time.Time, and as wrapsTime says.
	isTime bool
	// isMarshalled is set if it is stored by methods that may differ between builds.
	isMarshalled bool
	// hides is set if it is or holds such a part, or a struct with a Rest.
	hides bool
	// keys is set only for a map whose keys hold such methods.
	keys, elem *part
	members    map[string]member
	// inOrder has the members as they are stored.
	inOrder []member
	// structs names the members that are structs themselves.
	structs []string
	// rest is the index of a struct's Rest, or nil. Only a struct with one has a carrier.
	rest    []int
	carrier uint64
}

type member struct {
	name  string
	index []int
	*part
	// scalar is the kind of a part that isScalar, and offset is where it lies in the struct.
	scalar reflect.Kind
	offset uintptr
}

// A partWriter builds the parts of a type that a shapeWriter has accepted, and describes its fields.
type partWriter struct {
	open   []*part
	fields []schema.Field
	// structs has the struct in each of fields, or nil.
	structs []*part
}

func partsOf(t reflect.Type) (*part, []schema.Field) {
	var w partWriter
	root := w.field(t, "")
	markHiders(root)
	moving := map[*part]bool{}
	root.findMoving(false, moving)
	for i, p := range w.structs {
		if p != nil {
			w.fields[i].Closed, w.fields[i].Carrier = p.rest == nil && moving[p], p.carrier
		}
	}
	return root, w.fields
}

func (w *partWriter) field(t reflect.Type, path string) *part {
	w.fields = append(w.fields, schema.Field{Path: path})
	w.structs = append(w.structs, nil)
	return w.part(t, len(w.fields)-1)
}

// part returns the part for t, and adds it to the type of w.fields[at].
func (w *partWriter) part(t reflect.Type, at int) *part {
	f := &w.fields[at]
	if i := slices.IndexFunc(w.open, func(p *part) bool { return p.typ == t }); i >= 0 {
		f.Type += fmt.Sprintf("^%d", len(w.open)-i)
		return w.open[i]
	}
	p := &part{typ: t, path: f.Path, kind: t.Kind(), isTime: t == timeType || wrapsTime(t)}
	w.open = append(w.open, p)
	defer func() { w.open = w.open[:len(w.open)-1] }()
	switch {
	case t == timeType:
		f.Type += t.String()
	case opaqueEncoder(t) != nil:
		f.Type += t.String()
		f.Package += t.PkgPath()
		p.isMarshalled, f.CBOR = mayRespell(t), writesCBOR(t)
		if !p.isTime {
			p.kind = reflect.Invalid
		}
	case p.kind == reflect.Struct:
		f.Type += "struct"
		w.structs[at] = p
		w.members(p)
	case p.kind == reflect.Pointer || p.kind == reflect.Slice || p.kind == reflect.Array || p.kind == reflect.Map:
		prefix, packages := prefixOf(t)
		f.Type, f.Package = f.Type+prefix, f.Package+packages
		if p.kind == reflect.Map && holdsMarshaller(t.Key()) {
			p.keys = new(partWriter).field(t.Key(), p.path) // The map's own description covers its keys.
		}
		p.elem = w.part(t.Elem(), at)
		if p.elem.kind == reflect.Invalid {
			p.kind = reflect.Invalid
		}
	case p.kind == reflect.Float32 || p.kind == reflect.Float64:
		f.Type += t.Kind().String()
	default:
		f.Type += t.Kind().String()
		p.kind, p.isScalar = reflect.Invalid, true
	}
	return p
}

func (w *partWriter) members(p *part) {
	fields, _ := storedFields(p.typ, "")
	slices.SortFunc(fields, byName)
	p.members, p.rest, p.carrier = map[string]member{}, restIn(p.typ), carrierOf(p.typ)
	for _, f := range fields {
		m := member{name: f.name, index: f.index, part: w.field(f.typ, schema.Path(p.path, f.name))}
		if m.isScalar {
			m.scalar = f.typ.Kind()
		}
		for depth := range f.index { // No embedded struct is behind a pointer.
			m.offset += p.typ.FieldByIndex(f.index[:depth+1]).Offset
		}
		p.members[f.name], p.inOrder = m, append(p.inOrder, m)
		if m.kind == reflect.Struct && !m.isTime {
			p.structs = append(p.structs, f.name)
		}
	}
	slices.SortStableFunc(p.inOrder, func(a, b member) int { return len(a.name) - len(b.name) })
}

// prefixOf describes t as far as its element. Packages names the types in a map's key that marshal themselves.
func prefixOf(t reflect.Type) (prefix, packages string) {
	switch t.Kind() {
	case reflect.Pointer:
		return "*", ""
	case reflect.Array:
		return fmt.Sprintf("[%d]", t.Len()), ""
	case reflect.Map:
		var w shapeWriter
		key, _ := w.shape(t.Key(), "")
		return "map[" + key + "]", strings.Join(append(w.opaque, ""), " ")
	}
	return "[]", ""
}

// findMoving marks the parts that lie in a list, a map or a pointer. The program can move or copy
// such a struct, so nothing outside it can tell which stored fields are its own.
func (p *part) findMoving(moves bool, moving map[*part]bool) {
	if moving[p] {
		return
	}
	moving[p] = moves
	if p.elem != nil {
		p.elem.findMoving(true, moving)
	}
	for _, m := range p.members {
		m.findMoving(moves, moving)
	}
}

// restIn returns the index of a struct's own Rest, or nil.
func restIn(t reflect.Type) []int {
	for f := range t.Fields() {
		if isRest(f) {
			return f.Index
		}
	}
	return nil
}

// carrierOf names the structs among which a Rest may be copied: those that Go lets a program convert to each other. It is 0 if t has no Rest.
func carrierOf(t reflect.Type) uint64 {
	if restIn(t) == nil {
		return 0
	}
	var fields []byte
	for f := range t.Fields() {
		fields = fmt.Appendln(fields, f.Name, f.Type)
	}
	return xxhash.Sum64(fields)
}

func isRest(f reflect.StructField) bool { return f.Type == restType && f.IsExported() }

// writesCBOR reports whether t is stored by MarshalCBOR, and so may be any item.
func writesCBOR(t reflect.Type) bool { return slices.Equal(marshallerOf(t), marshallers[0]) }
