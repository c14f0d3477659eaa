package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
)

func TestTrafficThatWasSavedOnWindows(t *testing.T) {
	path := filepath.Join(t.TempDir(), "traffic.json")
	must.Pass(t, os.WriteFile(path, []byte("\ufeff{\r\n\"placewell_traffic\": 1\r\n}\r\n"), 0o600))
	if file := must.Have(readTraffic(path))(t); file.Format != 1 {
		t.Errorf("read %+v", file)
	}
}
