package e2e

import (
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/trial/local"
)

func TestAnImportRunsWhereTheTablesModuleIsOpen(t *testing.T) {
	t.Parallel()
	binary, lines := filepath.Join(t.TempDir(), "vault"), filepath.Join(t.TempDir(), "lines")
	must.Pass(t, exec.Command("go", "build", "-o", binary, "./vault").Run())
	must.Pass(t, os.WriteFile(lines, []byte(`{"key":"k","value":"aGVsbG8="}`), 0o600))
	c := startEmpty(t, local.Options{Machines: 1})
	c.ok("deploy", binary, "--judge-for", "0")
	note := func() string {
		response := must.Have(http.Get(c.Gateways()[0] + "/notes/k"))(t) //nolint:bodyclose // The next line does.
		defer response.Body.Close()
		return string(must.Have(io.ReadAll(response.Body))(t))
	}
	note()
	for range 12 { // A choice at random would take the other process half of the time.
		c.ok("import", "notes", lines)
	}
	if got := note(); got != "hello" {
		t.Errorf("the note is %q", got)
	}
}
