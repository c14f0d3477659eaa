package manager_test

import (
	"testing"

	"github.com/placewell/placewell/internal/base/release"
	"github.com/placewell/placewell/internal/cluster/control"
)

func TestGatewaysAreToldOfTheOtherBuilds(t *testing.T) {
	c := startUpgraded(t)
	p := c.addPuppet("watcher")
	told := func(version control.Version) (others control.OtherBuilds) {
		c.eventually("the machine admits the version", func() bool { return p.admits() == version })
		p.with(func() { others = p.orders.Find(version).Release.Others })
		return others
	}
	earlier, current := build(2, ""), build(2, "")
	earlier.Release.Program.Release = release.Previous
	current.Release.Program.Release = release.Current
	c.deploy("earlier", earlier)
	c.deploy("current", current)
	c.equal(told(2), control.OtherBuilds{HasV05: true})
}
