package admin

import (
	"maps"
	"reflect"
	"slices"
	"strings"
)

// A carrier merges two files. It invents no value, so an item that has no earlier self must need nothing from one.
type carrier struct {
	// unmatched names, as flatten does, each setting that has such an item.
	unmatched []string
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
				c.unmatch(name)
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
			c.unmatch(path)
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

func (c *carrier) unmatch(path string) {
	parts := strings.SplitN(path, ".", 4) // It begins with a dot, and then a module.
	c.unmatched = append(c.unmatched, parts[1]+"."+strings.ToLower(parts[2]))
}
