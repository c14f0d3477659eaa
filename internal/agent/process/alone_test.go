package process

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/placewell/placewell/internal/agent/decl"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/cluster/control"
)

func TestAProgramThatRunsAloneTakesNoNameOfASecretForAValue(t *testing.T) {
	path := filepath.Join(t.TempDir(), "settings.toml")
	must.Pass(t, os.WriteFile(path, []byte("api.key = '${secret:key}'"), 0o600))
	t.Setenv(control.ConfigEnv, path)
	if err := serveAlone(t.Context(), new(decl.Program)); err == nil || !strings.Contains(err.Error(), "names a secret") {
		t.Errorf("got %v", err)
	}
}
