package e2e

import (
	"os"
	"strings"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/trial/local"
)

func TestMembersRefuseManagersFromBeforeARecovery(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Managers: 3, Lease: shortLease})
	node, store, survivors := c.Machines[0], c.Shards[0][0], c.Managers[1:]
	for _, m := range c.Managers {
		m.Kill()
	}
	for _, m := range survivors {
		must.Pass(t, os.CopyFS(m.Dir+".old", os.DirFS(m.Dir)))
		must.Pass(t, m.Start())
		must.Pass(t, m.AwaitListening(t.Context()))
	}
	c.ok("recover", c.Managers[0].Address, "--accept-data-loss")
	for _, m := range []*local.Member{node, store} {
		must.Eventually(t, m.Name+" has heard of the recovery", func() bool {
			return strings.Contains(string(must.Have(os.ReadFile(m.Dir+"/cluster"))(t)), "recovery")
		})
	}

	for _, m := range survivors {
		m.Kill()
		must.Pass(t, os.RemoveAll(m.Dir))
		must.Pass(t, os.Rename(m.Dir+".old", m.Dir))
	}
	for _, m := range c.Managers {
		must.Pass(t, m.Start())
	}
	for _, m := range []*local.Member{node, store} {
		must.Eventually(t, m.Name+" has refused their leader", func() bool { return strings.Contains(logOf(m), "from before the last") })
	}

	c.ok("backup", "managers", "managers.zip", "--from", c.Managers[1].Address)
	c.wipe(c.Managers...)
	c.ok("restore", "managers", "managers.zip", "--keep-config")
	awaitGreeting(t, node.Gateway, "one")
}
