package supervisor

import (
	"sync/atomic"
	"time"

	"github.com/placewell/placewell/internal/base/cores"
)

// CPU returns the time that the machine has been busy so far.
func (s *Supervisor) CPU() time.Duration { return s.meter() }

// ownCPU returns the time that the node and all its processes have used so far.
func (s *Supervisor) ownCPU() time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	total := s.exitedCPU + cpuOf(0)
	for _, v := range s.versions {
		for _, sl := range v.slots {
			if sl.process != nil {
				total += sl.process.cpu()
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
