package supervisor

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/cluster/control"
)

// How long a version may take to exit, if another waits for its memory. One that has served gets
// long enough for a gentle exit.
const (
	droppedGrace = time.Second
	retiredGrace = 12 * time.Second
)

// errRetired is why a process stops when another version goes on serving.
var errRetired = errors.New("the version has been retired")

// stopWhenDropped asks a process to stop once its slot is dropped, and kills it if it
// does not. It returns when running ends, which is when the process has exited.
//
// No request is killed before its route's timeout. The time to close is counted only once
// the longest of those has passed, or the manager has found that no request is in flight.
func (s *Supervisor) stopWhenDropped(running context.Context, p *process, sl *slot) {
	select {
	case <-sl.ctx.Done():
	case <-running.Done():
		return
	}
	p.askToStop()
	if !errors.Is(context.Cause(sl.ctx), errRetired) {
		select {
		case <-sleep.AfterAwake(running, sl.version.longestRequest):
		case <-sl.version.ordered.Done():
		case <-running.Done():
		}
	}
	asked := time.Now()
	overdue := sleep.AfterAwake(running, s.closeTimeout)
	before := func(event <-chan struct{}) bool {
		select {
		case <-event:
			return true
		case <-overdue:
		case <-running.Done():
		}
		return false
	}
	if before(sl.version.inTheWay) && before(sl.version.unleased.Done()) {
		sleep.Awake(running, min(sl.version.grace, s.closeTimeout)-time.Since(asked))
	}
	if running.Err() == nil {
		slog.Error("killing a process that has not stopped in time", "version", sl.version.number.Load(), "slot", sl.name)
		p.kill()
	}
}

// wasDropped reports whether the version is no longer ordered, and never served.
func (v *version) wasDropped() bool {
	return v.ordered.Err() != nil && v.orders.Stage == control.Starting
}

// noteUnleased lets a version that is no longer ordered be hurried, once the managers have ended its time to close. The caller holds s.mu.
func (s *Supervisor) noteUnleased(v *version) {
	if number := v.number.Load(); v.wasDropped() || number < s.rights.Floor || s.rights.LeasedUntil(number) == 0 {
		v.unlease()
	}
}

// makeRoom hurries the exit of the versions that are no longer ordered. They have no request in flight,
// and an open function, background work or Close that hangs must not hold up the next version.
// The dropped go first, since that may be room enough.
func (s *Supervisor) makeRoom() {
	someDropped := slices.ContainsFunc(slices.Collect(maps.Values(s.versions)), (*version).wasDropped)
	for _, v := range s.versions {
		if v.ordered.Err() == nil || someDropped && !v.wasDropped() {
			continue
		}
		select {
		case <-v.inTheWay:
		default:
			v.grace = retiredGrace
			if v.wasDropped() {
				v.grace = droppedGrace
			}
			close(v.inTheWay)
		}
	}
}
