package planner

import (
	"fmt"

	"github.com/placewell/placewell/internal/planner/layout"
)

// probeCopies is the most machines that measure one module, so that a slow or
// stuck machine holds nothing up.
const probeCopies = 3

// probe gives each idle machine one module of unknown size. Nothing else runs
// there meanwhile, so a module that fits a machine at all cannot overfill it.
// Sizes from another version are not trusted: any module may have grown.
func (p *Planner) probe() {
	p.problem = nil
	copies := make([]int, len(p.rules.Modules))
	var allowed layout.Set
	for _, m := range p.members {
		allowed = allowed.Or(p.rules.Classes[m.Class].Allowed)
		for module := range m.Want.And(p.unsized).All() {
			copies[module]++
		}
	}
	for module := range p.unsized.Minus(allowed).All() {
		if declared := p.program.Modules[module]; len(p.members) > 0 {
			p.problem = fmt.Errorf("no machine has the label %q that module %s requires", declared.Label, declared.Name)
		}
	}
	if len(p.members) == 1 {
		p.probeAlone(p.members[0])
		return
	}
	for _, m := range p.members {
		if !m.Want.And(p.unsized).Empty() {
			continue
		}
		next := p.nextProbe(m, copies)
		if next < 0 {
			continue
		}
		if m.Occupied.Empty() && m.Held.Empty() {
			m.Aim(layout.SetOf(next))
			copies[next]++
		} else {
			m.Aim(layout.Set{})
		}
	}
}

// probeAlone measures on a fleet of one, where all modules must fit together
// anyway. It adds one at a time, and stops as soon as they cannot.
func (p *Planner) probeAlone(m *machine) {
	sized := p.rules.Everything().Minus(p.unsized)
	if need := p.rules.Memory(sized); need > m.Memory {
		p.problem = fmt.Errorf("the modules measured so far hold %.1f MiB, but the only machine gives a version %.1f MiB; add machines or memory", float64(need)/(1<<20), float64(m.Memory)/(1<<20))
		m.Aim(layout.Set{})
		return
	}
	if next := p.nextProbe(m, make([]int, len(p.rules.Modules))); next >= 0 && m.Want.And(p.unsized).Empty() {
		m.Aim(m.Want.Or(layout.SetOf(next)))
	}
}

// nextProbe picks the module that fewest machines are measuring, and of those the
// slowest to start in the last version. It returns -1 if m has nothing to do.
func (p *Planner) nextProbe(m *machine, copies []int) int {
	next := -1
	for module := range p.mayProbe(m).All() {
		spec := &p.rules.Modules[module]
		if copies[module] >= min(probeCopies, spec.Limit) {
			continue
		}
		if next < 0 || copies[module] < copies[next] || copies[module] == copies[next] && spec.Start > p.rules.Modules[next].Start {
			next = module
		}
	}
	return next
}

// mayProbe returns the unsized modules that m may run, and that no much larger
// machine may. One that only a large machine can hold must not be tried on a small.
func (p *Planner) mayProbe(m *machine) layout.Set {
	const about = 0.9
	class := p.rules.Classes[m.Class]
	modules := class.Allowed.And(p.unsized)
	for _, other := range p.rules.Classes {
		if float64(class.Memory) < about*float64(other.Memory) {
			modules = modules.Minus(other.Allowed)
		}
	}
	return modules
}
