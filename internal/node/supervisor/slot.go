package supervisor

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/cluster/control"
)

const (
	firstBackoff   = 50 * time.Millisecond
	longestBackoff = 5 * time.Second
	// A process that got as far as serving waits at most servedBackoff. One bad request may
	// have ended it, and the others wait only a few seconds for a replica.
	servedBackoff = 400 * time.Millisecond
	// A process that has run for steadyAfter is restarted without a wait again.
	steadyAfter = 30 * time.Second
	// outgrownPause is the planner's time to give other orders for a process that has outgrown its trusted sizes.
	outgrownPause = time.Second
)

// slot is a place for one process, which is restarted until the slot is dropped.
type slot struct {
	name    string
	version *version
	// wanted is the slot as it was last ordered. It stays when the slot is dropped.
	wanted  control.Slot
	process *process // nil between runs
	// predecessor is a replaced process that is finishing its requests beside its successor, or nil.
	predecessor *process
	// runs counts the processes that have yet to be reaped.
	runs    sync.WaitGroup
	crashes int
	exits   int // the crashes that no signal caused
	// lastExit describes the latest of those.
	lastExit *control.Exit
	// failedStarts counts the crashes in which no process began.
	failedStarts int
	// outsideKills counts those in which the process was killed neither by the node nor for lack of memory.
	outsideKills int
	lastCrash    time.Time
	problem      string
	// served is set if the process that has just exited was ready.
	served bool
	// replacing is set from the order to replace the process until its successor is ready.
	replacing bool
	// doubted is set while the process gets no lease, since a module of it may have been started elsewhere.
	doubted bool
	// outgrown is set once a process has been killed for holding more than its trusted sizes.
	outgrown bool
	// reassigned holds a token when the slot's modules have changed, which may have cured it.
	reassigned chan struct{}
	ctx        context.Context // ends when it is dropped
	drop       context.CancelCauseFunc
}

func (s *Supervisor) addSlot(v *version, name string) *slot {
	ctx, drop := context.WithCancelCause(v.ctx)
	sl := &slot{name: name, version: v, ctx: ctx, drop: drop, reassigned: make(chan struct{}, 1)}
	v.slots[name] = sl
	binary, hash, trusted := v.binary, v.orders.Release.Binary, v.orders.Stage == control.Starting
	s.running.Go(func() {
		s.keepRunning(ctx, sl, binary, hash, trusted)
		sl.runs.Wait()
		s.change(func() { delete(v.slots, name) })
	})
	return sl
}

// keepRunning starts the slot's process again and again. Trusted spares the first start the check of its binary,
// which a rollout has just hashed. A process that is restarted is always checked, since damage may be why.
func (s *Supervisor) keepRunning(ctx context.Context, sl *slot, binary, hash string, trusted bool) {
	version, backoff := sl.version.number.Load, sleep.Backoff{First: firstBackoff, Longest: longestBackoff}
	for check := !trusted; ctx.Err() == nil; check = true {
		if check && !s.obtain(ctx, sl.version, hash) {
			return
		}
		began := time.Now()
		err := s.runOnce(sl, version, binary)
		if ctx.Err() != nil {
			return
		}
		if err == nil {
			backoff.Reset()
			continue
		}
		if errors.Is(err, errOutgrown) {
			sleep.AtMost(ctx, outgrownPause, sl.reassigned)
			continue
		}
		slog.Error("a process has crashed", "version", version(), "slot", sl.name, "cause", err)
		s.change(func() {
			sl.crashes++
			if errors.Is(err, errCannotStart) {
				sl.failedStarts++
			}
			if errors.Is(err, errOutsideKill) {
				sl.outsideKills++
			}
			sl.lastCrash = time.Now()
			sl.problem = err.Error()
			if sl.served {
				backoff.Shorten(servedBackoff)
				sl.served = false
			}
		})
		if time.Since(began) > steadyAfter {
			backoff.Reset()
		}
		select {
		case <-time.After(backoff.Next()):
		case <-sl.reassigned:
			backoff.Reset()
		case <-ctx.Done():
		}
	}
}

