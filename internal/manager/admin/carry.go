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

// CarrySettings returns the settings with which a rollback runs an earlier release's binary. Their values come from one file.
// That is the earlier one if the two agree in all that both binaries know. Otherwise it is the serving one, without
// the settings that the earlier binary would reject, and kept names those in which they disagree.
func CarrySettings(serving, earlier *control.Release) (text []byte, kept []string, _ error) {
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
	kept = differing(then, now, listed)
	switch lacking := differing(then, earlier.Config, listed); {
	case kept == nil, differing(bare, now, listed) == nil:
		return earlier.Config, nil, nil
	case lacking != nil:
		return nil, nil, fmt.Errorf("the serving settings have changed %s, and lack all or part of %s, which only the earlier binary takes; "+
			"pass --with-settings, or deploy that binary with --config", strings.Join(kept, ", "), strings.Join(lacking, ", "))
	}
	return now, kept, nil
}

// differing names the settings in which two files differ.
func differing(a, b []byte, listed []string) []string {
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
	text := textfile.Decode(original)
	var file map[string]any
	_ = toml.Unmarshal(text, &file) // A program has accepted it.
	if !k.trim(file, rule) {
		return original, nil
	}
	w := speller{inline: settings.InlineTables(text)}
	err := w.table(nil, file)
	return w.text.Bytes(), err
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
