package manager_test

import (
	"os"
	"slices"
	"testing"

	"github.com/placewell/placewell/internal/manager/admin"
)

func (c *cluster) startManagers(addresses ...string) {
	for _, address := range addresses {
		c.startManager(address)
	}
}

func (c *cluster) awaitTrust() {
	c.eventually("every manager is trusted", func() bool {
		return !slices.ContainsFunc(c.Replicas(c.Context()), func(r admin.Replica) bool {
			return r.State != "leader" && r.State != "follower"
		})
	})
}

func TestRecoveryThatForgetsACutDoesNotGoBack(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startCluster(t, 3, 2, shortLease)
		known := c.deploy("b1", build(3, ""))
		survivor, emptied, dead := c.addresses[0], c.addresses[1], c.addresses[2]
		c.eventually("the survivor has the binary", func() bool {
			binaries, _ := os.ReadDir(c.dirs[survivor] + "/binaries/sha256")
			return len(binaries) > 0
		})
		c.stops[survivor]()
		forgotten := c.deploy("b2", build(3, ""))

		c.stops[emptied]()
		c.stops[dead]()
		delete(c.dirs, emptied)
		delete(c.dirs, dead)
		c.startManagers(survivor, emptied)
		c.ok(c.Recover(t.Context(), []string{emptied, dead}))
		c.eventually("a build is deployed again", func() bool {
			serving := c.status().Serving
			if serving != 0 && serving <= forgotten.Version {
				t.Fatalf("version %d serves after version %d did", serving, forgotten.Version)
			}
			return serving != 0
		})
		again := c.reaches(admin.Done)
		c.equal(again.Binary, known.Binary)
		c.addPuppet("one that never heard of the cut")
		c.allAdmit(again.Version)

		// Neither an election nor a restart of all is taken for another recovery.
		c.startManager(dead)
		c.awaitTrust()
		c.stopAllBut("")
		c.startManagers(c.addresses...)
		c.equal(c.deploy("b3", build(3, "")).Version, again.Version+1)
	})
}
