package supervisor

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"syscall"
	"time"

	"github.com/placewell/placewell/internal/control"
	"github.com/placewell/placewell/internal/sleep"
)

// Idle priority does not hide a version that is starting or exiting. A container's
// or a hypervisor's quota counts that time too, and then stops the whole machine for
// tens of milliseconds. So such processes are stopped and continued in short slices,
// which leaves most of the spare CPU unused.
const (
	slice = 3 * time.Millisecond
	// longestStop is well under the time in which a peer takes silence for a failure.
	longestStop = 100 * time.Millisecond
	// spareShare is the most of the spare CPU that they get, and leastShare the part
	// of all of it that they get on a full machine.
	spareShare, leastShare = 0.5, 0.03
	// They work up to that, with as much again as they have used so far in each rampTime.
	// So a little work is spread thin, and a lot takes only a few seconds longer.
	rampTime = 3 * time.Second
	// spareEvery is how often the spare CPU is measured.
	spareEvery = 250 * time.Millisecond
	// Their share also grows with the time for which they have been held to it, and is the
	// whole machine after these. Time in which they wait for something else earns no burst.
	startsWithin, exitsWithin = 90 * time.Second, 30 * time.Second
)

// budget shares out the CPU of one start or one exit of a version. It is pure.
type budget struct {
	cores float64
	// held is how long their work has taken at its share, and within how long it may take.
	held, within time.Duration
	// spare is the cores that the rest of the machine lately left.
	spare float64
	// spent is the CPU that they have used, and owed the part that was beyond their share.
	spent, owed time.Duration
}

// charge returns how long to stop processes that have used some CPU in the time elapsed.
func (b *budget) charge(used, elapsed time.Duration) time.Duration {
	b.spent += used
	overdue := b.held.Seconds() / b.within.Seconds()
	share := max(min(spareShare*b.spare, b.spent.Seconds()/rampTime.Seconds()), b.cores*max(leastShare, overdue))
	b.held += time.Duration(float64(used) / share)
	b.owed = max(b.owed+used-time.Duration(share*float64(elapsed)), 0)
	if overdue >= 1 {
		b.owed = 0
	}
	return min(time.Duration(float64(b.owed)/share), longestStop)
}

func (s *Supervisor) startsBesideAnother(v *version) bool {
	return v.orders.Stage == control.Starting && len(s.orders.Versions) > 1 && v.ctx.Err() == nil
}

// background returns the processes that serve nobody while another version does, and
// their budget, which lasts through all the rounds in which modules are started. One
// that runs all its modules may be sent a request before the node hears of the cut, so
// it is never among them. The caller holds mu.
func (s *Supervisor) background() (processes []*process, b *budget) {
	for _, v := range s.versions {
		retired := errors.Is(context.Cause(v.ctx), errRetired)
		starting := s.startsBesideAnother(v)
		for _, sl := range v.slots {
			if sl.process == nil || !retired && (!starting || sl.ready()) {
				continue
			}
			within := startsWithin
			if retired {
				within = exitsWithin
			}
			if v.budget == nil || v.budget.within != within {
				v.budget = &budget{cores: s.config.Machine.Cores, within: within}
			}
			if processes = append(processes, sl.process); b == nil || retired {
				b = v.budget
			}
		}
	}
	return processes, b
}

// throttle holds the background processes to their budget, until there are none.
// No other goroutine charges a budget.
func (s *Supervisor) throttle() {
	var (
		seen    map[*process]time.Duration
		stopped []*process
		until   time.Time // when they go on
	)
	charged, measured, busy := time.Now(), time.Now(), s.CPU()
	for {
		s.mu.Lock()
		processes, b := s.background()
		s.throttling = len(processes) > 0
		s.mu.Unlock()
		if len(processes) == 0 {
			stopOnly(nil, stopped)
			return
		}
		var used time.Duration
		var joined bool
		seen, used, joined = usedSince(seen, processes)
		now := time.Now()
		if busy += used; now.Sub(measured) >= spareEvery {
			total := s.CPU()
			b.spare = b.cores - (total-busy).Seconds()/now.Sub(measured).Seconds()
			measured, busy = now, total
		}
		stop := b.charge(used, now.Sub(charged))
		if charged = now; joined {
			// Orders reach all machines at once, and their slices should not coincide.
			stop = max(stop, rand.N(longestStop))
		}
		if stopped == nil && stop > slice/4 {
			until = now.Add(stop)
		}
		wait := until.Sub(now)
		if wait <= 0 {
			processes, wait = nil, slice
		}
		stopped = stopOnly(processes, stopped)
		sleep.AtMost(context.Background(), wait, s.changed)
	}
}

// usedSince reads the CPU time of processes. It returns what they have used since the
// readings before, and whether any is not among those.
func usedSince(before map[*process]time.Duration, processes []*process) (now map[*process]time.Duration, used time.Duration, joined bool) {
	now = map[*process]time.Duration{}
	for _, p := range processes {
		now[p] = cpuOf(p.cmd.Process.Pid)
		if was, known := before[p]; known {
			used += max(now[p]-was, 0)
		} else {
			joined = true
		}
	}
	return now, used, joined
}

// stopOnly stops processes, and returns them. Any others that were stopped go on.
func stopOnly(processes, stopped []*process) []*process {
	signal := func(all, but []*process, signal syscall.Signal) {
		for _, p := range all {
			if !slices.Contains(but, p) {
				_ = p.cmd.Process.Signal(signal) // it may have exited
			}
		}
	}
	signal(processes, stopped, syscall.SIGSTOP)
	signal(stopped, processes, syscall.SIGCONT)
	return processes
}
