package admin

import (
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strconv"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"github.com/placewell/placewell/internal/base/textfile"
	"github.com/placewell/placewell/internal/cluster/control"
)

// NotRestored begins the Settings of a rollback that keeps some in place of its target's.
const NotRestored = "does not restore "

// CarrySettings returns the settings with which a rollback runs an earlier release's binary. They are
// the serving ones, without those that the binary would reject. A setting that only the earlier binary
// knows has its earlier value. Kept names the settings that then differ from the earlier ones.
func CarrySettings(serving, earlier *control.Release) (text []byte, kept []string, err error) {
	var now, then map[string]any
	_ = toml.Unmarshal(textfile.Decode(serving.Config), &now) // A program has accepted each file.
	_ = toml.Unmarshal(textfile.Decode(earlier.Config), &then)
	var c carrier
	carried := c.table("", now, then, knownTo(serving), knownTo(earlier))
	if c.unmatched != "" {
		return nil, nil, fmt.Errorf("the earlier binary takes more of each item in %s than the serving one, and the items have changed; "+
			"pass --with-settings, or deploy that binary with --config", c.unmatched[1:])
	}
	if text, err = spell(carried, now, serving, earlier); err != nil {
		return nil, nil, err
	}

	listed := slices.Concat(serving.Program.Settings, earlier.Program.Settings)
	was, is := flatten(earlier.Config, listed...), flatten(text, listed...)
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
	case reflect.DeepEqual(is, flatten(serving.Config, listed...)):
		return serving.Config, kept, nil
	}
	return text, kept, nil
}

// known is the tree of the settings that a binary takes, by their names in lower case. The
// name "*" stands for every key of a map. A setting with no children is taken whole.
type known map[string]known

// knownTo returns what a release's binary takes. One that lists nothing is only known to take what it was given.
func knownTo(release *control.Release) known {
	root := known{"": nil} // It has a child even if nothing is known, so that it is never taken whole.
	for _, path := range release.Program.Settings {
		path = strings.ToLower(path)
		module, rest, _ := strings.Cut(path, ".")
		if name, err := strconv.Unquote(rest); err == nil {
			root.add(module, name)
		} else {
			root.add(strings.Split(path, ".")...)
		}
	}
	for module, table := range tables(release.Config) {
		for key := range table {
			if root.child(module).child(key) == nil {
				root.add(strings.ToLower(module), strings.ToLower(key))
			}
		}
	}
	return root
}

func (k known) add(path ...string) {
	for _, name := range path {
		if k[name] == nil {
			k[name] = known{}
		}
		k = k[name]
	}
}

// child returns what is known below a key, or nil if the key is not taken.
func (k known) child(key string) known {
	switch {
	case k != nil && len(k) == 0:
		return k
	case k["*"] != nil:
		return k["*"]
	case k[strings.ToLower(key)] != nil:
		return k[strings.ToLower(key)]
	}
	for part := range strings.SplitSeq(strings.ToLower(key), ".") { // A name with a dot is listed like a path.
		k = k[part]
	}
	return k
}

// A carrier merges two files. It invents no value, so an item that has no earlier self must need nothing from one.
type carrier struct {
	// unmatched names a list or map with such an item.
	unmatched string
}

// table returns those of now's settings that the earlier binary knows, with those of then's that the serving one does not.
func (c *carrier) table(path string, now, then map[string]any, serving, earlier known) map[string]any {
	carried, names := map[string]any{}, earlier
	if serving["*"] != nil {
		names = serving
	}
	for key, value := range now {
		below, name := earlier.child(key), path+"."+key
		if below == nil {
			continue
		}
		before, had := then[spelling(then, key, names)]
		if earlier["*"] != nil || serving["*"] != nil {
			if name = path + ".*"; !had && anyHasMore(slices.Collect(maps.Values(then)), serving.child(key), below) {
				c.unmatched = path
			}
		}
		carried[key] = c.value(name, value, before, serving.child(key), below)
	}
	for key, value := range then {
		if _, given := carried[spelling(carried, key, names)]; given {
			continue
		}
		below := serving.child(key)
		if table, nested := value.(map[string]any); below == nil {
			carried[key] = value
		} else if rest := c.table(path, nil, table, below, earlier.child(key)); nested && len(rest) > 0 && serving["*"] == nil {
			carried[key] = rest // An entry of a map, on the other hand, was removed on purpose.
		}
	}
	return carried
}

func (c *carrier) value(path string, now, then any, serving, earlier known) any {
	switch now := now.(type) {
	case map[string]any:
		table, _ := then.(map[string]any)
		return c.table(path, now, table, serving, earlier)
	case []any:
		list, _ := then.([]any)
		return c.list(path, now, list, serving, earlier)
	}
	return now
}

// list takes an item for an earlier one only if they agree in all that both binaries know. In a list that has
// changed, no two may be taken for one, and none may have a field of its own, which could be what names it.
func (c *carrier) list(path string, now, then []any, serving, earlier known) []any {
	agree := func(item, before any) bool {
		return reflect.DeepEqual(new(carrier).value(path, item, before, serving, earlier), before)
	}
	if slices.EqualFunc(now, then, agree) {
		return then
	}
	needed := anyHasMore(then, serving, earlier)
	carried := make([]any, len(now))
	for i, item := range now {
		if carried[i] = c.value(path, item, nil, serving, earlier); !needed {
			continue
		}
		selves := slices.DeleteFunc(slices.Clone(then), func(before any) bool { return !agree(item, before) })
		taken := func(other any) bool { return reflect.DeepEqual(other, selves[0]) }
		if len(selves) == 1 && reflect.DeepEqual(carried[i], item) && !slices.ContainsFunc(carried[:i], taken) {
			carried[i] = selves[0]
		} else {
			c.unmatched = path
		}
	}
	return carried
}

// anyHasMore reports whether one of the earlier items has a setting that the serving binary does not know.
func anyHasMore(items []any, serving, earlier known) bool {
	return slices.ContainsFunc(items, func(item any) bool {
		return !reflect.DeepEqual(new(carrier).value("", item, nil, earlier, serving), item)
	})
}

// spelling returns key as table spells it. The names of fields ignore case, and the keys of a map do not.
func spelling(table map[string]any, key string, k known) string {
	for other := range table {
		if _, exact := table[key]; !exact && len(k) > 0 && k["*"] == nil && strings.EqualFold(other, key) {
			return other
		}
	}
	return key
}