var (
	errCannotStart = errors.New("cannot start the binary")
	errNoRoom      = errors.New("the node killed the process, since the host has no memory for it beside the serving version; lower --module-memory-mib")
	errOutgrown    = errors.New("its modules hold more than their trusted sizes")
	errOutsideKill = errors.New("and not for lack of memory")
)

// runOnce runs a process until it gives up the slot, and returns why it exited, or nil if it was replaced.
func (s *Supervisor) runOnce(sl *slot, version func() control.Version, binary string) error {
	p, err := s.start(version, binary, sl.version.lock, sl.version.library, sl.version.settings)
	if err != nil {
		return fmt.Errorf("%w: %w", errCannotStart, err)
	}
	s.change(func() { sl.process = p })
	running, exited := context.WithCancel(context.Background())
	s.running.Go(func() { s.stopWhenDropped(running, p, sl) })
	s.running.Go(func() { s.stopWhenReplaced(running, p) })
	sl.runs.Go(func() {
		cause := p.wait()
		exited()
		s.change(func() { s.reap(sl, p, cause) })
	})
	return <-p.vacated
}

// reap records a process's exit. The caller holds s.mu.
func (s *Supervisor) reap(sl *slot, p *process, cause error) {
	s.exitedCPU += p.cmd.ProcessState.UserTime() + p.cmd.ProcessState.SystemTime()
	if p == sl.predecessor {
		sl.predecessor = nil
		return
	}
	sl.served = !p.replaced && sl.ready()
	sl.process = nil
	switch {
	case p.replaced:
		cause = nil
	case sl.ctx.Err() != nil:
	case p.outgrown:
		cause, sl.outgrown = errOutgrown, true
	case p.crowdedOut:
		cause = errNoRoom
	case s.killedFromOutside(p):
		cause = fmt.Errorf("%w, %w", cause, errOutsideKill)
	case p.cmd.ProcessState.ExitCode() > 0:
		sl.exits++
		sl.lastExit = &control.Exit{Module: p.exitReason.blame(sl.version.code, sl.wanted.Modules), Cause: cause.Error()}
	}
	p.vacated <- cause
}

// processes returns those of the slot that are alive.
func (sl *slot) processes() []*process {
	return slices.DeleteFunc([]*process{sl.process, sl.predecessor}, func(p *process) bool { return p == nil })
}

// ready reports whether the slot's process runs its modules and no others. It goes by
// the orders, since a process that is freeing memory may not get to say that it is busy.
func (sl *slot) ready() bool {
	status := sl.process.reported()
	if sl.ctx.Err() != nil || len(status.Busy) > 0 {
		return false
	}
	wanted := sl.wanted.Modules
	unwanted := func(m control.ModuleStatus) bool { return !slices.Contains(wanted, m.Module) }
	return len(status.Running) == len(wanted) && !slices.ContainsFunc(status.Running, unwanted)
}

// quiet reports whether no work of the slot is to be waited for. A process that is stopping follows
// no orders, so only its exit shows that.
func (sl *slot) quiet(v *version) (quiet, stirred bool) {
	for _, p := range sl.processes() {
		said := p.reported()
		if p.replaced || sl.ctx.Err() != nil || !said.Quiet || said.Round != 0 && said.Round != v.orders.Round {
			return false, false
		}
		stirred = stirred || said.Stirred
	}
	return true, stirred
}

// slotStatus describes a slot, and ends its replacement if the successor is ready. The caller holds s.mu.
func (s *Supervisor) slotStatus(sl *slot) control.ProcessStatus {
	status := control.ProcessStatus{Problem: sl.problem}
	if sl.process != nil {
		status = sl.process.status()
		sl.replacing = sl.replacing && (sl.process.replaced || !sl.ready())
	}
	status.Slot, status.Crashes, status.Exits, status.LastExit = sl.name, sl.crashes, sl.exits, sl.lastExit
	status.FailedStarts, status.OutsideKills = sl.failedStarts, sl.outsideKills
	status.LastCrash, status.Outgrown = sl.lastCrash, sl.outgrown && sl.wanted.Together
	status.Sick, status.Replacing = s.sickness(sl), sl.replacing
	return status
}
