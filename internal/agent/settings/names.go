package settings

import (
	"reflect"
	"slices"

	"github.com/placewell/placewell/internal/agent/decl"
)

// Names lists the settings that the modules take, as MODULE.setting. A module whose
// settings are a map takes any, which is listed as MODULE.*.
func Names(modules []*decl.Module) (names []string) {
	for _, m := range modules {
		if m.NewConfig == nil {
			continue
		}
		t := reflect.TypeOf(m.NewConfig())
		for t.Kind() == reflect.Pointer {
			t = t.Elem()
		}
		if t.Kind() != reflect.Struct {
			names = append(names, m.Name+".*")
			continue
		}
		for name := range fields(t) {
			names = append(names, m.Name+"."+name)
		}
	}
	slices.Sort(names)
	return names
}
