package manager_test

import (
	"strings"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/manager/admin"
)

// listed returns each machine's name and state.
func (c *cluster) listed() string {
	var machines []string
	for _, m := range c.status().Machines {
		machines = append(machines, m.Name+" "+m.State)
	}
	return strings.Join(machines, ", ")
}

func (c *cluster) lists(want string) {
	c.Helper()
	c.eventually("the list is "+want, func() bool { return c.listed() == want })
}

// changeLeader returns once the roster has let the dead go, and another manager leads.
func (c *cluster) changeLeader() {
	time.Sleep(3*c.lease + time.Second)
	c.startManager(c.stopLeader())
	c.eventually("every manager is trusted", func() bool {
		return !strings.Contains(strings.Join(states(c.status().Managers), ""), "catching up")
	})
}

func states(replicas []admin.Replica) (all []string) {
	for _, r := range replicas {
		all = append(all, r.State)
	}
	return all
}

func TestADeadMachineStaysListedUntilItIsRemoved(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startCluster(t, 3, 5, shortLease)
		c.deploy("b1", build(3, ""))
		must(c.Drain(t.Context(), "n3", true))(t)
		stopping := c.puppets[4]
		stopping.with(func() { stopping.leaving = true })
		c.lists("n0 up, n1 up, n2 up, n3 drained, n4 drained")
		for _, p := range c.puppets[1:] {
			p.stop()
		}
		c.lists("n0 up, n1 expired, n2 expired")
		c.changeLeader()
		c.lists("n0 up, n1 expired, n2 expired")
		c.equal(c.machine("n1").Address, "n1:1")
		c.equal(c.deploy("b2", build(3, "")).State, admin.Done)

		c.mentions(c.Remove(t.Context(), "n1", "n0"), "n0 is up")
		c.mentions(c.Remove(t.Context(), "n1", "n9"), `no machine is named "n9"`)
		c.equal(c.listed(), "n0 up, n1 expired, n2 expired")
		c.ok(c.Remove(t.Context(), "n1"))
		c.equal(c.listed(), "n0 up, n2 expired")
		c.changeLeader()
		c.lists("n0 up, n2 expired")

		c.addPuppet("n1")
		c.addPuppet("n2")
		c.lists("n0 up, n1 up, n2 up")
	})
}
