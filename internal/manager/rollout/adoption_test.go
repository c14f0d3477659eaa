package rollout

import (
	"testing"
	"time"

	"github.com/placewell/placewell/internal/cluster/control"
)

// newClosingStandby has a rollback queued for a standby that has a module still to close. The
// facts are those of a fleet in which enough other machines have woken.
func newClosingStandby(t *testing.T) *closer {
	c := newCloser(t, true)
	c.facts.Blue.Reopens, c.status.Versions[0].Quiet = true, true
	for !c.state.Standby {
		c.pass(time.Second, true)
	}
	c.submit(Request{Rollback: true, Patience: time.Minute})
	return c
}

func TestARollbackAdoptsAStandbyOnlyOnceEveryModuleHasClosed(t *testing.T) {
	c := newClosingStandby(t)
	if c.pass(2*c.state.Lease, true); c.state.Serving.Version != 2 {
		t.Fatal("the standby was adopted while a module was closing")
	}
	c.status.Versions[0].Asleep = true
	if c.pass(2*c.state.Lease, true); c.state.Serving.Adopted != 1 {
		t.Errorf("once it has closed, %+v serves", c.state.Serving)
	}
}

func TestARollbackStartsBesideAStandbyThatGoesOnClosing(t *testing.T) {
	c := newClosingStandby(t)
	for c.state.Active().Phase == Queued {
		c.pass(time.Second, true)
	}
	c.facts.Version = 3
	c.pass(control.CloseTimeout/2, true)
	if s := c.state.Serving; s.Version != 3 || s.Adopted != 0 || c.leaseFloor > 1 || c.facts.StoreFloor != 1 {
		t.Errorf("%+v serves, the floor of leases is %d, and the store's %d", s, c.leaseFloor, c.facts.StoreFloor)
	}
}
