package e2e

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/trial/local"
)

// startBerth returns the command that deploys the program again, and the file that keeps its module from opening.
func startBerth(t *testing.T, options local.Options) (c cluster, deploy []string, gate string) {
	c, gate = startEmpty(t, options), filepath.Join(t.TempDir(), "gate")
	must.Eventually(t, "every machine is up", func() bool { return len(c.status().Machines) == len(c.Machines) })
	settings := filepath.Join(t.TempDir(), "settings.toml")
	must.Pass(t, os.WriteFile(settings, fmt.Appendf(nil, "[stock]\nGate = %q\n", gate), 0o600))
	deploy = []string{"deploy", filepath.Join(must.Get(os.Getwd()), "berth"), "--config", settings}
	c.ok(deploy...)
	return c, append(deploy, "--again"), gate
}

// The clients never retry.
func TestARequestArrivesAtItsKeysOwnerThroughHAProxy(t *testing.T) {
	t.Parallel()
	c, deploy, _ := startBerth(t, local.Options{Machines: 3})
	url, keys := followedHAProxy(t, c), 0
	await := func(when string, machines ...*local.Member) {
		t.Helper()
		must.Eventually(t, "each request runs where it arrives "+when, func() bool {
			used := map[int]bool{}
			for range 40 {
				keys++
				a := send(fresh, http.MethodPost, fmt.Sprint(url, "/book/sailing%20", keys))
				if a.status != http.StatusOK {
					t.Fatalf("%s, a request gave %v", when, a)
				}
				at := slices.IndexFunc(machines, func(m *local.Member) bool { return a.body == fmt.Sprint(hostOf(m.Gateway), " ", m.PID(), " ", m.PID()) })
				if used[at] = true; at < 0 {
					return false
				}
			}
			return len(used) == len(machines)
		})
	}
	await("at first", c.Machines...)
	c.ok(deploy...)
	await("after a rollout", c.Machines...)
	c.ok("drain", c.Machines[2].Name)
	await("after a move", c.Machines[:2]...)
}

func TestANewNodeIsReadyOnlyOnceItsModulesAreOpen(t *testing.T) {
	t.Parallel()
	c, _, gate := startBerth(t, local.Options{NodeFlags: []string{"--stop-notice", "0"}})
	health := func(m *local.Member) answer { return send(fresh, http.MethodGet, m.Gateway+"/.placewell/health") }
	serves := func(m *local.Member) bool {
		return send(fresh, http.MethodPost, m.Gateway+"/book/1").status == http.StatusOK
	}
	must.Pass(t, os.WriteFile(gate, nil, 0o600))
	second := c.addNode("second", "second", "--stop-notice", "0")
	must.Eventually(t, "the new gateway serves", func() bool { return serves(second) })
	contains(t, health(second).body, "still opening its modules")
	must.Pass(t, os.Remove(gate))
	must.Eventually(t, "the new node is ready", func() bool { return health(second).status == http.StatusOK })

	// Once the nodes that it takes over from are leaving, the proxies have no other to use.
	must.Pass(t, c.Machines[0].Stop())
	must.Pass(t, os.WriteFile(gate, nil, 0o600))
	third, stopped := c.addNode("third", "third"), make(chan error, 1)
	must.Eventually(t, "the third gateway serves", func() bool { return serves(third) })
	go func() { stopped <- second.Stop() }()
	must.Eventually(t, "the old node waits", func() bool { return strings.Contains(logOf(second), "waiting for modules to open") })
	must.Eventually(t, "the third node is ready", func() bool { return health(third).status == http.StatusOK })
	must.Pass(t, os.Remove(gate))
	must.Pass(t, <-stopped)
	if !serves(third) || strings.Contains(logOf(second), "modules still run here") {
		t.Error("the old node did not wait for its successor")
	}
}
