package supervisor

import (
	"context"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/cluster/lease"
	"github.com/placewell/placewell/internal/node/supervisor/budget"
)

// overloaded is the budget of a machine whose requests leave it nothing.
func overloaded() *budget.Budget {
	return budget.New(1, 1, func() budget.Sample { return budget.Sample{Held: true} })
}

func TestOnlyAVersionThatCannotYetWriteIsStopped(t *testing.T) {
	f := newFixture(t)
	expect := func(when string, charged, stoppable int) {
		t.Helper()
		f.mu.Lock()
		defer f.mu.Unlock()
		if b := f.background(); len(b.all) != charged || len(b.stoppable) != stoppable {
			t.Errorf("when %s, %d processes are charged and %d may be stopped", when, len(b.all), len(b.stoppable))
		}
	}
	f.order(f.version(1, control.Starting, 0, spinner))
	f.await(1, running(1))
	expect("the only version starts", 0, 0)
	blue := f.version(1, control.Alone, 0)
	f.order(blue, f.version(2, control.Starting, 0, spinner))
	f.await(2, running(1))
	expect("green starts", 1, 1)
	f.order(blue, f.version(2, control.Starting, 0))
	expect("green is ready", 1, 0)
	f.order(blue, f.version(2, control.Starting, 0, spinner))
	expect("green gets more modules", 1, 1)
	green := f.version(2, control.Serving, 0, spinner)
	f.order(blue, green)
	expect("green has been cut to", 0, 0)
	f.SetRights(lease.Rights{Newer: lease.Window{Version: 2}, Standby: 1})
	expect("blue becomes a standby, and may write as it closes", 1, 0)
	f.change(func() { f.versions[1].grace = retiredGrace })
	expect("another version waits for blue's memory", 0, 0)
	f.change(func() { f.versions[1].grace = 0 })
	f.change(func() { f.versions[1].leavingSince = time.Now().Add(-leavingTime) })
	expect("blue has had its time to close", 0, 0)
}

func TestWorkIsUrgentOnlyIfRequestsNeedIt(t *testing.T) {
	blue := control.VersionOrders{Version: 1, Stage: control.Alone}
	for name, c := range map[string]struct {
		green  control.VersionOrders
		binary string
		want   bool
	}{
		"a deploy":                 {control.VersionOrders{Stage: control.Starting}, "", false},
		"a rollback":               {control.VersionOrders{Stage: control.Starting, Urgent: true}, "here", true},
		"a machine missed the cut": {control.VersionOrders{Stage: control.Serving}, "", true},
		"it has caught up":         {control.VersionOrders{Stage: control.Serving}, "here", false},
	} {
		s := &Supervisor{
			orders:   control.Orders{Versions: []control.VersionOrders{blue, c.green}},
			versions: map[control.Version]*version{2: {orders: c.green, binary: c.binary, ctx: t.Context()}},
		}
		if s.urgent() != c.want {
			t.Errorf("%s: urgent is %v", name, !c.want)
		}
	}
}

func TestAProcessWithSomethingToStopIsNotReady(t *testing.T) {
	ctx, drop := context.WithCancel(t.Context())
	told := control.ProcessStatus{Running: []control.ModuleStatus{{Module: 1}, {Module: 2}}}
	sl := &slot{ctx: ctx, process: &process{channel: &channel{told: told}}}
	readyFor := func(modules ...int) bool {
		sl.wanted.Modules = modules
		return sl.ready()
	}
	if same, fewer, others := readyFor(2, 1), readyFor(1), readyFor(1, 3); !same || fewer || others {
		t.Errorf("it is ready for the same modules: %v, for fewer: %v, for others: %v", same, fewer, others)
	}
	if drop(); readyFor(1, 2) {
		t.Error("it is ready while it exits")
	}
}
