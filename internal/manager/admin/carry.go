package admin

import (
	"maps"
	"reflect"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"github.com/placewell/placewell/internal/cluster/control"
)

// NotRestored begins the Settings of a rollback that keeps some in place of its target's.
const NotRestored = "does not restore "

// CarrySettings returns the settings with which a rollback runs an earlier release's binary. They are
// the serving ones, without those that the binary would reject. A setting that only the earlier binary
// knows has its earlier value. Kept names the settings that then differ from the earlier ones.
func CarrySettings(serving, earlier *control.Release) (text []byte, kept []string, err error) {
	now, then := tables(serving.Config), tables(earlier.Config)
	servingKnows, earlierKnows := knownTo(serving), knownTo(earlier)
	carried := map[string]map[string]any{}
	take := func(from map[string]map[string]any, wanted func(module, name string) bool) {
		for module, table := range from {
			for name, value := range table {
				if !wanted(module, name) {
					continue
				}
				if carried[module] == nil {
					carried[module] = map[string]any{}
				}
				carried[module][name] = value
			}
		}
	}
	take(then, func(module, name string) bool { return !servingKnows(module, name) })
	take(now, earlierKnows)
	if text, err = toml.Marshal(carried); err != nil {
		return nil, nil, err
	}

	was, is := flatten(earlier.Config), flatten(text)
	either := maps.Clone(was)
	maps.Copy(either, is)
	for _, name := range slices.Sorted(maps.Keys(either)) {
		if !reflect.DeepEqual(was[name], is[name]) {
			kept = append(kept, name)
		}
	}
	switch {
	case kept == nil:
		return earlier.Config, nil, nil
	case reflect.DeepEqual(is, flatten(serving.Config)):
		return serving.Config, kept, nil
	}
	return text, kept, nil
}

// knownTo returns a test of whether a release's binary takes a setting. One that lists
// none is only known to take those that it was given.
func knownTo(release *control.Release) func(module, name string) bool {
	given, listed := flatten(release.Config), release.Program.Settings
	return func(module, name string) bool {
		full := module + "." + strings.ToLower(name)
		return given[full] != nil || slices.Contains(listed, full) || slices.Contains(listed, module+".*")
	}
}
