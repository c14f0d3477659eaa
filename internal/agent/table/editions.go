package table

import (
	"bytes"
	"fmt"
	"reflect"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/placewell/placewell/internal/cluster/schema"
)

// settledPackages have types whose stored formats are published, and do not grow.
var settledPackages = []string{"net/netip", "net/url", "github.com/shopspring/decimal", "github.com/govalues/decimal"}

// WithEditions returns the program's tables, as Declared gave them, with their Editions. It marshals zero values
// before any module has opened, which methods need not expect, so only a process that is about to exit may call it.
func WithEditions(described []schema.Table) []schema.Table {
	described = slices.Clone(described)
	for _, each := range registered() {
		d := each.declaration()
		if i := slices.IndexFunc(described, d.schema.Equal); i >= 0 {
			described[i].Editions = d.editions()
		}
	}
	return described
}

func (d *Declaration) editions() (editions map[string]schema.Edition) {
	for _, f := range d.forms {
		for _, p := range f.root.all() {
			if !p.isMarshalled {
				continue
			}
			if editions == nil {
				editions = map[string]schema.Edition{}
			}
			editions[p.typ.String()] = editionOf(p.typ, slices.Contains(d.trusted, p.typ))
		}
	}
	return editions
}

func editionOf(t reflect.Type, trusted bool) schema.Edition {
	zero := blankOf(t, *encoders{}.of(t, ""))
	told := trusted || reflect.PointerTo(t).Implements(reflect.TypeFor[Understander]())
	return schema.Edition{
		Layout:    xxhash.Sum64(appendLayout(nil, t, map[reflect.Type]bool{})),
		ZeroBytes: len(zero),
		Trusted:   trusted,
		Unordered: !told && !isJSON(zero) && writesAMap(t),
		Settled:   slices.Contains(settledPackages, t.PkgPath()),
	}
}

// isJSON reports whether an item of CBOR is the bytes of some JSON. Its lists are compared in order, and its members have none.
func isJSON(item []byte) bool {
	var text []byte
	return decoding.Unmarshal(item, &text) == nil && (parseJSON(text) != nil || string(bytes.TrimSpace(text)) == "null")
}

// writesAMap reports whether t's methods may have a map to write: one that t holds, or one that they make of its fields.
func writesAMap(t reflect.Type) bool {
	return holdsAMap(t, map[reflect.Type]bool{}) || zeroVaries(t)
}

func zeroVaries(t reflect.Type) bool {
	defer func() { _ = recover() }() // as in blankOf
	return varies(reflect.New(t).Interface())
}

func holdsAMap(t reflect.Type, seen map[reflect.Type]bool) bool {
	if seen[t] {
		return false
	}
	seen[t] = true
	switch t.Kind() {
	case reflect.Map, reflect.Interface:
		return true
	case reflect.Struct:
		return slices.ContainsFunc(slices.Collect(t.Fields()), func(f reflect.StructField) bool { return holdsAMap(f.Type, seen) })
	case reflect.Pointer, reflect.Slice, reflect.Array:
		return holdsAMap(t.Elem(), seen)
	}
	return false
}

// appendLayout describes a type's memory, unexported fields included.
func appendLayout(buf []byte, t reflect.Type, seen map[reflect.Type]bool) []byte {
	buf = fmt.Appendln(buf, t, t.Kind())
	if seen[t] {
		return buf
	}
	seen[t] = true
	switch t.Kind() {
	case reflect.Struct:
		for f := range t.Fields() {
			buf = appendLayout(fmt.Appendln(buf, f.Name, f.Tag), f.Type, seen)
		}
	case reflect.Map:
		buf = appendLayout(appendLayout(buf, t.Key(), seen), t.Elem(), seen)
	case reflect.Pointer, reflect.Slice, reflect.Array:
		buf = appendLayout(buf, t.Elem(), seen)
	}
	return buf
}

// trust sets d.trusted, once d has its forms.
func (d *Declaration) trust(types []reflect.Type) error {
	for _, t := range types {
		holds := func(f *format) bool {
			return slices.ContainsFunc(f.root.all(), func(p *part) bool { return p.isMarshalled && p.typ == t })
		}
		if !slices.ContainsFunc(d.forms, holds) {
			return fmt.Errorf("state.TrustMethods names %s, but its records hold no such type that marshals itself", t)
		}
	}
	d.trusted = types
	return nil
}
