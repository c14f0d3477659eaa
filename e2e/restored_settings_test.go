package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/trial/local"
)

func TestRestoredManagersBringBackNoSettingsUnasked(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{})
	c.ok("backup", "managers", "managers.zip")
	c.ok(c.deployment(`greeting = "rotated"`)...)
	c.wipe(c.Managers...)
	for name, text := range map[string]string{"present.toml": "[front]\ngreeting = \"present\"", "wrong.toml": "[front]\ngreting = \"present\""} {
		must.Pass(t, os.WriteFile(filepath.Join(c.dir, name), []byte(text), 0o600))
	}
	contains(t, c.fails("restore", "managers", "managers.zip"), "--config FILE", "--keep-config")
	contains(t, c.fails("restore", "managers", "managers.zip", "--config", "wrong.toml"), "wrong.toml", "greting")
	c.ok("restore", "managers", "managers.zip", "--config", "present.toml")
	must.Eventually(t, "the restored build serves", func() bool {
		got := send(fresh, "GET", c.Machines[0].Gateway+"/greet")
		if got.body == "one" {
			t.Fatal("the backup's settings have come back")
		}
		return got.body == "present"
	})
}
