package manager_test

import (
	"testing"

	"github.com/placewell/placewell/internal/base/release"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/manager/admin"
)

func TestGatewaysAreToldOfTheOtherBuilds(t *testing.T) {
	c := startUpgraded(t)
	p := c.addPuppet("watcher")
	told := func(version control.Version) (others control.OtherBuilds) {
		c.eventually("the machine admits the version", func() bool { return p.admits() == version })
		p.with(func() { others = p.orders.Find(version).Release.Others })
		return others
	}
	plain, scoped := build(2, ""), build(2, "")
	plain.Release.Program.Release = release.Previous
	scoped.Release.Program.Release = release.Current
	scoped.Release.Program.CallerHeader, scoped.AllowBreaking = "X-Tenant", true
	c.deploy("plain", plain)
	c.deploy("scoped", scoped)
	c.equal(told(2), control.OtherBuilds{CallerHeaders: []string{""}, HasV05: true})
	must(c.Rollback(t.Context(), admin.Deploy{}, nil))(t)
	c.equal(told(3).CallerHeaders, []string{"X-Tenant"})
}
