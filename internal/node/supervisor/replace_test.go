package supervisor

import (
	"syscall"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/cluster/lease"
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

func TestASuccessorServesBesideALongRequest(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	orders := f.lingering(time.Hour)
	defer f.order()
	replace := func(p control.ProcessStatus) {
		orders.Replace = []control.Replacement{{Process: p.Incarnation, Drain: time.Hour}}
		f.order(orders)
	}
	first := f.await(1, running(1))
	replace(first)
	second := f.await(1, running(1))
	if second.Incarnation == first.Incarnation || second.Replacing || syscall.Kill(first.PID, 0) != nil {
		t.Fatalf("%+v was followed by %+v", first, second)
	}
	f.SetRights(lease.Rights{Until: 12345})
	f.mu.Lock()
	old := f.versions[1].slots["main"].predecessor.channel
	f.mu.Unlock()
	old.mu.Lock()
	if old.orders.LeasedUntil != 12345 {
		t.Error("the replaced process has lost its lease")
	}
	old.mu.Unlock()

	// The machine has memory for two.
	replace(second)
	time.Sleep(handOverAfter + time.Second/2)
	if p := f.Status()[0].Processes[0]; p.Incarnation != second.Incarnation {
		t.Fatalf("a third process runs: %+v", p)
	}
	_ = syscall.Kill(first.PID, syscall.SIGKILL)
	if third := f.await(1, running(1)); third.Incarnation == second.Incarnation || third.Crashes > 0 {
		t.Errorf("the third is %+v", third)
	}
}

func TestAModuleThatLimitsItsCopiesGetsNoSecond(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	orders := f.version(1, control.Alone, lingerer)
	orders.Release.Program.Modules = make([]control.Module, lingerer+1)
	orders.Release.Program.Modules[lingerer].MaxReplicas = 1
	f.closeTimeout = 0
	f.order(orders)
	first := f.await(1, running(1))
	orders.Replace = []control.Replacement{{Process: first.Incarnation, Drain: handOverAfter + time.Second}}
	f.order(orders)
	if f.await(1, running(1)); syscall.Kill(first.PID, 0) == nil {
		t.Error("two copies run")
	}
}
