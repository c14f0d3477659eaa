package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
)

func TestASpareSyncsTheListThatItHasOutgrown(t *testing.T) {
	const child = "PLACEWELL_TEST_OUTGROWN"
	if dir := os.Getenv(child); dir != "" {
		must.Pass(t, saveOutgrown(filepath.Join(dir, outgrownFile), "a:1,b:1,c:1"))
		return
	}
	if _, err := exec.LookPath("strace"); err != nil && os.Getenv("CI") != "true" {
		t.Skip(err)
	}
	dir := must.Get(filepath.EvalSymlinks(t.TempDir()))
	traced := exec.CommandContext(t.Context(), "strace", "-fy", "-e", "trace=fsync", must.Get(os.Executable()), "-test.run=^"+t.Name()+"$")
	traced.Env = append(os.Environ(), child+"="+dir)
	syncs := must.Have(traced.CombinedOutput())(t)
	if !regexp.MustCompile(`(?s)` + outgrownFile + `.*<` + regexp.QuoteMeta(dir) + `>`).Match(syncs) {
		t.Errorf("it must sync the file and then its directory, and it did this:\n%s", syncs)
	}
}
