package settings

import (
	"encoding"
	"reflect"
	"slices"

	"github.com/placewell/placewell/internal/agent/decl"
)

// Names lists the settings that the modules take, as MODULE.setting, and those within
// a struct as MODULE.setting.field. A map takes any key, which is listed as *.
func Names(modules []*decl.Module) (names []string) {
	for _, m := range modules {
		if m.NewConfig != nil {
			names = append(names, paths(m.Name, reflect.TypeOf(m.NewConfig()), nil)...)
		}
	}
	slices.Sort(names)
	return names
}

// paths lists the settings within one of type t. Open holds the types around it, at which recursion ends.
func paths(path string, t reflect.Type, open []reflect.Type) (names []string) {
	if slices.Contains(open, t) || reflect.PointerTo(t).Implements(reflect.TypeFor[encoding.TextUnmarshaler]()) {
		return []string{path}
	}
	open = append(slices.Clip(open), t)
	switch t.Kind() {
	case reflect.Pointer, reflect.Slice, reflect.Array:
		return paths(path, t.Elem(), open)
	case reflect.Map:
		return paths(path+".*", t.Elem(), open)
	case reflect.Struct:
		for name, field := range fields(t) {
			names = append(names, paths(path+"."+name, field.Type, open)...)
		}
		return names
	}
	return []string{path}
}
