package supervisor

import (
	"log/slog"
	"slices"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/cluster/control"
)

// A machine that returns may have changed, and so may the cluster. These keep it from running what it no longer should.

// withoutUnlabelled returns a slot without the modules that require a label which this machine lacks. A plan
// keeps the slots of an absent machine, and orders may come before the planner has seen how that returned.
func (s *Supervisor) withoutUnlabelled(program *control.Program, wanted control.Slot) control.Slot {
	for i, module := range slices.Backward(wanted.Modules) {
		if module >= len(program.Modules) {
			continue
		}
		if label := program.Modules[module].Label; label == "" || slices.Contains(s.config.Machine.Labels, label) {
			continue
		}
		wanted.Modules = slices.Concat(wanted.Modules[:i], wanted.Modules[i+1:])
		if i < len(wanted.Sizes) {
			wanted.Sizes = slices.Concat(wanted.Sizes[:i], wanted.Sizes[i+1:])
		}
	}
	return wanted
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
			_ = p.cmd.Process.Kill() // it may have exited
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
	return module < len(modules) && modules[module].MaxReplicas > 0
}

// leasedUntil returns the lease of a slot's processes. After a doubt they get it back only once
// they have given up any limited module that is no longer theirs. The caller holds s.mu.
func (s *Supervisor) leasedUntil(v *version, sl *slot) clock.Time {
	lost := func(m control.ModuleStatus) bool {
		return m.Module >= 0 && v.limits(m.Module) && (sl.ctx.Err() != nil || !slices.Contains(sl.wanted.Modules, m.Module))
	}
	if s.doubting {
		sl.doubted = sl.doubted || slices.ContainsFunc(sl.wanted.Modules, v.limits)
	} else if sl.doubted {
		sl.doubted = sl.process != nil && slices.ContainsFunc(sl.process.lastWord().Running, lost)
	}
	if sl.doubted {
		return 0
	}
	return s.rights.LeasedUntil(v.number.Load())
}
