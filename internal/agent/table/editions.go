package table

import (
	"fmt"
	"io"
	"os"
	"reflect"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"

	"github.com/placewell/placewell/internal/cluster/schema"
)

// settledPackages have types whose stored formats are published, and do not grow.
var settledPackages = []string{"net/netip", "net/url", "github.com/shopspring/decimal", "github.com/govalues/decimal"}

// WithEditions returns the program's tables, as Declared gave them, with what a deploy needs to know of their types' methods.
// It marshals zero values before any module has opened, which methods need not expect, so only a process that is about to exit may call it.
func WithEditions(described []schema.Table) []schema.Table {
	return WithEditionsOf(described, registered(), sync.OnceValue(hashOfExecutable))
}

// WithEditionsOf is WithEditions for the given tables. Build returns schema.Table.Build.
func WithEditionsOf(described []schema.Table, tables []Any, build func() uint64) []schema.Table {
	described = slices.Clone(described)
	for _, each := range tables {
		d := each.declaration()
		i := slices.IndexFunc(described, d.schema.Equal)
		if i < 0 {
			continue
		}
		t := &described[i]
		for _, typ := range d.checkedTypes() {
			if t.Editions == nil {
				t.Editions = map[string]uint64{}
			}
			t.Editions[typ.String()] = editionOf(typ)
			if needsDeclaration(typ) {
				t.Varying, t.Build = append(t.Varying, typ.String()), build()
			}
		}
		for _, typ := range d.trusted {
			if t.Trusted == nil {
				t.Trusted = map[string]uint64{}
			}
			t.Trusted[typ.String()], t.Build = editionOf(typ), build()
		}
		slices.Sort(t.Varying)
		t.Varying = slices.Compact(t.Varying)
	}
	return described
}

// hashOfExecutable returns 0 if it cannot be read.
func hashOfExecutable() uint64 {
	path, _ := os.Executable()
	file, err := os.Open(path)
	if err != nil {
		return 0
	}
	defer file.Close()
	hash := xxhash.New()
	if _, err := io.Copy(hash, file); err != nil {
		return 0
	}
	return hash.Sum64()
}

// checkedTypes returns those whose methods may differ between builds, and are not trusted.
func (d *Declaration) checkedTypes() (types []reflect.Type) {
	for _, f := range d.forms {
		for _, p := range f.root.all() {
			if p.isMarshalled && !isSettled(p.typ) && !slices.Contains(d.trusted, p.typ) && !slices.Contains(types, p.typ) {
				types = append(types, p.typ)
			}
		}
	}
	return types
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
