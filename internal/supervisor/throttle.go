package supervisor

import (
	"context"
	"errors"
	"syscall"
	"time"

	"github.com/placewell/placewell/internal/control"
)

// Idle priority does not hide a version that is starting or exiting. A container's
// or a hypervisor's quota counts that time too, and then stops the whole machine for
// tens of milliseconds. So such processes are stopped and continued in short slices,
// which leaves most of the spare CPU unused.
const (
	slice = 4 * time.Millisecond
	// longestStop is well under the time in which a peer takes silence for a failure.
	longestStop = 100 * time.Millisecond
	// spareShare is the part of the spare CPU that they get, and leastShare the part
	// of all of it that they get on a full machine.
	spareShare, leastShare = 1.0 / 3, 0.05
	// spareEvery is how often the spare CPU is measured. The kernel counts it in 10 ms.
	spareEvery = 250 * time.Millisecond
	// Their share also grows with time, and is the whole machine after these.
	startsWithin, exitsWithin = 2 * time.Minute, yieldFor
)

// budget shares out the CPU of background processes. It is pure.
type budget struct {
	cores float64
	// spare is the cores that the rest of the machine lately left.
	spare float64
	// owed is the CPU that they have used beyond their share.
	owed time.Duration
}

// charge returns how long to stop processes that have used some CPU in the time
// elapsed, when they have had the part overdue of the time that they may take.
func (b *budget) charge(used, elapsed time.Duration, overdue float64) time.Duration {
	share := max(spareShare*b.spare, b.cores*max(leastShare, overdue))
	b.owed = max(b.owed+used-time.Duration(share*float64(elapsed)), 0)
	if overdue >= 1 {
		b.owed = 0
	}
	return min(time.Duration(float64(b.owed)/share), longestStop)
}

// background returns the processes that serve nobody while another version does, and
// how long they may take. One that runs all its modules may be sent a request before
// the node hears of the cut, so it is never among them. The caller holds mu.
func (s *Supervisor) background() (processes []*process, within time.Duration) {
	within = startsWithin
	for _, v := range s.versions {
		retired := errors.Is(context.Cause(v.ctx), errRetired)
		starting := v.orders.Stage == control.Starting && len(s.orders.Versions) > 1 && v.ctx.Err() == nil
		for _, sl := range v.slots {
			switch {
			case sl.process == nil:
			case retired:
				processes, within = append(processes, sl.process), exitsWithin
			case starting && !sl.ready():
				processes = append(processes, sl.process)
			}
		}
	}
	return processes, within
}

// throttle holds the background processes to their budget, until there are none.
func (s *Supervisor) throttle() {
	b := budget{cores: s.config.Machine.Cores}
	seen := map[*process]time.Duration{}
	began := time.Now()
	charged, measured, busy := began, began, s.CPU()
	for {
		s.mu.Lock()
		processes, within := s.background()
		s.throttling = len(processes) > 0
		s.mu.Unlock()
		if len(processes) == 0 {
			return
		}
		var used time.Duration
		for _, p := range processes {
			total := cpuOf(p.cmd.Process.Pid)
			if before, known := seen[p]; known {
				used += max(total-before, 0)
			}
			seen[p] = total
		}
		now := time.Now()
		if busy += used; now.Sub(measured) >= spareEvery {
			total := s.CPU()
			b.spare = b.cores - (total-busy).Seconds()/now.Sub(measured).Seconds()
			measured, busy = now, total
		}
		stop := b.charge(used, now.Sub(charged), now.Sub(began).Seconds()/within.Seconds())
		if charged = now; stop > slice/4 {
			signalAll(processes, syscall.SIGSTOP)
			time.Sleep(stop)
			signalAll(processes, syscall.SIGCONT)
		}
		time.Sleep(slice)
	}
}

func signalAll(processes []*process, signal syscall.Signal) {
	for _, p := range processes {
		_ = p.cmd.Process.Signal(signal) // it may have exited
	}
}
