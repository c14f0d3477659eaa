// Package mutant runs a package's tests over source code with one rule broken,
// to show that they would notice. It never changes the files on disk.
package mutant

import (
	"bytes"
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
)

// limit bounds the tests of one mutant, so that one which loops is named before the whole run is out of time.
const limit = "15m"

var enabled = flag.Bool("mutants", false, "rebuild the tests over broken code, and require them to fail")

// Test replaces right with wrong in file, runs go test with args on the current
// package, and returns the output. Without -mutants it only checks that file has
// right exactly once, so that no mutant goes stale, and then skips the test.
func Test(t *testing.T, file, right, wrong string, args ...string) []byte {
	t.Helper()
	path, err := filepath.Abs(file)
	must.Pass(t, err)
	source, err := os.ReadFile(path)
	must.Pass(t, err)
	if n := strings.Count(string(source), right); n != 1 {
		t.Fatalf("%s has %q %d times", file, right, n)
	}
	if !*enabled {
		t.Skip("it rebuilds the tests; pass -mutants")
	}
	broken, overlay := filepath.Join(t.TempDir(), "broken.go"), filepath.Join(t.TempDir(), "overlay.json")
	must.Pass(t, os.WriteFile(broken, []byte(strings.Replace(string(source), right, wrong, 1)), 0o600))
	replace, err := json.Marshal(map[string]any{"Replace": map[string]string{path: broken}})
	must.Pass(t, err)
	must.Pass(t, os.WriteFile(overlay, replace, 0o600))

	// The tests are meant to fail, so the output matters and the exit status does not.
	args = append([]string{"test", "-vet=off", "-timeout", limit, "-overlay", overlay, "."}, args...)
	output, _ := exec.CommandContext(t.Context(), "go", args...).CombinedOutput()
	if bytes.Contains(output, []byte("panic: test timed out")) {
		t.Fatalf("the tests of this mutant ran for %s, which shows nothing", limit)
	}
	return output
}
