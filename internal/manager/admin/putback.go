package admin

import (
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/placewell/placewell/internal/cluster/control"
)

// PutBack returns the later file with the named settings as the earlier one has them. The names are those of Differing.
func PutBack(later, earlier []byte, names []string) ([]byte, error) {
	file, given, then := parse(later), parse(later), tables(earlier)
	for _, name := range names {
		module, setting, _ := strings.Cut(name, ".")
		named := func(key string, _ any) bool { return setting == "*" || strings.EqualFold(key, setting) }
		table, has := file[module].(map[string]any)
		if !has {
			table = map[string]any{}
		}
		maps.DeleteFunc(table, named)
		if setting == "*" {
			delete(given, module)
		} else if left, ok := given[module].(map[string]any); ok {
			maps.DeleteFunc(left, named)
		}
		for key, value := range then[module] {
			if named(key, value) {
				table[key] = value
			}
		}
		file[module] = table
	}
	return spell(file, given, later, earlier)
}

// DifferingByText divides Differing by whether either value holds text, and so may be a key or a password. A duration is not text.
func DifferingByText(a, b []byte, listed []string) (texts, others []string) {
	inA, inB := flatten(a, listed...), flatten(b, listed...)
	for _, name := range Differing(a, b, listed) {
		if holdsText(inA[name]) || holdsText(inB[name]) {
			texts = append(texts, name)
		} else {
			others = append(others, name)
		}
	}
	return texts, others
}

func holdsText(value any) bool {
	switch value := value.(type) {
	case given:
		return holdsText(value.value)
	case []any:
		return slices.ContainsFunc(value, holdsText)
	case map[string]any:
		return true // The keys of a map may be secrets too.
	case string:
		_, err := time.ParseDuration(value)
		return err != nil
	}
	return false
}

// Revived names the settings with text that both binaries know, and that a rollback changes.
func Revived(serving, rollback *control.Release) []string {
	texts, _ := DifferingByText(serving.Config, rollback.Config, slices.Concat(serving.Program.Settings, rollback.Program.Settings))
	return slices.DeleteFunc(texts, func(name string) bool {
		module, setting, _ := strings.Cut(name, ".")
		return knownTo(serving).child(module).child(setting) == nil || knownTo(rollback).child(module).child(setting) == nil
	})
}

// Withdrawn names the settings in which a rollback has a text that the serving release has since replaced or removed, as it would a leaked key.
// What the serving binary does not know does not count, since it had to be removed.
func Withdrawn(serving, rollback *control.Release) (names []string) {
	listed := slices.Concat(serving.Program.Settings, rollback.Program.Settings)
	shared, _ := knownTo(rollback).trimFile(serving.Config, keepEmptied) // What cannot be written counts as removed.
	now := flatten(shared, listed...)
	for name, then := range flatten(rollback.Config, listed...) {
		module, setting, _ := strings.Cut(name, ".")
		k := knownTo(serving).child(module)
		if setting != "*" {
			k = k.child(setting)
		}
		if !k.keepsTexts(then, now[name]) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

// keepsTexts reports whether each text and each key of a map that is known within then has the same place in now. Items may have moved.
func (k known) keepsTexts(then, now any) bool {
	if k == nil {
		return true
	}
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
		return then == "" || !holdsText(then) || then == now
	}
	return true
}

// WithoutWithdrawn returns the earlier file, but with the later one's values wherever a text would return. A list is taken whole from one of them.
func WithoutWithdrawn(serving *control.Release, later, earlier []byte) ([]byte, error) {
	k, then, now := knownTo(serving), parse(earlier), parse(later)
	if k.keepsTexts(then, now) {
		return earlier, nil
	}
	return spell(k.withoutWithdrawn(then, now), now, later, earlier)
}

func (k known) withoutWithdrawn(then, now map[string]any) map[string]any {
	merged := map[string]any{}
	if k.isMap() {
		maps.Copy(merged, now) // A new entry may be what has replaced an old one.
	}
	for key, old := range then {
		value, has := now[spelling(now, key, k)]
		oldTable, nested := old.(map[string]any)
		switch table, _ := value.(map[string]any); {
		case k.isMap() && !has:
		case k.child(key).keepsTexts(old, value):
			merged[key] = old
		case nested && table != nil:
			merged[key] = k.child(key).withoutWithdrawn(oldTable, table)
		case has:
			merged[key] = value
		}
	}
	return merged
}

// isMap reports whether a table here has the program's own data for its keys.
func (k known) isMap() bool { return len(k) == 0 || k["*"] != nil }
