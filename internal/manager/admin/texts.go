package admin

import (
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/pelletier/go-toml/v2"

	"github.com/placewell/placewell/internal/agent/settings"
	"github.com/placewell/placewell/internal/base/textfile"
	"github.com/placewell/placewell/internal/cluster/control"
)

// This file is for settings whose secrets are not set apart. Any text in those may be a key that has since been revoked.

// NotRestored begins the Settings of a rollback that keeps some texts in place of its target's.
const NotRestored = "does not restore "

// Withdrawn names the settings in which an earlier release has a text that a later one has replaced or removed, as it would a leaked key.
func Withdrawn(later, earlier *control.Release) (names []string) {
	now, k := flatten(later.Config, listedBy(later, earlier)...), knownTo(earlier)
	for name, then := range flatten(earlier.Config, listedBy(later, earlier)...) {
		if setting, has := now[name].(given); has {
			k.setting(name).trim(setting.value)
		}
		if !k.setting(name).keepsTexts(then, now[name]) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

// OnlyReplacesTexts reports whether the later settings are the earlier ones with other texts in the same places, and not in a list.
func OnlyReplacesTexts(later, earlier *control.Release) bool {
	return len(differing(withTextsOf(later, earlier).Config, later.Config, listedBy(later, earlier))) == 0
}

// OnlyWithdrawsTexts is OnlyReplacesTexts, but also allows a setting that loses a text, such as a list of keys, to lose and gain whole entries.
func OnlyWithdrawsTexts(later, earlier *control.Release) bool {
	replaced, listed := withTextsOf(later, earlier), listedBy(later, earlier)
	lost, root := Withdrawn(later, replaced), knownTo(earlier)
	then, now := flatten(replaced.Config, listed...), flatten(later.Config, listed...)
	return !slices.ContainsFunc(differing(replaced.Config, later.Config, listed), func(name string) bool {
		a, _ := then[name].(given)
		b, _ := now[name].(given)
		k := root.setting(name)
		return !slices.Contains(lost, name) || k.changesValue(a.value, b.value) || k.changesValue(b.value, a.value)
	})
}

// changesValue reports whether b has changed or removed something in a that is no text, other than with the whole entry of a text.
func (k known) changesValue(a, b any) bool {
	switch a := a.(type) {
	case []any:
		items, _ := b.([]any)
		return slices.ContainsFunc(a, func(item any) bool {
			alike := slices.DeleteFunc(slices.Clone(items), func(other any) bool { return !k.keepsTexts(item, other) || !k.keepsTexts(other, item) })
			remains := len(alike) > 0 || k.keepsTexts(item, nil)
			return remains && !slices.ContainsFunc(alike, func(other any) bool { return !k.changesValue(item, other) })
		})
	case map[string]any:
		table, _ := b.(map[string]any)
		for key, inner := range a {
			if other, has := table[spelling(table, key, k)]; (has || !k.isMap()) && k.child(key).changesValue(inner, other) {
				return true
			}
		}
		return false
	case string:
		return a != "" && !mayBeSecret(a) && a != b
	}
	return a != nil && !reflect.DeepEqual(a, b)
}

// withTextsOf returns the earlier release, with the later one's text in place of each that has been replaced. Nobody has deployed that.
func withTextsOf(later, earlier *control.Release) *control.Release {
	var now map[string]any
	_ = toml.Unmarshal(textfile.Decode(later.Config), &now) // A program has accepted it.
	replaced, root := *earlier, knownTo(earlier)
	replaced.Config = settings.ReplaceTexts(earlier.Config, func(path []string, then string) string {
		value, k := any(now), root
		for _, key := range path {
			table, _ := value.(map[string]any)
			value, k = table[spelling(table, key, k)], k.child(key)
		}
		if text, is := value.(string); is && mayBeSecret(then) {
			return text
		}
		return then
	})
	return &replaced
}

// MayRevive is the refusal of a rollback to a version, which would bring back the texts of some settings.
func MayRevive(names []string, target control.Version) error {
	return fmt.Errorf("the earlier value of %.500s may be a key that you have revoked; if it is not, run `placewell rollback %d --with-settings`",
		strings.Join(names, ", "), target)
}

func listedBy(a, b *control.Release) []string {
	return slices.Concat(a.Program.Settings, b.Program.Settings)
}

// differing names the settings in which two files differ.
func differing(a, b []byte, listed []string) []string {
	inA, inB := flatten(a, listed...), flatten(b, listed...)
	either := maps.Clone(inA)
	maps.Copy(either, inB)
	maps.DeleteFunc(either, func(name string, _ any) bool { return reflect.DeepEqual(inA[name], inB[name]) })
	return slices.Collect(maps.Keys(either))
}

// mayBeSecret is false for a duration.
func mayBeSecret(text string) bool {
	_, err := time.ParseDuration(text)
	return text != "" && err != nil
}

// known is the tree of the settings that a binary takes, by their names in lower case. The
// name "*" stands for every key of a map. A setting with no children is taken whole.
type known map[string]known

func knownTo(release *control.Release) known {
	root := known{"": nil} // It has a child even if nothing is known, so that it is never taken whole.
	for _, path := range release.Program.Settings {
		k := root
		for name := range strings.SplitSeq(strings.ToLower(path), ".") {
			if k[name] == nil {
				k[name] = known{}
			}
			k = k[name]
		}
	}
	return root
}

// setting is child for a name that flatten gives.
func (k known) setting(name string) known {
	module, setting, _ := strings.Cut(name, ".")
	if setting == "*" {
		return k.child(module)
	}
	return k.child(module).child(setting)
}

// child returns what is known below a key, or nil if the key is not taken.
func (k known) child(key string) known {
	switch {
	case k != nil && len(k) == 0:
		return k
	case k["*"] != nil:
		return k["*"]
	}
	for part := range strings.SplitSeq(strings.ToLower(key), ".") { // A name with a dot is listed like a path.
		k = k[part]
	}
	return k
}

// trim deletes the unknown settings within a value.
func (k known) trim(value any) {
	if len(k) == 0 {
		return
	}
	switch value := value.(type) {
	case map[string]any:
		for key, inner := range value {
			if below := k.child(key); below == nil {
				delete(value, key)
			} else {
				below.trim(inner)
			}
		}
	case []any:
		for _, item := range value {
			k.trim(item)
		}
	}
}

// keepsTexts reports whether each text and each key of a map within then has the same place in now. Items may have moved.
func (k known) keepsTexts(then, now any) bool {
	switch then := then.(type) {
	case given:
		setting, _ := now.(given)
		return k.keepsTexts(then.value, setting.value)
	case []any:
		items, _ := now.([]any)
		items = slices.Clone(items)
		for _, item := range then {
			// Each needs a match of its own. One with a further text is another item, such as a narrower grant.
			if i := slices.IndexFunc(items, func(other any) bool { return k.keepsTexts(item, other) && k.keepsTexts(other, item) }); i >= 0 {
				items = slices.Delete(items, i, i+1)
			} else if !k.keepsTexts(item, nil) {
				return false
			}
		}
	case map[string]any:
		table, _ := now.(map[string]any)
		for key, inner := range then {
			other, has := table[spelling(table, key, k)]
			if k.isMap() && !has || !k.child(key).keepsTexts(inner, other) {
				return false
			}
		}
	case string:
		return !mayBeSecret(then) || then == now
	}
	return true
}

// isMap reports whether a table here has the program's own data for its keys.
func (k known) isMap() bool { return len(k) == 0 || k["*"] != nil }

// spelling returns key as table spells it. The names of fields ignore case, and the keys of a map do not.
func spelling(table map[string]any, key string, k known) string {
	for other := range table {
		if _, exact := table[key]; !exact && !k.isMap() && strings.EqualFold(other, key) {
			return other
		}
	}
	return key
}
