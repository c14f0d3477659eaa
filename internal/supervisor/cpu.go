package supervisor

import (
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"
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
// A node that was given the whole machine counts all of it, since the kernel's
// work on packets, and time taken by a hypervisor, are as much of a limit as its
// own. One that shares a host counts only its own processes.
func cpuMeter(cores float64, own func() time.Duration) func() time.Duration {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return own
	}
	if stat, err := proc.Stat(); err != nil || float64(len(stat.CPU)) > cores {
		return own
	}
	var used atomic.Int64
	return func() time.Duration {
		if stat, err := proc.Stat(); err == nil {
			t := stat.CPUTotal
			used.Store(int64((t.User + t.Nice + t.System + t.IRQ + t.SoftIRQ + t.Steal) * float64(time.Second)))
		}
		return time.Duration(used.Load())
	}
}
