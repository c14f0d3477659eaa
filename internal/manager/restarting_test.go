package manager_test

import (
	"context"
	"slices"
	"testing"
)

// stopOnlyReplica stops the only node that can run a module. The result says whether a node is told to await that module.
func (c *cluster) stopOnlyReplica() (awaits func(*puppet) bool) {
	witness, only := c.puppets[0], newPuppet("only", c.memory)
	only.machine.Labels = []string{"gpu"}
	only.stop = c.start(func(ctx context.Context) { only.run(ctx, c.nodeDialer, c.addresses) })
	c.eventually("it joins", func() bool { return len(c.status().Machines) == 2 })
	d := build(2, "")
	d.Release.Program.Modules[1].Label = "gpu"
	c.deploy("b1", d)

	// A machine that joins shows the orders of whichever manager leads.
	awaits = func(p *puppet) (awaited bool) {
		c.eventually("it has peers", func() (has bool) {
			p.with(func() {
				peers := p.orders.Find(1).Peers
				has, awaited = peers != nil, peers != nil && slices.Contains(peers.Awaited, 1)
			})
			return has
		})
		return awaited
	}
	only.with(func() { only.leaving = true })
	c.eventually("its module is awaited", func() bool { return awaits(witness) })
	only.stop()
	return awaits
}

// It has one manager, so that no stall can bring another leader.
func TestAMachineThatJoinsAwaitsTheModuleOfARestartingNode(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startCluster(t, 1, 1, 10*shortLease)
		awaits := c.stopOnlyReplica()
		c.equal(awaits(c.addPuppet("early")), true)
	})
}

func TestANewLeaderAwaitsTheModuleOfARestartingNode(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startCluster(t, 3, 1, 10*shortLease)
		awaits := c.stopOnlyReplica()
		c.stopLeader()
		c.equal(awaits(c.addPuppet("late")), true)
	})
}
