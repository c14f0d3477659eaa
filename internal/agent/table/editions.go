package table

import (
	"bytes"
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
			if !p.isMarshalled {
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

// editionOf hashes what can be seen of a type's methods: the fields that they have to store, and what they write for its zero.
func editionOf(t reflect.Type) uint64 {
	encode := *encoders{}.of(t, "")
	zero := blankOf(t, encode)
	if !bytes.Equal(blankOf(t, encode), zero) {
		zero = make([]byte, len(zero)) // Only its length is the same each time.
	}
	return xxhash.Sum64(appendLayout(zero, t, map[reflect.Type]bool{}))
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
