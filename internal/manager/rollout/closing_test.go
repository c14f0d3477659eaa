package rollout

import (
	"testing"
	"time"

	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/cluster/lease"
)

// A closer is a cluster of one machine, on which version 2 has replaced version 1.
type closer struct {
	*fixture
	facts  Facts
	status control.Status
	// leaseFloor is that of the machine's latest grant.
	leaseFloor control.Version
}

func newCloser(t *testing.T, standby bool) *closer {
	c := &closer{fixture: newFixture(t), facts: Facts{Version: 2, Ready: true, StoreFloor: 1, Blue: BlueFacts{Adoptable: standby}}}
	c.submit(Request{Build: Build{Binary: "a"}})
	c.settle()
	c.submit(Request{Build: Build{Binary: "b"}})
	c.Standby = time.Hour
	c.Leases.Enrol(c.now, 1)
	c.status = control.Status{Machine: control.Machine{Incarnation: 1}, Oldest: 1, Versions: []control.VersionStatus{{Version: 1, Drained: true}}}
	return c
}

// pass lets time go by, with a store that does as it is told.
func (c *closer) pass(d time.Duration, renews bool) {
	for end := c.now.Add(d); c.now < end; c.now = c.now.Add(100 * time.Millisecond) {
		if renews {
			grant, _ := c.Leases.Grant(c.now, c.now, lease.Request{Holder: 1})
			c.leaseFloor = grant.Floor
			c.Leases.Heard(c.status)
		}
		action := c.Step(c.now, time.Time{}, c.facts)
		c.facts.StoreFloor = max(c.facts.StoreFloor, action.RaiseFloor)
		if action.Commit != nil {
			c.Committed(c.now, action.Commit)
		}
	}
}

// expect checks that the rollout has ended and the store refuses version 1, or that neither is so and that version is leased.
func (c *closer) expect(fenced bool) {
	c.Helper()
	if done := c.state.Active().Phase == 0; done != fenced || (c.facts.StoreFloor == 2) != fenced || !fenced && c.leaseFloor > 1 {
		c.Fatalf("the rollout is %v, the store's floor is %d, and that of leases %d", c.state.Active().Phase, c.facts.StoreFloor, c.leaseFloor)
	}
}

func TestBlueMayWriteUntilItHasClosedAndNeverAfterTheRollout(t *testing.T) {
	ends := map[string]func(*closer){
		"it closes": func(c *closer) {
			if c.status.Versions[0].Asleep = true; !c.state.Standby {
				c.status.Oldest, c.status.Versions = 2, nil
			}
			c.pass(time.Second, true)
		},
		"its machine is paused": func(c *closer) { c.pass(2*c.state.Lease, false) },
		"it hangs":              func(c *closer) { c.pass(control.CloseTimeout+5*c.state.Lease, true) },
	}
	for name, end := range ends {
		for prefix, standby := range map[string]bool{"an exit/": false, "a standby/": true} {
			t.Run(prefix+name, func(t *testing.T) {
				c := newCloser(t, standby)
				c.pass(control.CloseTimeout/2, true)
				c.expect(false)
				c.Driver = NewDriver(c.now, c.state, []control.Incarnation{1})
				c.Standby = time.Hour
				c.pass(control.CloseTimeout/3, true)
				c.expect(false)
				end(c)
				c.expect(true)
			})
		}
	}
}

func TestABuildThatWasJudgedBadHasOneLeaseToClose(t *testing.T) {
	c := newCloser(t, false)
	c.Committed(c.now, c.state.Judged("bad", "", true))
	c.status.Oldest = 2
	c.pass(5*c.state.Lease, true)
	c.expect(true)
}

func TestBlueStaysWholeUntilItsProcessesAreQuiet(t *testing.T) {
	for name, end := range map[string]func(*closer){
		"they fall quiet": func(c *closer) { c.status.Versions[0].Quiet = true },
		"they never do":   func(c *closer) { c.pass(settleTime, true) },
	} {
		c := newCloser(t, true)
		if c.pass(settleTime/2, true); c.Settling() != 1 || c.state.Versions()[0].Stage != control.Draining {
			t.Fatalf("version %d is settling, and these run: %+v", c.Settling(), c.state.Versions())
		}
		end(c)
		if c.pass(time.Second, true); !c.state.Standby {
			t.Errorf("after %q, these run: %+v", name, c.state.Versions())
		}
	}
}

