package manager_test

import (
	"slices"
	"testing"

	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/cluster/notice"
	"github.com/placewell/placewell/internal/manager/admin"
)

func (p *puppet) stageOf(version control.Version) (stage control.Stage) {
	p.with(func() { stage = p.orders.Find(version).Stage })
	return stage
}

// blames waits until the status says that a machine may still run an old version.
func (c *cluster) blames(machine string) {
	c.Helper()
	c.eventually(machine+" is said to hold the new version back", func() bool {
		return slices.ContainsFunc(c.status().Notices, func(n notice.Notice) bool {
			return n.Kind == "old_version_may_run" && n.Machine == machine
		})
	})
}

func TestAVersionIsAloneOnlyOnEveryMachinesWord(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startCluster(t, 1, 3, shortLease)
		c.deploy("b1", build(3, ""))
		witness, away, dead := c.puppets[0], c.puppets[1], c.puppets[2]
		away.with(func() { away.deaf = true })
		dead.stop()
		c.equal(c.deploy("b2", build(3, "")).State, admin.Done)
		c.blames("n1")
		c.blames("n2")
		c.startManager(c.stopLeader())
		c.blames("n2")
		c.ok(c.Remove(t.Context(), "n2"))
		c.blames("n1")
		c.equal(witness.stageOf(2), control.Serving)

		away.with(func() { away.deaf = false })
		c.eventually("version 2 is alone", func() bool { return witness.stageOf(2) == control.Alone })

		// A machine that dies after giving its word holds nothing back under the next leader.
		away.stop()
		c.startManager(c.stopLeader())
		late := c.addPuppet("n3")
		c.eventually("a new machine hears that version 2 is alone", func() bool { return late.stageOf(2) == control.Alone })
	})
}

func TestAMachineWithAClosingProcessIsNeitherDrainedNorGone(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startCluster(t, 1, 3, shortLease)
		c.deploy("b1", build(3, ""))
		drained, stopping := c.puppets[1], c.puppets[2]
		drained.with(func() { drained.closing = []control.Version{1} })
		stopping.with(func() { stopping.closing, stopping.leaving = []control.Version{1}, true })
		must(c.Drain(t.Context(), "n1", true))(t)
		for _, name := range []string{"n1", "n2"} {
			var m admin.Machine
			c.eventually(name+" is heard, and has only a process that is closing", func() bool {
				m = c.machine(name)
				return m.State != admin.MachineSilent && len(m.Processes) == 1 && len(m.Processes[0].Modules) == 0
			})
			c.equal(m.State, admin.MachineDraining)
		}
		drained.stop()
		stopping.stop()
		c.lists("n0 up, n1 expired, n2 expired")
	})
}

func TestAnOrphanedProcessHoldsBackAloneAndADrain(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startCluster(t, 1, 2, shortLease)
		c.deploy("b1", build(3, ""))
		witness, restarted := c.puppets[0], c.puppets[1]
		restarted.with(func() { restarted.orphans = true })
		c.equal(c.deploy("b2", build(3, "")).State, admin.Done)
		c.blames("n1")
		c.equal(witness.stageOf(2), control.Serving)
		must(c.Drain(t.Context(), "n1", true))(t)
		var m admin.Machine
		c.eventually("the node has no process of its own", func() bool {
			m = c.machine("n1")
			return m.State != admin.MachineSilent && len(m.Processes) == 0
		})
		c.equal(m.State, admin.MachineDraining)

		restarted.with(func() { restarted.orphans = false })
		c.eventually("version 2 is alone", func() bool { return witness.stageOf(2) == control.Alone })
		c.lists("n0 up, n1 drained")
	})
}
