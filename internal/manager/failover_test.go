package manager_test

import (
	"io"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"

	"github.com/placewell/placewell/internal/base/release"
	"github.com/placewell/placewell/internal/cluster/blob"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/cluster/lease"
	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/manager/finder"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
)

func (c *cluster) slots() (all [][]control.Slot) {
	for _, p := range c.puppets {
		p.with(func() { all = append(all, slices.Clone(p.orders.Versions[0].Slots)) })
	}
	return all
}

func (c *cluster) servedThroughout() {
	c.Helper()
	for _, p := range c.puppets {
		p.with(func() {
			if p.slack <= 0 || p.blind > 0 {
				c.Errorf("%s: a lease had %v left, and %d orders left a module with no peer", p.machine.Name, p.slack, p.blind)
			}
		})
	}
}

func (c *cluster) stopAllBut(survivor string) {
	for _, address := range c.addresses {
		if address != survivor {
			c.stops[address]()
		}
	}
}

func TestNewLeaderKeepsPlacementAndLeases(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startCluster(t, 3, 8, lease.DefaultLength)
		must(c.Freeze(t.Context(), true))(t)
		c.deploy("b1", build(150, ""))
		before := c.slots()
		c.stopLeader()
		c.eventually("the new leader hears of traffic", func() bool {
			status := c.status()
			return status.Routes[0].Requests > 200 && len(status.Shapes) > 0
		})
		if after := c.slots(); !reflect.DeepEqual(before, after) {
			t.Errorf("placement changed from\n%v to\n%v", before, after)
		}
		c.equal(c.status().Controls.Frozen, true)
		c.servedThroughout()
	})
}

func TestRolloutSurvivesItsLeader(t *testing.T) {
	for _, state := range []string{admin.Scheduled, admin.Draining} {
		t.Run(state, func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				c := startCluster(t, 3, 3, 3*shortLease)
				c.deploy("b1", build(5, ""))
				p := c.puppets[0]
				p.with(func() { p.busy = true })
				wait := c.begin("b2", build(5, ""))
				c.reaches(state)
				c.stopLeader()
				p.with(func() { p.busy = false })
				c.equal(wait().State, admin.Done)
				c.allAdmit(2)
			})
		})
	}
}

func TestNoLeaseWithoutAMajority(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startCluster(t, 3, 2, shortLease)
		c.deploy("b1", build(3, ""))
		leader := c.status().Leader
		c.stopAllBut(leader)
		c.allAdmit(0)
		for _, address := range c.addresses {
			if address != leader {
				c.startManager(address)
			}
		}
		c.allAdmit(1)
	})
}

// A leader that was paused or cut off may be many rollouts behind, and does not
// know it for a moment. Its orders would make a node stop the version that serves.
func TestNoOrdersWithoutAMajority(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startCluster(t, 3, 1, shortLease)
		c.deploy("b1", build(3, ""))
		leader := c.status().Leader
		conn := must(c.nodeDialer.Dial(t.Context(), leader, rpc.Target{Role: pki.Manager, Service: control.FleetService}))(t)
		defer conn.Close()
		c.stopAllBut(leader)
		_, err := control.TellStatus.Call(t.Context(), conn, control.Status{Machine: control.Machine{Name: "late", Incarnation: 1}})
		if err == nil {
			t.Error("a leader without a majority took on a node")
		}
		if orders, err := control.WatchOrders.Call(t.Context(), conn, 0); err == nil {
			t.Errorf("a leader without a majority gave orders for %d versions", len(orders.Versions))
		}
	})
}

func TestReplacedManagerHoldsTheBinaries(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startCluster(t, 3, 1, shortLease)
		hash := c.deploy("b1", build(3, "")).Binary
		old, fresh := c.stopLeader(), c.freeAddress()
		c.addresses = slices.Clone(c.addresses)
		c.addresses[slices.Index(c.addresses, old)] = fresh
		c.startManager(fresh)
		c.ok(c.Replace(t.Context(), old, fresh))
		c.eventually("it follows", func() bool {
			return slices.Contains(c.status().Managers, admin.Replica{Address: fresh, State: "follower", Release: release.Current.String()})
		})
		c.equal(must(blob.Open(filepath.Join(c.dirs[fresh], "binaries")))(t).Has(hash), true)
		c.eventually("nodes learn of it", func() (known bool) {
			c.puppets[0].with(func() { known = slices.Contains(c.puppets[0].orders.Managers, fresh) })
			return known
		})
	})
}

func TestVersionsRiseAfterARestore(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startCluster(t, 1, 2, shortLease)
		backedUp := c.deploy("b1", build(3, ""))
		file := must(os.Create(filepath.Join(t.TempDir(), "backup")))(t)
		c.ok(c.Backup(t.Context(), file))
		c.ok(file.Close())
		later := c.deploy("b2", build(3, ""))

		address := c.stopLeader()
		delete(c.dirs, address)
		c.startManager(address)
		c.mentions(c.Restore(t.Context(), c.binary("not a backup"), false), "not a whole backup")
		c.ok(c.Restore(t.Context(), file.Name(), false))
		c.eventually("the build is deployed again", func() bool { return c.status().Serving > later.Version })
		restored := c.reaches(admin.Done)
		c.equal(restored.Binary, backedUp.Binary)
		c.allAdmit(restored.Version)
		c.equal(c.deploy("b3", build(3, "")).Version, restored.Version+1)
	})
}

func TestOneSurvivorCanBeSalvaged(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startCluster(t, 3, 1, shortLease)
		deployed := c.deploy("b1", build(3, ""))
		survivor := c.status().Leader
		c.stopAllBut(survivor)
		c.eventually("nobody leads", func() bool {
			return !slices.ContainsFunc(c.Replicas(t.Context()), func(r admin.Replica) bool { return r.State == "leader" })
		})
		file := must(os.Create(filepath.Join(t.TempDir(), "backup")))(t)
		c.ok(c.Salvage(t.Context(), survivor, file))
		c.ok(file.Close())

		c.stops[survivor]()
		clear(c.dirs)
		for _, address := range c.addresses {
			c.startManager(address)
		}
		c.mentions(c.Salvage(t.Context(), survivor, io.Discard), "empty")
		c.ok(c.Restore(t.Context(), file.Name(), false))
		c.eventually("the build is deployed again", func() bool { return c.status().Serving > deployed.Version })
		c.equal(c.reaches(admin.Done).Binary, deployed.Binary)
	})
}

func TestAskingWhoLeadsBeginsANewSession(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startCluster(t, 1, 1, lease.DefaultLength)
		c.deploy("b1", build(3, ""))
		conn := must(c.nodeDialer.Dial(t.Context(), c.addresses[0], rpc.Target{Role: pki.Manager, Service: control.FleetService}))(t)
		defer conn.Close()
		for _, name := range []string{"first", "second"} { // one session cannot change its name
			must(finder.OpLeader.Call(t.Context(), conn, finder.Leadership{}))(t)
			must(control.TellStatus.Call(t.Context(), conn, newPuppet(name, c.memory).status()))(t)
			if orders := must(control.WatchOrders.Call(t.Context(), conn, 0))(t); orders.Find(1).Release == nil {
				t.Errorf("the %s session's orders are not whole: %+v", name, orders)
			}
		}
		c.eventually("the first session has ended", func() bool { return c.machine("first").State != admin.MachineUp })
		c.equal(c.machine("second").State, admin.MachineUp)
	})
}
