package schema

import (
	"slices"
	"strconv"
	"strings"
)

// A Layout says which parts of a stored value marshal themselves, which its bytes do not show. It may lead back to itself.
type Layout struct {
	// Marshals is set for a type with methods of its own, and CBOR if those are known to be the methods for CBOR.
	Marshals, CBOR bool
	// Elem is set for a pointer, a list or a map. Key describes the type of a map's keys.
	Elem      *Layout
	IsPointer bool
	Key       KeyLayout
	// members is set for a struct, and is by the last part of a path.
	members map[string]*Layout
}

// KeyLayout says whether a map's keys marshal themselves.
type KeyLayout uint8

// The layouts of keys.
const (
	PlainKey KeyLayout = iota
	MarshalledKey
	// MixedKey is a struct or an array with some part that marshals itself.
	MixedKey
)

// IsStruct reports whether l has fields.
func (l *Layout) IsStruct() bool { return l.members != nil }

// Member returns the layout of a struct's field, or nil if that is not known.
func (l *Layout) Member(name string) *Layout { return l.members[escapeName.Replace(name)] }

// LayoutOf describes fields, each of which comes after the one that holds it. It returns nil if there are none.
func LayoutOf(fields []Field) (root *Layout) {
	// open has, by the path of a field, the types from the root to the innermost one of that field.
	open := map[string][]*Layout{}
	for _, f := range fields {
		if f.Path == "" {
			root, open[""] = layoutOf(f, f.Type, nil)
			continue
		}
		if around := open[parentOf(f.Path)]; len(around) > 0 && around[len(around)-1].IsStruct() {
			name := f.Path[strings.LastIndexByte(f.Path, '.')+1:]
			around[len(around)-1].members[name], open[f.Path] = layoutOf(f, f.Type, around)
		}
	}
	return root
}

// layoutOf returns the layout of typ, which is the end of f.Type, and the types that are open within it.
func layoutOf(f Field, typ string, around []*Layout) (_ *Layout, open []*Layout) {
	l := new(Layout)
	open = append(slices.Clip(around), l)
	back, isRecursive := strings.CutPrefix(typ, "^")
	switch elem, levels := elementOf(typ); {
	case isRecursive:
		if n, _ := strconv.Atoi(back); n >= 1 && n <= len(around) {
			return around[len(around)-n], nil
		}
		return nil, nil
	case typ == "struct":
		l.members = map[string]*Layout{}
	case elem != "":
		if prefix := strings.TrimSuffix(typ, elem); strings.HasPrefix(prefix, "map[opaque ") {
			l.Key = MarshalledKey
		} else if strings.Contains(prefix, "opaque ") {
			l.Key = MixedKey
		}
		l.IsPointer = levels == 0
		if l.Elem, open = layoutOf(f, elem, open); l.Elem == nil {
			return nil, nil
		}
	default: // Any other type is named by its kind, which has no dot.
		l.Marshals, l.CBOR = strings.Contains(typ, ".") && typ != "time.Time" && typ != "big.Int", f.CBOR
	}
	return l, open
}
