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

func TestARunningVersionStopsPackingWhenABuildThatCannotUnpackComes(t *testing.T) {
	c := startUpgraded(t)
	p := c.addPuppet("watcher")
	earlier, current := build(2, ""), build(2, "")
	earlier.Release.Program.Release, current.Release.Program.Release = release.Previous, release.Current
	c.deploy("current", current)
	packs := func(want bool) func() bool {
		return func() (is bool) {
			p.with(func() { data := p.orders.Find(1).Data; is = data != nil && data.Pack == want })
			return is
		}
	}
	c.eventually("version 1 packs", packs(true))
	c.begin("earlier", earlier)
	c.eventually("it has stopped, while it still runs", packs(false))
}
