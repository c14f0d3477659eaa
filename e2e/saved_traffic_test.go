package e2e

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/trial/local"
)

func TestAFirstDeployStartsFromSavedTraffic(t *testing.T) {
	t.Parallel()
	file, frail := filepath.Join(t.TempDir(), "traffic.json"), must.Have(buildFrail())(t)
	old := startFrail(t, local.Options{})
	contains(t, old.fails("traffic", file), "too little traffic")
	stop := old.inTurn("/hello", time.Millisecond, func(answer) {})
	must.Eventually(t, "the traffic can be saved", func() bool {
		_, _, err := old.try("traffic", file)
		return err == nil
	})
	stop()
	contains(t, old.fails("deploy", probe, "--traffic", file), "of another program", "/hello")
	must.Pass(t, os.WriteFile(file+".cut", must.Get(os.ReadFile(file))[:100], 0o600))
	contains(t, old.fails("deploy", frail, "--again", "--traffic", file+".cut"), "cannot use the traffic", "not JSON")

	c := startEmpty(t, local.Options{Machines: 2})
	must.Eventually(t, "every machine is up", func() bool { return len(c.status().Machines) == 2 })
	contains(t, c.ok("deploy", frail, "--traffic", file), "100% of the requests", "1 of the 4 routes")
	contains(t, logOf(c.Managers[0]), "the first layout is made for saved traffic")
	// It has had no request, and yet it knows enough to save.
	c.ok("traffic", file)
	expect(t, c.Machines[0].Gateway+"/hello", "hello world")
}
