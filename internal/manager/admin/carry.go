package admin

import (
	"bytes"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"github.com/placewell/placewell/internal/agent/settings"
	"github.com/placewell/placewell/internal/base/textfile"
	"github.com/placewell/placewell/internal/cluster/control"
)

// NotRestored begins the Settings of a rollback that keeps some in place of its target's.
const NotRestored = "does not restore "

// CarrySettings is Carry for an operator, who is refused what cannot be carried. Kept names the settings that differ from the earlier ones.
func CarrySettings(serving, earlier *control.Release) (text []byte, kept []string, _ error) {
	text, unmatched, err := Carry(serving, earlier)
	if unmatched != nil {
		return nil, nil, fmt.Errorf("the earlier binary takes more of each item in %s than the serving one, and the items have changed; "+
			"pass --with-settings, or deploy that binary with --config", strings.Join(unmatched, ", "))
	}
	return text, Differing(earlier.Config, text, slices.Concat(serving.Program.Settings, earlier.Program.Settings)), err
}

// Carry returns the settings with which a rollback runs an earlier release's binary. They are the serving ones,
// without those that the binary would reject. What only the earlier binary knows has its earlier value.
//
// Unmatched names the lists and maps for which that cannot be done, since their items have changed. They are as they were earlier.
func Carry(serving, earlier *control.Release) (text []byte, unmatched []string, _ error) {
	now, err := knownTo(earlier).trimFile(serving.Config, keepEmptied)
	if err != nil {
		return nil, nil, err
	}
	then, err := knownTo(serving).trimFile(earlier.Config, keepEmptied)
	if err != nil {
		return nil, nil, err
	}
	// A table that had only settings which the serving binary does not know may have been removed along with them.
	bare, err := knownTo(serving).trimFile(earlier.Config, dropEmptied)
	if err != nil {
		return nil, nil, err
	}
	listed := slices.Concat(serving.Program.Settings, earlier.Program.Settings)
	switch {
	case Differing(then, now, listed) == nil, Differing(bare, now, listed) == nil:
		return earlier.Config, nil, nil
	case Differing(then, earlier.Config, listed) == nil:
		return now, nil, nil
	}
	var c carrier
	given := parse(serving.Config)
	merged := c.table("", given, parse(earlier.Config), knownTo(serving), knownTo(earlier))
	if text, err = spell(merged, given, serving.Config, earlier.Config); err != nil || c.unmatched == nil {
		return text, nil, err
	}
	text, err = PutBack(text, earlier.Config, c.unmatched)
	return text, slices.Compact(slices.Sorted(slices.Values(c.unmatched))), err
}

func parse(text []byte) map[string]any {
	file := map[string]any{}
	_ = toml.Unmarshal(textfile.Decode(text), &file) // A program has accepted it.
	return file
}

// spell writes a file that was made of two. Its tables are spelt as in later if they are among those given, and otherwise as in earlier.
func spell(file, given map[string]any, later, earlier []byte) ([]byte, error) {
	isGiven := func(path []string) bool {
		table := given
		for _, key := range path {
			table, _ = table[spelling(table, key, known{"": nil})].(map[string]any)
		}
		return table != nil
	}
	w := speller{inline: slices.Concat(
		slices.DeleteFunc(settings.InlineTables(textfile.Decode(later)), func(path []string) bool { return !isGiven(path) }),
		slices.DeleteFunc(settings.InlineTables(textfile.Decode(earlier)), isGiven),
	)}
	err := w.table(nil, file)
	return w.text.Bytes(), err
}

// Differing names the settings in which two files differ.
func Differing(a, b []byte, listed []string) []string {
	inA, inB := flatten(a, listed...), flatten(b, listed...)
	either := maps.Clone(inA)
	maps.Copy(either, inB)
	maps.DeleteFunc(either, func(name string, _ any) bool { return reflect.DeepEqual(inA[name], inB[name]) })
	return slices.Sorted(maps.Keys(either))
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

// An emptied says what becomes of a struct's table when all its settings are trimmed. An entry of a map always stays.
type emptied int

const (
	keepEmptied emptied = iota
	dropEmptied
)

// trimFile returns a file with only the settings that are known.
func (k known) trimFile(original []byte, rule emptied) ([]byte, error) {
	file := parse(original)
	if !k.trim(file, rule) {
		return original, nil
	}
	return spell(file, file, original, nil)
}

// trim deletes the unknown settings within a value, and reports whether there were any.
func (k known) trim(value any, rule emptied) (trimmed bool) {
	switch value := value.(type) {
	case map[string]any:
		for key, inner := range value {
			if below := k.child(key); below == nil {
				delete(value, key)
				trimmed = true
			} else if below.trim(inner, rule) {
				trimmed = true
				if table, ok := inner.(map[string]any); ok && len(table) == 0 && rule == dropEmptied && k["*"] == nil {
					delete(value, key)
				}
			}
		}
	case []any:
		for _, item := range value {
			trimmed = k.trim(item, rule) || trimmed
		}
	}
	return trimmed
}

// A speller writes a file of settings. A table stays in braces if the file that it comes from
// has it so, because it then replaces a default map, where a header would add to that.
type speller struct {
	inline [][]string
	text   bytes.Buffer
}

func (w *speller) table(path []string, table map[string]any) error {
	var headed []string
	for _, key := range slices.Sorted(maps.Keys(table)) {
		isThis := func(other []string) bool {
			return slices.EqualFunc(other, append(slices.Clip(path), key), strings.EqualFold)
		}
		if _, nested := table[key].(map[string]any); nested && !slices.ContainsFunc(w.inline, isThis) {
			headed = append(headed, key)
		} else if err := toml.NewEncoder(&w.text).SetTablesInline(true).Encode(map[string]any{key: table[key]}); err != nil {
			return err
		}
	}
	for _, key := range headed {
		inner := append(slices.Clip(path), key)
		if err := w.header(inner); err != nil {
			return err
		}
		if err := w.table(inner, table[key].(map[string]any)); err != nil {
			return err
		}
	}
	return nil
}

// header lets the library quote each part of a path.
func (w *speller) header(path []string) error {
	var parts []string
	for _, key := range path {
		line, err := toml.Marshal(map[string]int{key: 0})
		if err != nil {
			return err
		}
		parts = append(parts, strings.TrimSuffix(string(line), " = 0\n"))
	}
	w.text.WriteString("[" + strings.Join(parts, ".") + "]\n")
	return nil
}
