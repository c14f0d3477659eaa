package settings

import (
	"math/big"
	"reflect"
	"slices"
	"strconv"
	"strings"

	"github.com/pelletier/go-toml/v2/unstable"
)

// spelling is what a file's text says that its decoded values no longer do.
type spelling struct {
	// inline holds the keys of the tables that are given whole, in braces. Each replaces a default map, where a header adds to it.
	inline [][]string
	// inexact holds the floats that stand for a number with more digits.
	inexact map[float64]bool
}

// A rounded is a float that has lost some of the digits that the file gave.
type rounded float64

// spellingOf reads a file that is valid.
func spellingOf(text []byte) spelling {
	s := spelling{inexact: map[float64]bool{}}
	var parser unstable.Parser
	var table []string
	for parser.Reset(text); parser.NextExpression(); {
		if node := parser.Expression(); node.Kind == unstable.KeyValue {
			s.note(node.Value(), slices.Concat(table, keyOf(node)))
		} else {
			table = keyOf(node)
		}
	}
	return s
}

// InlineTables returns the keys of the tables that a valid file gives whole, in braces.
func InlineTables(text []byte) [][]string { return spellingOf(text).inline }

func keyOf(node *unstable.Node) (key []string) {
	for parts := node.Key(); parts.Next(); {
		key = append(key, string(parts.Node().Data))
	}
	return key
}

func (s *spelling) note(value *unstable.Node, key []string) {
	switch value.Kind {
	case unstable.Float:
		digits := strings.ReplaceAll(string(value.Data), "_", "")
		float, _ := strconv.ParseFloat(digits, 64) // It has been decoded once.
		given, finite := new(big.Rat).SetString(digits)
		kept, _ := new(big.Rat).SetString(strconv.FormatFloat(float, 'g', -1, 64))
		if finite && kept != nil && given.Cmp(kept) != 0 {
			s.inexact[float] = true
		}
	case unstable.InlineTable:
		s.inline = append(s.inline, key)
		for entries := value.Children(); entries.Next(); {
			inner := keyOf(entries.Node())
			for parts := 1; parts < len(inner); parts++ { // A dotted key's tables lie in the braces too.
				s.inline = append(s.inline, slices.Concat(key, inner[:parts]))
			}
			s.note(entries.Node().Value(), slices.Concat(key, inner))
		}
	case unstable.Array:
		for items := value.Children(); items.Next(); {
			s.note(items.Node(), []string{""}) // A list is replaced whole, and no module has this name.
		}
	}
}

// markRounded returns a decoded value with each inexact float as a rounded.
func (s *spelling) markRounded(value any) any {
	switch v := value.(type) {
	case float64:
		if s.inexact[v] {
			return rounded(v)
		}
	case []any:
		for i := range v {
			v[i] = s.markRounded(v[i])
		}
	case map[string]any:
		for key := range v {
			v[key] = s.markRounded(v[key])
		}
	}
	return value
}

// dropDefaults empties the maps of a module's configuration that the file gives whole.
func (s *spelling) dropDefaults(module string, config any) {
	for _, key := range s.inline {
		if len(key) > 0 && key[0] == module {
			emptyMapAt(reflect.ValueOf(config), key[1:])
		}
	}
}

func emptyMapAt(v reflect.Value, key []string) {
	if len(key) == 0 && v.Kind() == reflect.Interface && v.Elem().Kind() == reflect.Map && v.CanSet() {
		v.Set(reflect.MakeMap(v.Elem().Type()))
	}
	for v.Kind() == reflect.Pointer || v.Kind() == reflect.Interface {
		v = v.Elem()
	}
	switch {
	case len(key) == 0 && v.Kind() == reflect.Map && v.CanSet():
		v.Set(reflect.MakeMap(v.Type()))
	case len(key) == 0:
	case v.Kind() == reflect.Map && !v.IsNil():
		names, ok := convert(map[string]any{key[0]: true}, reflect.MapOf(v.Type().Key(), reflect.TypeFor[bool]()))
		if !ok {
			return
		}
		name := names.MapKeys()[0]
		var kept reflect.Value
		if entry := v.MapIndex(name); len(key) > 1 && entry.IsValid() {
			kept = reflect.New(entry.Type()).Elem() // An entry cannot be changed in its place.
			kept.Set(entry)
			emptyMapAt(kept, key[1:])
		}
		v.SetMapIndex(name, kept)
	case v.Kind() == reflect.Struct:
		byName := fields(v.Type())
		if names := matching(byName, key[0]); len(names) == 1 {
			if field, err := v.FieldByIndexErr(byName[names[0]].Index); err == nil {
				emptyMapAt(field, key[1:])
			}
		}
	}
}
