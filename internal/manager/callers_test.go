package manager_test

import (
	"testing"

	"github.com/placewell/placewell/internal/base/release"
)

func TestAChangeOfCallerHeaderNeedsConsent(t *testing.T) {
	c := startUpgraded(t)
	c.deploy("plain", build(2, ""))
	scoped := build(2, "")
	scoped.Release.Program.CallerHeader = "X-Tenant"
	_, err := c.Deploy(t.Context(), c.binary("scoped"), scoped, nil)
	c.mentions(err, "--allow-breaking")
	scoped.AllowBreaking = true
	c.equal(c.deploy("scoped", scoped).Version, 2)
	_, err = c.Deploy(t.Context(), c.binary("plain"), build(2, ""), nil)
	c.mentions(err, "--allow-breaking")
}

func TestAChangeOfCallerHeaderWaitsForEveryNodeToBeUpgraded(t *testing.T) {
	c := startUpgraded(t)
	c.deploy("plain", build(2, ""))
	c.release = release.Previous
	c.addPuppet("old")
	c.eventually("the old node joins", func() bool { return len(c.status().Machines) == 3 })
	scoped := build(2, "")
	scoped.Release.Program.CallerHeader, scoped.AllowBreaking = "X-Tenant", true
	_, err := c.Deploy(t.Context(), c.binary("scoped"), scoped, nil)
	c.mentions(err, "upgrade every node first")
}
