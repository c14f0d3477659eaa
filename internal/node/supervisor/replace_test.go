package supervisor

import (
	"testing"
	"time"

	"github.com/placewell/placewell/internal/cluster/control"
)

func TestAReplacedProcessLeavesRoutingAndIsKilledInTheEnd(t *testing.T) {
	f := newFixture(t)
	f.closeTimeout = 0
	orders := f.version(1, control.Alone, lingerer)
	f.order(orders)
	first := f.await(1, running(1))
	orders.Replace = []control.Replacement{{Process: first.Incarnation, Drain: time.Second}}
	f.order(orders)
	if p := f.Status()[0].Processes[0]; !p.Replacing || len(p.Running) > 0 || len(p.Busy) != 1 {
		t.Errorf("while it drains, it is %+v", p)
	}
	// The order stands, and is not for the successor.
	if p := f.await(1, running(1)); p.Incarnation == first.Incarnation || p.Replacing || p.Crashes > 0 {
		t.Errorf("its successor is %+v", p)
	}
}
