package manager_test

import (
	"strings"
	"testing"
)

func TestACallerHeaderChangesAtOnceInAClusterThatNeverRanV05(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startCluster(t, 1, 2, shortLease)
		scoped := build(2, "")
		scoped.Release.Program.CallerHeader = "X-Tenant"
		c.deploy("plain", build(2, ""))
		c.equal(c.deploy("scoped", scoped).Version, 2)
	})
}

// checkUnboundKeysAreAwaited is for managers that have opened the state of v0.5.0 or older.
func checkUnboundKeysAreAwaited(c *cluster) {
	scoped := build(2, "")
	scoped.Release.Program.CallerHeader, scoped.AllowBreaking = "X-Tenant", true
	refused := func(why string) bool {
		_, err := c.Deploy(c.Context(), c.binary("scoped"), scoped, nil)
		return err != nil && strings.Contains(err.Error(), why)
	}
	c.equal(refused("expires in 12h"), true)
	for _, p := range c.puppets {
		p.stop()
	}
	c.stops[c.addresses[0]]()
	c.startManager(c.addresses[0])
	c.eventually("a leader without nodes does not guess how long keys last", func() bool { return refused("--keep-keys") })
}
