package supervisor

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"syscall"
	"time"

	"github.com/placewell/placewell/internal/base/cores"
	"github.com/placewell/placewell/internal/cluster/control"
)

// Idle priority does not hide a version that is starting or exiting. A container's
// or a hypervisor's quota counts that time too, and then stops the whole machine for
// tens of milliseconds. So such processes are stopped and continued in short slices,
// which leaves most of the spare CPU unused.
const (
	throttleSlice = 3 * time.Millisecond
	// Processes that have used under idleShare of a core for idleTime are waiting for something.
	// They are looked at once in idleSlice, since every wake-up is costly on a virtual machine.
	idleShare, idleTime, idleSlice = 0.05, 50 * time.Millisecond, 15 * time.Millisecond
	// maxStop is well under the time in which a peer takes silence for a failure.
	maxStop = 100 * time.Millisecond
	// They get what is spare beyond headroom of the machine, since a host stalls one that is over about
	// two thirds busy. On a fuller machine they get minShare of it.
	headroom, minShare = 0.35, 0.04
	// They work up to that, with as much again as they have used so far in each rampTime.
	// So a little work is spread evenly, and a lot takes only some seconds longer.
	rampTime = 10 * time.Second
	// Whatever is spare beyond quietSpare of the machine is theirs at once.
	quietSpare = 0.65
	// Their share also grows with the square of the time for which they have been held to it,
	// and is the whole machine after these. Time in which they wait for something else earns no burst.
	startsWithin, exitsWithin = 90 * time.Second, 30 * time.Second
)

// cpuBudget shares out the CPU of one start or one exit of a version. It is pure.
type cpuBudget struct {
	cores float64
	// held is how long their work has taken at its share, and within how long it may take.
	held, within time.Duration
	// spare is the cores that the rest of the machine lately left.
	spare float64
	// spent is the CPU that they have used, and owed the part that was beyond their share.
	spent, owed time.Duration
}

// charge returns how long to stop processes that have used some CPU in the time elapsed.
func (b *cpuBudget) charge(used, elapsed time.Duration) time.Duration {
	b.spent += used
	overdue := b.held.Seconds() / b.within.Seconds()
	earned := min(b.spare-headroom*b.cores, b.spent.Seconds()/rampTime.Seconds())
	share := max(earned, b.spare-quietSpare*b.cores, b.cores*max(minShare, overdue*overdue))
	b.held += time.Duration(float64(used) / share)
	b.owed = max(b.owed+used-time.Duration(share*float64(elapsed)), 0)
	if overdue >= 1 {
		b.owed = 0
	}
	return min(time.Duration(float64(b.owed)/share), maxStop)
}

func (s *Supervisor) startsBesideAnother(v *version) bool {
	return v.orders.Stage == control.Starting && len(s.orders.Versions) > 1 && v.ctx.Err() == nil
}

// background returns the processes that serve nobody while another version does, and
// their budget, which lasts through all the rounds in which modules are started. One
// that runs all its modules may be sent a request before the node hears of the cut, so
// it is never among them. The caller holds mu.
func (s *Supervisor) background() (processes []*process, b *cpuBudget) {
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
				v.budget = &cpuBudget{cores: s.config.Machine.Cores, within: within}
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
		worked  time.Time // when they last did work, or may have been given some
	)
	charged, spare := time.Now(), cores.Spare{Cores: s.config.Machine.Cores, Busy: s.CPU}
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
		b.spare = spare.After(now, used)
		stop := b.charge(used, now.Sub(charged))
		if joined || stopped != nil || used.Seconds() > idleShare*now.Sub(charged).Seconds() {
			worked = now
		}
		if charged = now; joined {
			// Orders reach all machines at once, and their slices should not coincide.
			stop = max(stop, rand.N(maxStop))
		}
		if stopped == nil && stop > throttleSlice/4 {
			until = now.Add(stop)
		}
		wait := until.Sub(now)
		if wait <= 0 {
			if processes, wait = nil, throttleSlice; now.Sub(worked) > idleTime {
				wait = idleSlice
			}
		}
		stopped = stopOnly(processes, stopped)
		select {
		case <-time.After(wait):
		case <-s.changed:
			worked = time.Now()
		}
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
