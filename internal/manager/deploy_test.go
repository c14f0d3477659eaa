package manager_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/cluster/lease"
	"github.com/placewell/placewell/internal/cluster/schema"
	"github.com/placewell/placewell/internal/manager/admin"
)

func (c *cluster) mentions(text any, want string) {
	c.Helper()
	if !strings.Contains(fmt.Sprint(text), want) {
		c.Fatalf("%q does not mention %q", fmt.Sprint(text), want)
	}
}

func TestDeploysQueueAndRollBack(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startCluster(t, 1, 4, shortLease)
		_, err := c.Rollback(t.Context(), admin.Deploy{}, nil)
		c.mentions(err, "no earlier build")
		first := c.deploy("b1", build(12, ""))
		c.equal(c.puppets[0].admits(), 1)

		named := build(12, "")
		named.ID = "second"
		second, third := c.begin("b2", named), c.begin("b3", build(13, ""))
		c.equal(c.deploy("b2", named).Version, 2)
		_, err = c.Deploy(t.Context(), c.binary("other"), named, nil)
		c.mentions(err, "was used for version 2")
		if a, b := second(), third(); b.Version != 3 || b.Started.Before(a.Ended) {
			t.Fatalf("%+v did not follow %+v", b, a)
		}

		c.equal(must(c.Rollback(t.Context(), admin.Deploy{}, nil))(t).Binary, second().Binary)
		c.equal(must(c.Rollback(t.Context(), admin.Deploy{To: first.Version}, nil))(t).Binary, first.Binary)
		c.allAdmit(5)
		for _, p := range c.puppets {
			p.with(func() { c.equal(len(p.orders.Versions), 1) })
		}
	})
}

func TestBadBuildsAreDroppedWithTheReason(t *testing.T) {
	for fault, reason := range map[string]string{
		failsToStart: "module m1: no database",
		failsChecks:  "the prices are wrong",
		hangs:        "not ready after 3s",
	} {
		t.Run(fault, func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				c := startCluster(t, 1, 3, shortLease)
				c.deploy("good", build(5, ""))
				bad := build(5, fault)
				if fault == hangs {
					bad.Patience = 3 * time.Second
				}
				dropped := c.deploy("bad", bad)
				c.equal(dropped.State, admin.Dropped)
				c.mentions(dropped.Reason, reason)
				c.allAdmit(1)
				c.equal(c.deploy("better", build(5, "")).State, admin.Done)
			})
		})
	}
}

func TestAbortWorksOnlyBeforeTheCut(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startCluster(t, 1, 2, 10*shortLease) // The abort must come within about a lease of the scheduling, even on a busy host.
		c.deploy("b1", build(3, ""))
		wait := c.begin("b2", build(3, ""))
		scheduled := c.reaches(admin.Scheduled)
		c.equal(must(c.Abort(t.Context(), 0))(t).Version, scheduled.Version)
		c.mentions(wait().Reason, "aborted")
		time.Sleep(14 * shortLease) // past the instant of the cut, whose cap must have been lifted
		c.allAdmit(1)
		_, err := c.Abort(t.Context(), 1)
		c.mentions(err, "roll back instead")
	})
}

func TestBlueStaysUntilDrained(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startCluster(t, 1, 3, 10*shortLease) // A drain does not wait for a machine whose lease has lapsed, as a short one may under load.
		slow := build(3, "")
		slow.Release.Program.Routes[0].Timeout = time.Hour
		c.deploy("b1", slow)
		p := c.puppets[1]
		p.with(func() { p.busy = true })
		wait := c.begin("b2", build(3, ""))
		c.eventually("the drain waits for n1", func() bool { return strings.Contains(c.reaches(admin.Draining).Reason, "in flight (n1)") })
		c.allAdmit(2)
		c.puppets[0].with(func() { c.equal(c.puppets[0].orders.Versions[0].Version, 1) })
		p.with(func() { p.busy = false })
		c.equal(wait().State, admin.Done)
	})
}

