package manager_test

import (
	"context"
	"testing"

	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/manager/admin"
)

// addMachine adds a puppet named n9, and returns once that has orders.
func (c *cluster) addMachine(address, boot, home, zone string) *puppet {
	p, managers := newPuppet("n9", c.memory), c.addresses
	p.machine.Address, p.machine.Boot, p.machine.Home, p.machine.Zone = address, boot, home, zone
	p.stop = c.start(func(ctx context.Context) { p.run(ctx, c.nodeDialer, managers) })
	c.eventually("it serves", func() bool { return p.admits() != 0 })
	c.ok(c.RemoveUnlisted(c.Context())) // This has the machine logged.
	return p
}

func TestANamesakeIsNoProofThatAnOlderVersionIsGone(t *testing.T) {
	for name, next := range map[string]struct {
		address, boot, home string
		proves              bool
	}{
		"another machine":    {"b:1", "2", "y", false},
		"another container":  {"b:1", "1", "y", false},
		"the address, alone": {"a:1", "2", "y", false},
		"the volume, alone":  {"b:1", "2", "x", false},
		"a reboot":           {"a:1", "2", "x", true},
		"another port":       {"a:2", "1", "x", true},
		"an emptied disk":    {"a:1", "1", "y", true},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				c := startCluster(t, 1, 2, shortLease)
				c.deploy("b1", build(3, ""))
				c.addMachine("a:1", "1", "x", "").stop()
				successor := c.addMachine(next.address, next.boot, next.home, "")
				c.equal(c.deploy("b2", build(3, "")).State, admin.Done)
				if !next.proves {
					c.blames("n9")
					c.startManager(c.stopLeader())
					c.lists("n0 up, n1 up, n9 up")
					c.blames("n9")
					c.equal(successor.stageOf(2), control.Serving)
					c.ok(c.Remove(t.Context(), "n9"))
				}
				c.eventually("version 2 is alone", func() bool { return successor.stageOf(2) == control.Alone })
				c.mentions(c.Remove(t.Context(), "n9"), "n9 is up")
			})
		})
	}
}

func TestAMachineOfADrainedZoneLeavesTheListWhenItIsSwitchedOff(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startCluster(t, 1, 2, shortLease)
		c.deploy("b1", build(3, ""))
		machine := c.addMachine("a:1", "1", "x", "b")
		must(c.DrainZone(t.Context(), "b", true))(t)
		c.lists("n0 up, n1 up, n9 drained")
		machine.stop()
		c.lists("n0 up, n1 up")
	})
}
