package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
)

func TestABrokenTrafficFileNamesItsLine(t *testing.T) {
	for text, want := range map[string]string{
		"":                          "line 1:",
		"{\r\n\"a\": 1,\r\n}":       "line 3:",
		"\ufeff{\n\"a\": \"open\n}": "line 2:",
		"\n\n\n[]":                  "line 4:",
	} {
		path := filepath.Join(t.TempDir(), "traffic.json")
		must.Pass(t, os.WriteFile(path, []byte(text), 0o600))
		if _, err := readTraffic(path); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gave %v, want %s", text, err, want)
		}
	}
}