// A short lease may lapse on a busy host. Only that may end a drain whose machine is still busy.
func TestADrainOutlastsItsLeases(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startCluster(t, 1, 3, shortLease)
		slow := build(3, "")
		slow.Release.Program.Routes[0].Timeout = time.Hour
		c.deploy("b1", slow)
		p := c.puppets[1]
		var until clock.Time
		p.with(func() { p.busy, p.slack = true, time.Hour })
		wait := c.begin("b2", build(3, ""))
		c.allAdmit(2)
		p.with(func() { until = p.holder.Rights().Until.Add(2 * shortLease) })
		c.eventually("two more leases have passed", func() (passed bool) {
			p.with(func() { passed = p.holder.Rights().Until > until })
			return passed
		})
		state := c.status().Rollouts[1].State
		p.with(func() {
			if lapsed := p.slack <= 0 || p.holder.Rights().Until <= clock.Now(); state != admin.Draining && !lapsed {
				t.Errorf("the rollout is %s, though a leased machine has requests in flight", state)
			}
			p.busy = false
		})
		c.equal(wait().State, admin.Done)
	})
}

func numberedForm(number uint64) schema.Form {
	return schema.Form{ID: schema.ID(number), Label: "Stock", Number: number, Fields: []schema.Field{{Type: "int"}}}
}

func TestSchemaIsCheckedBeforeAnythingStarts(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startCluster(t, 1, 2, lease.DefaultLength) // With a short one, a busy host's pause leaves a machine out of the dry run.
		with := func(forms ...schema.Form) admin.Deploy {
			d := build(3, "")
			d.Release.Program.Tables = []schema.Table{{Name: "stock", Forms: forms, Writable: 1}}
			return d
		}
		a, b := numberedForm(1), numberedForm(2)
		c.deploy("b1", with(a))
		for _, refused := range []admin.Deploy{with(b), with(b, a)} {
			_, err := c.Deploy(t.Context(), c.binary("b2"), refused, nil)
			c.mentions(err, "stock")
		}
		breaking := with(b, a)
		breaking.AllowBreaking, breaking.DryRun = true, true
		c.mentions(c.deploy("b2", breaking).Reason, "dry run: 3 modules would start on 2 machines")
		c.equal(len(c.status().Rollouts), 1)
		breaking.DryRun = false
		c.equal(c.deploy("b2", breaking).Version, 2)
		_, err := c.Rollback(t.Context(), admin.Deploy{}, nil)
		c.mentions(err, "stock")

		// Once the sweep has rewritten the old records, the conversion can go.
		last := with(b)
		last.DryRun = true
		c.eventually("the sweep ends", func() bool {
			_, err := c.Deploy(t.Context(), "", last, nil)
			return err == nil
		})
	})
}

func TestMalformedDeploysAreRejected(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startCluster(t, 1, 1, shortLease)
		for want, spoil := range map[string]func(*admin.Deploy){
			"protocol 99":     func(d *admin.Deploy) { d.Release.Program.Protocol = 99 },
			"modules":         func(d *admin.Deploy) { d.Release.Program.Modules = nil },
			"m0.Run has no":   func(d *admin.Deploy) { d.Release.Program.Methods[0].Module = 7 },
			"needs a timeout": func(d *admin.Deploy) { d.Release.Program.Routes[0].Timeout = 0 },
			"configuration":   func(d *admin.Deploy) { d.Release.Config = make([]byte, 2<<20) },
			"table t":         func(d *admin.Deploy) { d.Release.Program.Tables = []schema.Table{{Name: "t"}} },
			"id must have":    func(d *admin.Deploy) { d.ID = strings.Repeat("x", 200) },
			"at most 131072":  func(d *admin.Deploy) { d.Release.Program.Methods = make([]control.Method, 1<<17+1) },
		} {
			d := build(2, "")
			spoil(&d)
			_, err := c.Deploy(t.Context(), c.binary("b"), d, nil)
			c.mentions(err, want)
		}
		c.equal(len(c.status().Rollouts), 0)
	})
}

func TestADryRunNeedsAMachine(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startCluster(t, 1, 0, shortLease)
		d := build(3, "")
		d.DryRun = true
		_, err := c.Deploy(t.Context(), "", d, nil)
		c.mentions(err, "no machine is up")
	})
}

func TestADryRunWaitsForMachinesToFindANewLeader(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startCluster(t, 1, 2, lease.DefaultLength)
		d := build(3, "")
		c.deploy("b1", d)
		d.DryRun = true
		for range 3 {
			c.startManager(c.stopLeader())
			c.mentions(c.deploy("b2", d).Reason, "would start on 2 machines")
		}
	})
}
