package manager_test

import "testing"

func TestAChangeOfCallerHeaderNeedsConsent(t *testing.T) {
	c := startCluster(t, 1, 2, shortLease)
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
