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

func (r *rig) pauseNode(m *local.Member, lasting time.Duration) {
	r.logf("pause the node of %s for %v", m.Name, lasting)
	r.signalNode(m, syscall.SIGSTOP)
	time.Sleep(lasting)
	r.signalNode(m, syscall.SIGCONT)
}

// A node wakes with writes in its sockets that its processes have since sent by themselves. Each
// round has a new version, since a process that has given up on its node does not go back.
func TestNodeStruckWithoutItsProcesses(t *testing.T) {
	fullOnly(t)
	r := start(t, "a", 1)
	r.Settling.Store(true)
	for _, build := range []string{"b", "a"} {
		r.outage("pause each node", func() {
			for i, m := range r.Machines {
				r.pauseNode(m, []time.Duration{700, 1300, 3000}[i]*time.Millisecond)
			}
		})
		r.deploy(build)
	}
	r.outage("kill a node while it waits for the shard's leader", func() {
		leader, m := r.byRole(r.Shards[0])[0], r.Machines[0]
		leader.Pause()
		time.Sleep(150 * time.Millisecond)
		r.signalNode(m, syscall.SIGKILL)
		leader.Resume()
		time.Sleep(2 * time.Second)
		r.strike("kill", m, 0, new(Fault))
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
