package audit

import (
	"fmt"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/placewell/placewell/e2e/audit/wire"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/trial/local"
)

// signalNode strikes a node and not its processes, which reach the store through it.
func (r *rig) signalNode(m *local.Member, s syscall.Signal) {
	must.Pass(r.t, syscall.Kill(m.PID(), s))
}

// signalInMidWrite strikes a node that has passed writes on, and has yet to hear that they were applied.
func (r *rig) signalInMidWrite(m *local.Member, s syscall.Signal) {
	leader := r.byRole(r.Shards[0])[0]
	leader.Pause()
	time.Sleep(180 * time.Millisecond) // too short for an election
	r.signalNode(m, s)
	leader.Resume()
}

// A process must send a write again by itself, and its node later wakes with the first copy. Each
// round has a new version, since a process that has given up on its node does not go back.
func TestNodeStruckWithoutItsProcesses(t *testing.T) {
	fullOnly(t)
	r := start(t, "a", 1)
	r.Settling.Store(true)
	for _, build := range []string{"b", "a"} {
		r.outage("pause each node", func() {
			for i, m := range r.Machines {
				r.signalInMidWrite(m, syscall.SIGSTOP)
				time.Sleep([]time.Duration{3000, 1300, 700}[i] * time.Millisecond)
				r.signalNode(m, syscall.SIGCONT)
			}
		})
		r.deploy(build)
	}
	r.outage("kill a node", func() {
		r.signalInMidWrite(r.Machines[0], syscall.SIGKILL)
		time.Sleep(2 * time.Second)
		r.strike("kill", r.Machines[0], 0, new(Fault))
		time.Sleep(settlerPatience - grace) // for which the keys that it had claimed are still running
	})
	r.finish()
}

// The processes run on through a deploy that their node misses. They must stop writing all the same.
func TestNodePausedWithoutItsProcessesThroughADeploy(t *testing.T) {
	fullOnly(t)
	r := start(t, "c", 1)
	r.outage("pause a node through a deploy", func() {
		m := r.Machines[0]
		r.signalNode(m, syscall.SIGSTOP)
		r.standBy()
		time.Sleep(3 * newsTravels)
		r.signalNode(m, syscall.SIGCONT)
	})
	r.rollBack()
	r.requireAdoption()
	r.finish()
}

// sicken makes a replica of the module with that many hops sick, and waits until its process is gone.
func (r *rig) sicken(sickness string, hops int) {
	r.fault(Fault{Name: fmt.Sprintf("%s at hop %d", sickness, hops), Harmless: sickness == wire.Swell}, func(*Fault) {
		request := r.Request(wire.Order{Op: wire.Append, Key: "sick", Hops: hops, Sicken: sickness, Sleep: time.Second})
		request.Keyed = true
		sent, process := r.Send(request, first, r.Gateway()), 0
		steps, _ := r.logged()
		for _, e := range steps {
			if e.Attempt == sent.Name && e.Step == hops {
				process = e.Process
			}
		}
		if process == 0 {
			r.t.Fatalf("no replica was made sick by %v", sent)
		}
		r.await("the sick process is replaced", func() bool {
			_, err := os.Stat(fmt.Sprint("/proc/", process))
			return err != nil
		})
		r.logf("process %d is gone", process)
		r.Send(request, retry, r.Gateway())
	})
}

// A process that only holds too much memory must finish all that it has accepted.
func TestSickProcessesAreReplaced(t *testing.T) {
	r := start(t, "a", 1)
	r.Settling.Store(true)
	r.sicken(wire.Deadlock, 2)
	if !testing.Short() {
		r.sicken(wire.Swell, 1)
		r.sicken(wire.Deadlock, 1)
		for range 3 {
			r.sicken(wire.Crash, 1)
		}
	}
	r.finish()
}
