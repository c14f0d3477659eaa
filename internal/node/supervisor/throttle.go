package supervisor

import (
	"context"
	"errors"
	"slices"
	"syscall"
	"time"

	"github.com/placewell/placewell/internal/cluster/control"
)

// A module's open and Close are the user's code, and cannot be paced from inside. So the node
// charges the CPU of a version that is starting or leaving to its budget, and stops those
// processes with a signal while the budget rests.
const (
	// slice is how long they run between two looks at their CPU.
	slice = 3 * time.Millisecond
	// Processes that have used under idleShare of a core for idleTime are waiting for something.
	// They are looked at once in idleSlice, since every wake-up is costly on a virtual machine.
	idleShare, idleTime, idleSlice = 0.05, 50 * time.Millisecond, 15 * time.Millisecond
	// watchEvery is how often processes are charged if none of them may be stopped.
	watchEvery = 100 * time.Millisecond
	// Even with no budget, a starting process gets a slice after startingStop, so that it keeps its
	// connections. One that is leaving has deadlines to close its modules by. It gets a slice
	// after leavingStop, and is left alone after leavingTime.
	startingStop, leavingStop, leavingTime = time.Second, 150 * time.Millisecond, 30 * time.Second
)

// background is the processes that serve nobody while another version does.
type background struct {
	// All are charged, and those that are stoppable may be stopped for up to longestStop at a time.
	all, stoppable []*process
	longestStop    time.Duration
}

func (s *Supervisor) startsBesideAnother(v *version) bool {
	return v.orders.Stage == control.Starting && len(s.orders.Versions) > 1 && v.ctx.Err() == nil
}

// noteLeaving records when a version became a standby, or was retired. A standby that a rollback
// wakes is no longer leaving. The caller holds mu.
func (s *Supervisor) noteLeaving(v *version) {
	retired := errors.Is(context.Cause(v.ctx), errRetired)
	switch {
	case !retired && (v.ctx.Err() != nil || s.stage(v) != control.Standby || v.orders.Wake != 0):
		v.leavingSince = time.Time{}
	case v.leavingSince.IsZero() || retired != v.retired:
		v.leavingSince = time.Now()
	}
	v.retired = retired
}

// leaving reports whether a version's exit is paced. One that another waits for has only
// seconds to close its modules before it is killed, so it is not.
func (v *version) leaving() bool { return time.Since(v.leavingSince) < leavingTime && v.grace == 0 }

// background returns the work of this moment. A starting process that runs all its modules may be
// sent a request before the node hears of the cut, so it is never stopped. The caller holds mu.
func (s *Supervisor) background() background {
	b := background{longestStop: startingStop}
	for _, v := range s.versions {
		leaving := v.leaving()
		if !leaving && !s.startsBesideAnother(v) {
			continue
		}
		for _, sl := range v.slots {
			if sl.process == nil {
				continue
			}
			b.all = append(b.all, sl.process)
			if leaving || !sl.ready() {
				b.stoppable = append(b.stoppable, sl.process)
			}
			if leaving {
				b.longestStop = leavingStop
			}
		}
	}
	return b
}

// throttle holds the background processes to the budget, until there are none.
func (s *Supervisor) throttle() {
	var (
		seen            map[*process]time.Duration
		stopped         []*process
		looked, ran     time.Time // when they were last looked at, and last running
		worked, resumed time.Time // when they last did work or may have been given some, and were last continued
	)
	for {
		s.mu.Lock()
		b := s.background()
		s.throttling = len(b.all) > 0
		s.mu.Unlock()
		if len(b.all) == 0 {
			stopOnly(nil, stopped)
			return
		}
		var used time.Duration
		seen, used = usedSince(seen, b.all)
		s.budget.Spend(used)
		now := time.Now()
		if len(stopped) > 0 || used.Seconds() > idleShare*now.Sub(looked).Seconds() {
			worked = now
		}
		if len(stopped) == 0 {
			ran = now
		}
		looked = now

		wait := watchEvery
		if len(b.stoppable) > 0 {
			wait = min(s.budget.Rest(), b.longestStop-now.Sub(ran))
		}
		if wait <= 0 || now.Sub(resumed) < slice {
			if len(stopped) > 0 {
				resumed = now
			}
			b.stoppable, wait = nil, slice
			if now.Sub(worked) > idleTime {
				wait = idleSlice
			}
		}
		if len(stopped) > 0 && b.longestStop == startingStop {
			// A process that takes memory as it goes on must find some free, however long it has rested.
			s.reserve.Expect()
		}
		stopped = stopOnly(b.stoppable, stopped)
		select {
		case <-time.After(wait):
		case <-s.changed:
			worked = time.Now()
		}
	}
}

// usedSince reads the CPU time of processes. It returns what they have used since the readings before.
func usedSince(before map[*process]time.Duration, processes []*process) (now map[*process]time.Duration, used time.Duration) {
	now = map[*process]time.Duration{}
	for _, p := range processes {
		now[p] = cpuOf(p.cmd.Process.Pid)
		if was, known := before[p]; known {
			used += max(now[p]-was, 0)
		}
	}
	return now, used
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
