package supervisor

import (
	"context"
	"errors"
	"os"
	"os/signal"
	"slices"
	"syscall"
	"time"

	"github.com/placewell/placewell/internal/cluster/control"
)

// The node charges the CPU of a version that is starting or leaving to its budget. A module's open is the user's code, and cannot
// be paced from inside, so the node stops a starting process with a signal while the budget rests.
//
// Invariant: a process that may write is neither stopped nor starved, since its lease and its writes run by the clock.
const (
	// slice is how long they run once they are continued.
	slice = 3 * time.Millisecond
	// They mostly wait for something, and every wake-up is costly on a virtual machine. So the node
	// does not poll them. The kernel sends it alarmSignal when one has used another alarmEvery of CPU.
	alarmSignal, alarmEvery = syscall.SIGVTALRM, time.Millisecond
	// watchEvery is how often processes are charged otherwise.
	watchEvery = 100 * time.Millisecond
	// Even with no budget, a starting process gets a slice after startingStop, so that it keeps its
	// connections. One that is leaving may free another step of memory after leavingStop, and all of it after leavingTime.
	startingStop, leavingStop, leavingTime = time.Second, 150 * time.Millisecond, 30 * time.Second
)

// background is the processes that serve nobody while another version does.
type background struct {
	// All are charged, and those that are stoppable may be stopped for up to longestStop at a time.
	all, stoppable []*process
	longestStop    time.Duration
	// patient are those that no request is about to need.
	patient []*process
}

func (s *Supervisor) startsBesideAnother(v *version) bool {
	return v.orders.Stage == control.Starting && len(s.orders.Versions) > 1 && v.ctx.Err() == nil
}

// awaitsCut is startsBesideAnother, unless the lease has told of the cut before the orders have.
func (s *Supervisor) awaitsCut(v *version) bool {
	return s.startsBesideAnother(v) && s.rights.Newer.Version < v.orders.Version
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
			if !leaving && !sl.ready() {
				b.stoppable = append(b.stoppable, sl.process)
			}
			if !leaving && s.awaitsCut(v) && !v.orders.Mirror.Running() { // Copies of requests are timed.
				b.patient = append(b.patient, sl.process)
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
		stopped, idle []*process
		ran, resumed  time.Time // when they were last running, and last continued
		guarded       time.Time
	)
	watched, worked := alarms{}, make(chan os.Signal, 1)
	signal.Notify(worked, alarmSignal)
	defer signal.Stop(worked)
	for {
		s.mu.Lock()
		b := s.background()
		s.throttling = len(b.all) > 0
		s.mu.Unlock()
		alarmed := watched.setOnly(b.stoppable)
		s.charge()
		if !s.usesIdleClass || !s.budget.IdleSuffices() {
			b.patient = nil
		}
		idle = switchOnly(b.patient, idle, (*process).setIdle)
		if len(b.all) == 0 {
			switchOnly(nil, stopped, (*process).setStopped)
			s.reserve.SetStopped(false)
			return
		}
		now := time.Now()
		if now.Sub(guarded) >= guardEvery {
			guarded = now
			s.guardMemory()
		}
		if len(stopped) == 0 {
			ran = now
			s.guardTrust()
		}
		wait := watchEvery
		if len(b.stoppable) > 0 {
			wait = min(s.budget.Rest(), b.longestStop-now.Sub(ran))
		}
		if wait <= 0 && len(stopped) > 0 {
			resumed = now
		}
		switch {
		case now.Sub(resumed) < slice:
			b.stoppable, wait = nil, slice-now.Sub(resumed)
		case wait <= 0 && alarmed:
			b.stoppable, wait = nil, watchEvery
		case wait <= 0:
			b.stoppable, wait = nil, slice
		}
		s.reserve.SetStopped(len(b.stoppable) > 0)
		stopped = switchOnly(b.stoppable, stopped, (*process).setStopped)
		select {
		case <-time.After(wait):
		case <-worked:
		case <-s.changed:
		}
	}
}

// alarms holds the function that ends each process's alarm, or nil if it could be given none.
type alarms map[*process]func()

// setOnly gives processes alarms, and ends all others. It reports whether each has one.
func (a alarms) setOnly(processes []*process) bool {
	for p, stop := range a {
		if slices.Contains(processes, p) {
			continue
		}
		delete(a, p)
		if stop != nil {
			stop()
		}
	}
	for _, p := range processes {
		if _, tried := a[p]; !tried {
			a[p] = setAlarm(p.cmd.Process.Pid, alarmEvery)
		}
	}
	return !slices.ContainsFunc(processes, func(p *process) bool { return a[p] == nil })
}

// charge has the budget pay for what the background processes have used since its last call.
func (s *Supervisor) charge() {
	var used, usedIdle time.Duration
	s.mu.Lock()
	before := s.charged
	s.charged = map[*process]time.Duration{}
	for _, p := range s.background().all {
		s.charged[p] = p.cpu()
		if was, known := before[p]; known && p.idle.Load() {
			usedIdle += s.charged[p] - was
		} else if known {
			used += s.charged[p] - was
		}
	}
	s.mu.Unlock()
	s.budget.Spend(used)
	s.budget.SpendIdle(usedIdle)
}

// awaitTurn returns once a process may do some more work, as the throttle would let it.
func (s *Supervisor) awaitTurn(ctx context.Context, p *process) {
	s.mu.Lock()
	b := s.background()
	s.mu.Unlock()
	if slices.Contains(b.all, p) {
		ctx, cancel := context.WithTimeout(ctx, b.longestStop)
		defer cancel()
		s.charge()
		s.budget.Wait(ctx)
	}
}

// switchOnly turns a state on for processes, and returns them. It turns it off for any others that had it before.
func switchOnly(processes, before []*process, set func(*process, bool)) []*process {
	for _, p := range slices.Concat(processes, before) {
		if on := slices.Contains(processes, p); on != slices.Contains(before, p) {
			set(p, on)
		}
	}
	return processes
}

func (p *process) setStopped(stopped bool) {
	what := syscall.SIGCONT
	if stopped {
		what = syscall.SIGSTOP
	}
	_ = p.cmd.Process.Signal(what) // it may have exited
}
