package replace

import (
	"fmt"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/cluster/control"
)

const tick, startTime = 250 * time.Millisecond, 3 * time.Second

const size = 256 << 20

// fleet has one process on each machine, which runs module 0 and obeys the scheduler.
type fleet struct {
	Scheduler
	now       clock.Time
	processes []Process
	readyAt   map[string]clock.Time
	// relapse, if set, is the sickness of every successor. broken keeps them from starting.
	relapse *control.Sickness
	broken  bool
	// leak is the bytes by which each process grows in a tick.
	leak int64

	restarts, mostOut int
}

func newFleet(machines, sick int, kind control.SicknessKind) *fleet {
	f := &fleet{now: clock.Time(24 * time.Hour), readyAt: map[string]clock.Time{}}
	for i := range machines {
		status := &control.ProcessStatus{Slot: "main", Incarnation: uint64(1+i) << 32, Running: []control.ModuleStatus{{Memory: size}}}
		if i < sick {
			status.Sick = &control.Sickness{Kind: kind}
		}
		f.processes = append(f.processes, Process{fmt.Sprint("m", i), []int{0}, status})
	}
	return f
}

func (f *fleet) run(d time.Duration) {
	for end := f.now.Add(d); f.now < end; f.now = f.now.Add(tick) {
		f.Step(f.now, f.processes)
		out := 0
		for _, p := range f.processes {
			if orders := f.Orders(p.Machine); len(orders) > 0 && orders[0].Process == p.Incarnation {
				*p.ProcessStatus = control.ProcessStatus{Slot: p.Slot, Incarnation: p.Incarnation + 1, Replacing: true}
				f.readyAt[p.Machine] = f.now.Add(startTime)
				f.restarts++
			}
			if p.Replacing && f.now >= f.readyAt[p.Machine] && !f.broken {
				p.Replacing, p.Running, p.Sick = false, []control.ModuleStatus{{Memory: size}}, f.relapse
			}
			p.Grown += f.leak
			out += 1 - len(p.Running)
		}
		f.mostOut = max(f.mostOut, out)
	}
}

func TestSickReplicasTakeTurns(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ machines, sick, atOnce int }{{1, 1, 1}, {2, 2, 1}, {3, 1, 1}, {30, 30, 1}, {600, 600, 30}} {
		f := newFleet(c.machines, c.sick, control.Stuck)
		if f.run(3 * time.Minute); f.restarts != c.sick || f.mostOut != c.atOnce || len(f.Widespread()) > 0 {
			t.Errorf("%+v: %d restarts, and up to %d at once", c, f.restarts, f.mostOut)
		}
	}
}

func TestAFaultOfEveryReplicaIsSeldomRestarted(t *testing.T) {
	t.Parallel()
	for machines, most := range map[int]int{1: 12, 3: 14, 600: 75} {
		f := newFleet(machines, machines, control.Stuck)
		f.relapse = f.processes[0].Sick
		if f.run(time.Hour); f.restarts > most || f.restarts < 6 || (len(f.Widespread()) == 1) != (machines > 1) {
			t.Errorf("%d machines had %d restarts in an hour, with pauses of %v", machines, f.restarts, f.Widespread())
		}
		for _, p := range f.processes {
			p.Sick, f.relapse = nil, nil
		}
		if f.run(5 * time.Minute); len(f.Widespread()) > 0 {
			t.Errorf("on %d machines the fault is remembered after its end", machines)
		}
	}
}

func TestOnlyMemoryThatHasStoppedGrowingIsLeftWaiting(t *testing.T) {
	t.Parallel()
	f := newFleet(2, 2, control.OverMemory)
	f.relapse = f.processes[0].Sick
	if f.run(time.Hour); f.restarts > 14 {
		t.Errorf("%d restarts did nothing for a steady size", f.restarts)
	}
	f.leak = 1
	if f.run(5 * time.Minute); f.restarts < 70 || f.mostOut != 1 {
		t.Errorf("%d restarts, and up to %d at once", f.restarts, f.mostOut)
	}
}

func TestASuccessorThatCannotStartEndsTheTurnsUnderAnyLeader(t *testing.T) {
	t.Parallel()
	f := newFleet(5, 5, control.OverMemory)
	f.broken = true
	f.run(10 * time.Minute)
	f.Scheduler = Scheduler{}
	if f.run(10 * time.Minute); f.restarts != 1 {
		t.Errorf("%d processes were stopped", f.restarts)
	}
}

func TestTheLastReplicaWaitsForOneThatIsStarting(t *testing.T) {
	t.Parallel()
	f := newFleet(2, 1, control.Stuck)
	f.LongestRequest, f.processes[1].Running = 30*time.Second, nil
	if f.run(peerPatience / 2); f.restarts != 0 {
		t.Fatal("it was stopped")
	}
	f.processes[1].Running = []control.ModuleStatus{{Memory: size}}
	if f.run(tick); f.restarts != 1 || f.Orders("m0")[0].Drain < f.LongestRequest {
		t.Errorf("its orders are %+v", f.Orders("m0"))
	}
}

func TestEveryReplicaHasItsLongestTimeoutToFinish(t *testing.T) {
	t.Parallel()
	for _, machines := range []int{1, 2} {
		f := newFleet(machines, 1, control.OverMemory)
		f.LongestRequest = 10 * time.Minute
		if f.run(tick); f.Orders("m0")[0].Drain < f.LongestRequest {
			t.Errorf("one of %d replicas is ordered %+v", machines, f.Orders("m0"))
		}
	}
}

func TestAReplicaThatWaitsForItsTurnGrowsByAtMostHalf(t *testing.T) {
	t.Parallel()
	f := newFleet(2, 2, control.OverMemory)
	f.broken, f.leak = true, 1<<20
	for f.restarts < 2 {
		if held := f.processes[1].Held(); held > size*3/2+f.leak {
			t.Fatalf("it holds %d MiB, and still waits", held>>20)
		}
		f.run(tick)
	}
	if waited := f.now.Sub(clock.Time(24 * time.Hour)); waited < 30*time.Second {
		t.Errorf("it waited for only %v", waited)
	}
}
