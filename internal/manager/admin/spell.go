package admin

import (
	"bytes"
	"maps"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"github.com/placewell/placewell/internal/agent/settings"
	"github.com/placewell/placewell/internal/base/textfile"
	"github.com/placewell/placewell/internal/cluster/control"
)

// spell writes carried settings. A table stays in braces if the file that it comes from
// has it so, because it then replaces a default map, where a header would add to that.
func spell(carried, now map[string]any, serving, earlier *control.Release) ([]byte, error) {
	w := speller{
		servingInline: settings.InlineTables(textfile.Decode(serving.Config)),
		earlierInline: settings.InlineTables(textfile.Decode(earlier.Config)),
	}
	err := w.table(nil, carried, now)
	return w.text.Bytes(), err
}

type speller struct {
	servingInline, earlierInline [][]string
	text                         bytes.Buffer
}

// table writes the table at path, of which the serving file has now.
func (w *speller) table(path []string, table, now map[string]any) error {
	var headed []string
	for _, key := range slices.Sorted(maps.Keys(table)) {
		inline := w.earlierInline
		if _, serves := now[key]; serves {
			inline = w.servingInline
		}
		isThis := func(other []string) bool {
			return slices.EqualFunc(other, append(slices.Clip(path), key), strings.EqualFold)
		}
		if _, nested := table[key].(map[string]any); nested && !slices.ContainsFunc(inline, isThis) {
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
		served, _ := now[key].(map[string]any)
		if err := w.table(inner, table[key].(map[string]any), served); err != nil {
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
