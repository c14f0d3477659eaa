package manager_test

import (
	"testing"

	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/manager/admin"
)

func TestRestoredManagersAwaitTheWordOfAMachineThatJoinedAfterTheBackup(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startCluster(t, 1, 2, shortLease)
		c.deploy("b1", build(3, ""))
		restore, witness, late := c.backUp(), c.puppets[0], c.addPuppet("late")
		c.eventually("the late machine has version 1", func() bool { return late.stageOf(1) == control.Alone })
		late.stop() // For all that the managers can tell, it is only cut off.
		restore(false)
		c.blames("")
		c.equal(witness.stageOf(c.status().Serving) == control.Alone, false)

		// Neither a new leader nor a new version ends the wait.
		c.startManager(c.stopLeader())
		next := c.deploy("b2", build(3, ""))
		c.equal(next.State, admin.Done)
		c.blames("")
		c.equal(witness.stageOf(next.Version) == control.Alone, false)

		c.ok(c.RemoveUnlisted(t.Context()))
		c.eventually("the version is alone", func() bool { return witness.stageOf(next.Version) == control.Alone })
	})
}
