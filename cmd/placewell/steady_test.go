package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
)

func TestADeploySendsTheBinaryThatItInspected(t *testing.T) {
	binary := filepath.Join(t.TempDir(), "app")
	rebuild := func(content string) error { return os.WriteFile(binary, []byte(content), 0o600) }
	must.Pass(t, rebuild("first"))
	sent := must.Have(steadyCopy(binary, t.TempDir(), func() error { return nil }))(t)
	if _, err := steadyCopy(binary, t.TempDir(), func() error { return rebuild("second") }); err == nil {
		t.Error("a binary that changed as it was inspected is deployed")
	}
	if content := must.Have(os.ReadFile(sent))(t); string(content) != "first" {
		t.Errorf("a later build has made the deploy send %q", content)
	}
}
