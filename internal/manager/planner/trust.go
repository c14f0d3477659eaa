package planner

import (
	"cmp"
	"slices"

	"github.com/placewell/placewell/internal/base/release"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/manager/planner/layout"
)

// Most releases change no module's size by enough to matter, and measuring modules one at a time is
// slow. So a new version first trusts the last one's sizes: each machine opens all its modules
// together, and reports their heap. A heap that matches confirms those sizes. One that does not
// ends the trust, and the modules that are still unconfirmed are measured.
//
// Sizes are never adjusted to a heap, so small changes add up over releases until they are measured.

const (
	// A heap may differ by one part in heapTolerance of the machine's memory for modules, or by leastTolerance,
	// which allows for its connections. Both are well within the room that a node leaves for garbage.
	heapTolerance, leastTolerance = 50, 8 << 20
)

// mayTrust reports whether every module has an earlier size, the build can report a heap, and the modules can open together.
func (p *Planner) mayTrust() bool {
	return p.program.Release > release.OldestBuild && !slices.Contains(p.hints, 0) && !p.peaks
}

// peaksWhileOpening reports whether memory ran out on trust although no module has grown. It would do so again for the next version.
func (p *Planner) peaksWhileOpening() bool {
	for module, hint := range p.hints {
		if float64(p.measured[module]) > regrowth*float64(hint)+noise {
			return false
		}
	}
	return p.peaks
}

// ForRollback returns the state with the sizes of the version before, which are the likelier ones for a build that has served earlier.
func (s *State) ForRollback() *State {
	back := *s
	back.Modules = slices.Clone(s.Modules)
	for i, module := range s.Modules {
		back.Modules[i].Memory = cmp.Or(module.Hint, module.Memory)
	}
	return &back
}

// likelyMemory returns what some modules hold, going by the last version for those without a size.
func (p *Planner) likelyMemory(modules layout.Set) (bytes int64) {
	for module := range modules.All() {
		bytes += cmp.Or(p.measured[module], p.hints[module])
	}
	return bytes
}

func (m *machine) tolerance() int64 { return max(m.Memory/heapTolerance, leastTolerance) }

// startOnTrust gives each empty machine the modules that it ran in the last version.
func (p *Planner) startOnTrust() {
	for _, m := range p.members {
		modules := p.earlier[m.Name].And(p.rules.Classes[m.Class].Allowed)
		if m.Want.Empty() && m.failed.Empty() && p.rules.Fits(m.Class, modules) && p.likelyMemory(modules) <= m.Memory+m.tolerance() {
			m.Aim(modules)
		}
	}
}

// stillOpening returns the modules that some member is to run, and does not yet.
func (p *Planner) stillOpening() (modules layout.Set) {
	for _, m := range p.members {
		modules = modules.Or(m.Held.Minus(m.Running))
	}
	return modules
}

// checkHeap takes in a process whose modules opened together, and reports whether that has confirmed a size.
func (p *Planner) checkHeap(m *machine, process *control.ProcessStatus, running layout.Set) (confirmed bool) {
	if !p.trusting || p.placed {
		return false
	}
	likely := p.likelyMemory(running)
	switch {
	case process.Outgrown || process.Crashes > process.Exits+process.OutsideKills+process.FailedStarts:
		p.distrust("a process on %s ran out of memory", m.Name)
		p.peaks = process.Outgrown
	case process.Heap == 0 || running.And(p.unsized).Empty():
	case max(process.Heap-likely, likely-process.Heap) > m.tolerance():
		p.distrust("the modules on %s hold %d MiB, where the last version's held %d", m.Name, process.Heap>>20, likely>>20)
	default:
		for module := range running.And(p.unsized).All() {
			p.measure(module, p.hints[module])
		}
		return true
	}
	return false
}

// distrust empties the machines that have a module without a size. The version has had no request, so nothing need linger.
func (p *Planner) distrust(format string, args ...any) {
	p.note("measuring modules one at a time, since "+format, args...)
	p.trusting, p.probedAt = false, p.now
	for _, m := range p.all {
		if !m.Want.Or(m.Held).And(p.unsized).Empty() {
			m.Held, m.Serving = layout.Set{}, layout.Set{}
			m.Aim(layout.Set{})
		}
	}
}
