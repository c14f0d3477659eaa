package manager_test

import (
	"strings"
	"testing"

	"github.com/placewell/placewell/internal/base/release"
	"github.com/placewell/placewell/internal/manager/admin"
)

func TestAChangeOfCallerHeaderWaitsForTheKeysOfEarlierGateways(t *testing.T) {
	c := startUpgraded(t)
	plain, scoped := build(2, ""), build(2, "")
	scoped.Release.Program.CallerHeader = "X-Tenant"
	c.deploy("plain", plain)
	c.equal(c.deploy("scoped", scoped).Version, 2)

	refused := func(why string) bool {
		plain.DryRun = true
		_, deploy := c.Deploy(t.Context(), c.binary("plain"), plain, nil)
		_, rollback := c.Rollback(t.Context(), admin.Deploy{DryRun: true}, nil)
		return deploy != nil && rollback != nil && strings.Contains(deploy.Error(), why) && strings.Contains(rollback.Error(), why)
	}
	c.release = release.Previous
	old := c.addPuppet("old")
	c.eventually("its keys bar a change", func() bool { return refused("expires in 12h") })
	old.stop()
	c.stops[c.addresses[0]]()
	c.startManager(c.addresses[0])
	c.eventually("the next leader knows of them", func() bool { return refused("expires in 12h") })
}
