package schema

import (
	"slices"
	"strconv"
	"strings"
)

// An erased field may lie within one that a build does not declare, and only carries. Its bytes do not tell
// a struct from a map, so the build is told how the stored fields nest.

// A Nest says where a field holds structs.
type Nest struct {
	// Depth is how many lists and maps lie around them.
	Depth int `cbor:"1,keyasint,omitempty"`
	// Struct is the path under which their fields are listed. In a recursive type, it is not the field's own.
	Struct string `cbor:"2,keyasint,omitempty"`
}

// Nesting has the Nest of each field that holds structs, by its path.
type Nesting map[string]Nest

// Nesting describes the fields that f declares.
func (f Form) Nesting() Nesting { return nestingOf(f.Fields) }

// nestingOf describes fields, each of which comes after the one that holds it.
func nestingOf(fields []Field) Nesting {
	// Each type that is open around a struct has a Nest too, since a Field.Type of ^N names the Nth from the inside.
	nesting, open := Nesting{}, map[string][]Nest{}
	for _, f := range fields {
		var around []Nest
		if f.Path != "" {
			around = open[parentOf(f.Path)]
		}
		if own := nestsOf(f.Type, f.Path, around); own != nil {
			nesting[f.Path], open[f.Path] = own[0], slices.Concat(around, own)
		}
	}
	return nesting
}

// nestsOf returns the Nest of the type of the field at path, and those of the types in it as far as its struct. It returns nil if there is no struct.
func nestsOf(typ, path string, around []Nest) []Nest {
	if typ == "struct" {
		return []Nest{{Struct: path}}
	}
	if back, err := strconv.Atoi(strings.TrimPrefix(typ, "^")); err == nil {
		if back < 1 || back > len(around) || around[len(around)-back].Depth < 0 {
			return nil
		}
		return []Nest{around[len(around)-back]}
	}
	elem, levels := elementOf(typ)
	if elem == "" {
		return nil
	}
	inner := nestsOf(elem, path, append(slices.Clip(around), Nest{Depth: -1})) // A type that holds only itself has no struct.
	if inner == nil {
		return nil
	}
	return append([]Nest{{inner[0].Depth + levels, inner[0].Struct}}, inner...)
}

// elementOf returns the type within a pointer, a list or a map, or else "". Levels is 0 for a pointer, which is stored as its element.
func elementOf(typ string) (elem string, levels int) {
	if elem, isPointer := strings.CutPrefix(typ, "*"); isPointer {
		return elem, 0
	}
	typ = strings.TrimPrefix(typ, "map")
	for i, brackets := 0, 0; i < len(typ) && typ[0] == '['; i++ {
		switch typ[i] {
		case '[':
			brackets++
		case ']':
			if brackets--; brackets == 0 {
				return typ[i+1:], 1
			}
		}
	}
	return "", 0
}

// hidden returns those of erasures whose values may lie in a field that f lacks, and how the stored fields nest.
func (c *Catalog) hidden(table string, f Form, erasures []Erasure) ([]Erasure, Nesting) {
	if len(erasures) == 0 {
		return nil, nil
	}
	nesting, declared, carried := nestingOf(c.fields(table, f.Number)), byPath(f.Fields), map[string]bool{}
	for path, nest := range nesting {
		if _, declares := declared[path]; !declares {
			carried[nest.Struct] = true
		}
	}
	return slices.DeleteFunc(slices.Clone(erasures), func(e Erasure) bool { return e.Number != f.Number || !carried[parentOf(e.Path)] }), nesting
}

// nestings returns Use.Nestings.
func (c *Catalog) nestings(t Table, erasures []Erasure) (nestings map[uint64]Nesting) {
	for _, f := range t.Forms {
		if hidden, nesting := c.hidden(t.Name, f, erasures); len(hidden) > 0 {
			put(&nestings, f.Number, nesting)
		}
	}
	return nestings
}
