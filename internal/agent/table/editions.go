package table

import (
	"fmt"
	"reflect"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/placewell/placewell/internal/cluster/schema"
)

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

func (d *Declaration) editions() (editions map[string]uint64) {
	for _, f := range d.forms {
		for _, p := range f.root.all() {
			if !p.isMarshalled || slices.Contains(d.trusted, p.typ) {
				continue
			}
			if editions == nil {
				editions = map[string]uint64{}
			}
			editions[p.typ.String()] = editionOf(p.typ)
		}
	}
	return editions
}

// editionOf hashes what can be seen of a type's methods: the fields that they have to store, and how much they write for its zero.
// The zero's bytes are left out, since they may hold a nonce or the time.
func editionOf(t reflect.Type) uint64 {
	zero := blankOf(t, *encoders{}.of(t, ""))
	return xxhash.Sum64(appendLayout(fmt.Appendln(nil, len(zero)), t, map[reflect.Type]bool{}))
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
