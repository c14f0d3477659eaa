package settings

import (
	"bytes"
	"slices"

	"github.com/pelletier/go-toml/v2/unstable"

	"github.com/placewell/placewell/internal/base/textfile"
)

// Without returns a file that lacks the lines of some settings and tables, which are given by their paths. Every other byte stays.
// It does not look inside a value, and keeps the line that sets secrets apart.
func Without(file []byte, unwanted func(path []string) bool) (rest []byte) {
	text := textfile.Decode(file)
	var parser unstable.Parser
	var table []string
	from, keeps := 0, true
	for parser.Reset(text); parser.NextExpression(); {
		line := parser.Expression()
		key := line.Key()
		key.Next()
		start := bytes.LastIndexByte(text[:key.Node().Raw.Offset], '\n') + 1
		if keeps {
			rest = append(rest, text[from:start]...)
		}
		path := keyOf(line)
		if line.Kind == unstable.KeyValue {
			path = slices.Concat(table, path)
		} else {
			table = path
		}
		from, keeps = start, slices.Equal(path, []string{apartKey}) || !unwanted(path)
	}
	if keeps {
		rest = append(rest, text[from:]...)
	}
	return rest
}
