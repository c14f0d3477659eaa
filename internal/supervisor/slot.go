package supervisor

import (
	"context"
	"log/slog"
	"time"

	"github.com/placewell/placewell/internal/control"
	"github.com/placewell/placewell/internal/sleep"
)

const (
	firstBackoff   = 50 * time.Millisecond
	longestBackoff = 5 * time.Second
	// A process that has run for steadyAfter is restarted without a wait again.
	steadyAfter = 30 * time.Second
)

// slot is a place for one process, which is restarted until the slot is dropped.
type slot struct {
	name    string
	orders  control.ProcessOrders
	process *process // nil between runs
	crashes int
	problem string
	drop    context.CancelFunc
}

func (s *Supervisor) addSlot(v *version, name string) *slot {
	ctx, drop := context.WithCancel(v.ctx)
	sl := &slot{name: name, drop: drop}
	v.slots[name] = sl
	number, binary := v.orders.Version, v.binary
	s.running.Go(func() {
		s.keepRunning(ctx, sl, number, binary)
		s.change(func() { delete(v.slots, name) })
	})
	return sl
}

func (s *Supervisor) keepRunning(ctx context.Context, sl *slot, version control.Version, binary string) {
	for backoff := firstBackoff; ctx.Err() == nil; backoff = min(2*backoff, longestBackoff) {
		began := time.Now()
		err := s.runOnce(ctx, sl, version, binary)
		if ctx.Err() != nil {
			return
		}
		slog.Error("a process has crashed", "version", version, "slot", sl.name, "cause", err)
		s.change(func() { sl.crashes, sl.problem = sl.crashes+1, err.Error() })
		if time.Since(began) > steadyAfter {
			backoff = firstBackoff
		}
		sleep.For(ctx, backoff)
	}
}

// runOnce runs a process until it exits, and returns why it did.
func (s *Supervisor) runOnce(ctx context.Context, sl *slot, version control.Version, binary string) error {
	p, err := s.start(ctx, version, binary)
	if err != nil {
		return err
	}
	s.change(func() { sl.process = p })
	err = p.wait()
	s.change(func() {
		s.exitedCPU += p.cmd.ProcessState.UserTime() + p.cmd.ProcessState.SystemTime()
		sl.process = nil
	})
	return err
}

// ready reports whether the slot's process runs all its modules, and is not changing any.
func (sl *slot) ready() bool {
	status := sl.process.reported()
	return len(sl.orders.Versions) > 0 && len(status.Running) >= len(sl.orders.Versions[0].Slots[0].Modules) && len(status.Busy) == 0
}

func (sl *slot) status() control.ProcessStatus {
	status := control.ProcessStatus{Problem: sl.problem}
	if sl.process != nil {
		status = sl.process.status()
	}
	status.Slot, status.Crashes = sl.name, sl.crashes
	return status
}
