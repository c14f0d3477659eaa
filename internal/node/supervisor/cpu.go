package supervisor

import (
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/placewell/placewell/internal/base/cores"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/node/supervisor/budget"
)

// CPU returns the time that the machine has been busy so far.
func (s *Supervisor) CPU() time.Duration { return s.meter() }

// OwnCPU is CPU without what other programs on the machine have used.
func (s *Supervisor) OwnCPU() time.Duration { return s.ownCPU() }

// Room reports whether requests leave background work only a little CPU, and whether they leave none.
func (s *Supervisor) Room() (slowed, overloaded bool) { return s.budget.State() }

// Background returns what background work has taken so far.
func (s *Supervisor) Background() control.Background {
	cpu, paused := s.budget.Totals()
	return control.Background{CPU: cpu, Paused: paused}
}

func (s *Supervisor) newBudget() *budget.Budget {
	ticks, own := cores.Read(), s.ownCPU()
	return budget.New(s.config.Machine.Cores, float64(ticks.Cores), func() budget.Sample {
		ticksBefore, ownBefore := ticks, own
		ticks, own = cores.Read(), s.ownCPU()
		seen := s.config.Queueing()
		return budget.Sample{
			Requests: seen.Requests, Queued: seen.Queued, Held: seen.Waiting > 0, Called: s.called.Swap(false),
			Idle: ticks.IdleSince(ticksBefore), Stolen: ticks.StolenSince(ticksBefore), Own: own - ownBefore,
			Fleet: s.fleetSize(), Starting: s.startsAny(),
		}
	})
}

func (s *Supervisor) fleetSize() (machines int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, v := range s.orders.Versions {
		if v.Peers != nil {
			machines = max(machines, v.Peers.Fleet)
		}
	}
	return machines
}

func (s *Supervisor) startsAny() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.ContainsFunc(slices.Collect(maps.Values(s.versions)), s.awaitsCut)
}

// urgent reports whether the machine is behind with a version that requests need now: one that
// serves already, or one whose start the manager has called urgent. The caller holds mu.
func (s *Supervisor) urgent() bool {
	for _, v := range s.versions {
		starting := v.orders.Stage == control.Starting
		if v.ctx.Err() == nil && (starting && v.orders.Urgent || !starting && v.binary == "") {
			return true
		}
	}
	return false
}

// ownCPU returns the time that the node and all its processes have used so far.
func (s *Supervisor) ownCPU() time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	total := s.exitedCPU + cpuOf(0)
	for _, v := range s.versions {
		for _, sl := range v.slots {
			for _, p := range sl.processes() {
				total += p.cpu()
			}
		}
	}
	return total
}

// cpuMeter returns a function that gives the CPU time used so far.
//
// A node that was given all the cores that it may run on counts all of their time, since
// the kernel's work on packets, and time taken by a hypervisor, are as much of a limit as
// its own. One that shares its cores counts only its own processes.
func cpuMeter(given float64, own func() time.Duration) func() time.Duration {
	return meterOf(given, cores.Read, own)
}

func meterOf(given float64, read func() cores.Ticks, own func() time.Duration) func() time.Duration {
	// tick is the unit of /proc/stat on every architecture that Go supports.
	const tick = 10 * time.Millisecond
	if n := read().Cores; n == 0 || float64(n) > given {
		return own
	}
	var used atomic.Int64
	return func() time.Duration {
		if t := read(); t.Cores > 0 {
			used.Store(int64(time.Duration(t.All-t.Idle) * tick))
		}
		return time.Duration(used.Load())
	}
}
