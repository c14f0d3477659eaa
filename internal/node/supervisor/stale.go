package supervisor

import (
	"log/slog"
	"slices"
	"time"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/cluster/control"
)

// A machine that returns may have changed, and so may the cluster. These keep it from running what it no longer should.

// withoutUnlabelled returns a slot without the modules that require a label which this machine lacks. A plan
// keeps the slots of an absent machine, and orders may come before the planner has seen how that returned.
func (s *Supervisor) withoutUnlabelled(program *control.Program, wanted control.Slot) control.Slot {
	return wanted.Without(func(module int) bool {
		if module >= len(program.Modules) {
			return false
		}
		label := program.Modules[module].Label
		return label != "" && !slices.Contains(s.config.Machine.Labels, label)
	})
}

// Evict ends a version at once and forgets it, because its number now names another build.
// Its processes cannot be left to close: they would have that build's lease, calls and writes.
func (s *Supervisor) Evict(number control.Version) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.orders.Versions = slices.DeleteFunc(slices.Clone(s.orders.Versions), func(v control.VersionOrders) bool { return v.Version == number })
	v := s.versions[number]
	if v == nil {
		return
	}
	slog.Warn("killing a version whose number the managers have given to another build", "version", number)
	delete(s.versions, number)
	v.unorder()
	v.drop(nil)
	for _, sl := range v.slots {
		for _, p := range sl.processes() {
			p.kill()
		}
	}
}

// Doubt says whether the orders may be from before a lapse of the lease, in which a module that limits
// its replicas may have been started elsewhere. A process with such a module has no lease meanwhile.
func (s *Supervisor) Doubt(doubting bool) {
	s.change(func() { s.doubting = doubting })
}

// limits reports whether a module of the version limits its replicas.
func (v *version) limits(module int) bool {
	modules := v.orders.Release.Program.Modules
	return module >= 0 && module < len(modules) && modules[module].MaxReplicas > 0
}

// unleasedClose is how long a limited module that has moved may keep its process's other modules from working.
const unleasedClose = 5 * time.Second

// leasedUntil returns the lease of a slot's processes. After a doubt they get it back only once any limited
// module that is no longer theirs has closed, since its successor may be at work. The caller holds s.mu.
func (s *Supervisor) leasedUntil(v *version, sl *slot) clock.Time {
	p := sl.process
	lost := func(module int) bool {
		return v.limits(module) && (sl.ctx.Err() != nil || !slices.Contains(sl.wanted.Modules, module))
	}
	holdsLost := func() bool { return p != nil && p.holds(lost) }
	if s.doubting {
		sl.doubted = sl.doubted || slices.ContainsFunc(sl.wanted.Modules, v.limits) || holdsLost()
	} else if sl.doubted = sl.doubted && holdsLost(); sl.doubted && !p.hurried {
		p.hurried = true
		time.AfterFunc(min(unleasedClose, s.closeTimeout), func() { s.endIfDoubted(sl, p) })
	}
	if sl.doubted {
		return 0
	}
	return s.rights.LeasedUntil(v.number.Load())
}

// endIfDoubted kills a process that still goes without a lease for the sake of a module that has not closed.
func (s *Supervisor) endIfDoubted(sl *slot, p *process) {
	s.change(func() {
		if p.hurried = false; sl.process == p && sl.doubted && !s.doubting && sl.ctx.Err() == nil {
			slog.Warn("killing a process whose limited module has moved, and has not closed", "pid", p.cmd.Process.Pid)
			p.replaced = true
			p.kill()
		}
	})
}
