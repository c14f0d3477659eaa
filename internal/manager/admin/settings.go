package admin

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"github.com/placewell/placewell/internal/agent/settings"
	"github.com/placewell/placewell/internal/base/textfile"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// OpSettings returns the settings that a deploy which was queued now would keep.
const OpSettings = rpc.Op[struct{}, Settings](30)

// Settings is the settings file of a version. The zero value means that no version
// serves or is on its way.
type Settings struct {
	Version uint64
	// Pending says that the version has not been cut to, so it may yet be dropped.
	Pending bool
	Text    []byte
}

// Settings returns the settings that will serve once every queued rollout is done.
func (c *Client) Settings(ctx context.Context) (Settings, error) {
	return call(ctx, c, OpSettings, struct{}{})
}

// SealedPrefix begins settings that are encrypted. No file of settings can begin with it.
const SealedPrefix = "sealed settings\n"

// IsSealed reports whether settings are still encrypted. The managers give them so only if they lack the key.
func IsSealed(text []byte) bool { return bytes.HasPrefix(text, []byte(SealedPrefix)) }

// ErrSealed is the reason for refusing to run such settings.
var ErrSealed = errors.New("encrypted under another manager.json than these managers have; " +
	"restart them with --former-credential naming that file, or deploy with --config")

// ChangedSettings names the settings that differ between two files. Listed has the names that their programs give.
func ChangedSettings(before, after []byte, listed ...string) string {
	was, is := flatten(before, listed...), flatten(after, listed...)
	names := map[string][]string{}
	for name, value := range is {
		if old, had := was[name]; !had {
			names["adds"] = append(names["adds"], name)
		} else if !reflect.DeepEqual(old, value) {
			names["changes"] = append(names["changes"], name)
		}
		delete(was, name)
	}
	names["removes"] = slices.Collect(maps.Keys(was))
	var parts []string
	for _, verb := range []string{"removes", "changes", "adds"} {
		if slices.Sort(names[verb]); len(names[verb]) > 0 {
			parts = append(parts, verb+" "+strings.Join(names[verb], ", "))
		}
	}
	return strings.Join(parts, "; ")
}

// flatten returns a file's values by MODULE.SETTING. It goes no deeper, since the keys
// of a map may be secrets too. A module that is listed as a map has the one value MODULE.*.
func flatten(text []byte, listed ...string) map[string]any {
	values, inline := map[string]any{}, settings.InlineTables(textfile.Decode(text))
	for module, table := range tables(text) {
		whole := module + ".*"
		if len(table) > 0 && slices.ContainsFunc(listed, func(name string) bool { return strings.HasPrefix(name, whole) }) {
			values[whole] = given{table, bracesBelow(inline, module)}
			continue
		}
		for name, value := range table {
			values[module+"."+strings.ToLower(name)] = given{value, bracesBelow(inline, module, name)}
		}
	}
	return values
}

// given is a setting as a file gives it. Braces are part of its meaning, since they replace a default where a header adds to it.
type given struct {
	value  any
	braces map[string]bool
}

// bracesBelow returns the rest of each key in inline that begins with prefix.
func bracesBelow(inline [][]string, prefix ...string) map[string]bool {
	below := map[string]bool{}
	for _, key := range inline {
		if len(key) >= len(prefix) && slices.Equal(key[:len(prefix)], prefix) {
			below[fmt.Sprintf("%q", key[len(prefix):])] = true
		}
	}
	return below
}

// tables returns a file's values by module and setting.
func tables(text []byte) map[string]map[string]any {
	var file map[string]any
	_ = toml.Unmarshal(textfile.Decode(text), &file) // a program has accepted the file
	modules := map[string]map[string]any{}
	for name, value := range file {
		modules[name], _ = value.(map[string]any) // The line that sets secrets apart is no module's.
	}
	return modules
}