func TestARollbackDoesNotWaitForBlueToFallQuiet(t *testing.T) {
	c := newCloser(t, true)
	c.facts.Blue.Reopens, c.facts.Blue.Waiting = true, "it is opening its modules"
	c.pass(settleTime/2, true)
	c.submit(Request{Rollback: true})
	c.pass(time.Second, true)
	if versions := c.state.Versions(); len(versions) != 3 || versions[2].Stage != control.Starting {
		t.Errorf("these run: %+v", versions)
	}
}

func TestANewLeaderLeasesAVersionThatALaterCutLeftClosing(t *testing.T) {
	c := newCloser(t, false)
	c.pass(5*c.state.Lease, true)
	c.submit(Request{Rollback: true})
	c.facts.Version = 3
	c.status.Versions = append(c.status.Versions, control.VersionStatus{Version: 2, Drained: true})
	c.pass(3*c.state.Lease, true)
	c.Driver = NewDriver(c.now, c.state, []control.Incarnation{1})
	if c.pass(time.Second, true); c.state.Serving.Version != 3 || c.leaseFloor != 1 {
		t.Fatalf("version %d serves, and the floor of leases is %d", c.state.Serving.Version, c.leaseFloor)
	}
	c.status.Oldest, c.status.Versions = 3, nil
	c.pass(3*c.state.Lease, true)
	c.Driver = NewDriver(c.now, c.state, []control.Incarnation{1})
	if c.pass(time.Second, true); c.leaseFloor != 3 {
		t.Errorf("once they are gone, the floor of leases is %d", c.leaseFloor)
	}
}

func TestBlueStaysWholeUntilARoundFindsNoProcessStirred(t *testing.T) {
	c := newCloser(t, true)
	c.pass(2*c.state.Lease, true)
	for _, stirred := range []bool{true, true, false} {
		if c.pass(time.Second, true); c.state.Standby {
			t.Fatal("it stands by, although a process served a call after it had been found quiet")
		}
		v := &c.status.Versions[0]
		v.Quiet, v.Round, v.Stirred = true, c.Leases.Round(), stirred
	}
	if c.pass(time.Second, true); !c.state.Standby {
		t.Error("it does not stand by")
	}
}

func TestAStandbyThatNeverClosesIsWaitedForOnce(t *testing.T) {
	c := newCloser(t, true)
	c.pass(control.CloseTimeout+control.LateCloseTimeout+4*c.state.Lease, true)
	c.submit(Request{Build: Build{Binary: "c"}})
	if c.pass(3*c.state.Lease, true); c.state.Active().Phase == Queued {
		t.Error("the next deploy still waits for it")
	}
}

// Only a process that exits begins a late Close.
func TestAStandbyIsNotGivenTheTimeOfALateClose(t *testing.T) {
	for standby, fenced := range map[bool]bool{true: true, false: false} {
		c := newCloser(t, standby)
		c.pass(settleTime+control.CloseTimeout+c.state.Lease+5*time.Second, true)
		c.expect(fenced)
	}
}

// Its process may stay until its node kills it, but it has had its time, and has no lease.
func TestARetiredVersionThatIsStuckHoldsUpNoLaterOne(t *testing.T) {
	c := newCloser(t, false)
	c.pass(settleTime+control.CloseTimeout+control.LateCloseTimeout+4*c.state.Lease, true)
	c.expect(true)

	c.status.Oldest = 3 // Version 2 exits as soon as it is asked to.
	c.facts.Version = 3
	c.submit(Request{Build: Build{Binary: "c"}})
	if c.pass(3*c.state.Lease, true); c.state.Active().Phase != 0 || c.state.Serving.Version != 3 {
		t.Errorf("the next rollout is %v", c.state.Active().Phase)
	}
}
