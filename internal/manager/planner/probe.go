package planner

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/placewell/placewell/internal/manager/planner/layout"
)

const (
	// probeCopies is the most machines that measure one module, so that a slow or
	// stuck machine holds nothing up.
	probeCopies = 3
	// growthRoom is how many times its earlier size must be free for a module to be
	// measured beside others. A third of the machine must be free as well.
	growthRoom = 4
	// inPlacePatience is how long a module waits, after the last was measured, for a
	// machine that is going to run it anyway.
	inPlacePatience = 5 * time.Second
	// slowedPatience takes its place while a machine that measures is giving way to requests. Another
	// would be no quicker, and would have to drop its own modules and start them again.
	slowedPatience = 2 * time.Minute
)

// probe gives each idle machine one module of unknown size. Nothing else runs
// there meanwhile, so a module that fits a machine at all cannot overfill it.
//
// Sizes from another version are only hints, since any module may have grown. They
// let most modules be measured where they will stay, beside others.
func (p *Planner) probe() {
	p.problem = p.rules.CheckIsolated()
	if p.problem != nil {
		return
	}
	if p.trusting {
		p.startOnTrust()
	}
	copies := make([]int, len(p.rules.Modules))
	var allowed layout.Set
	p.sound = make([]bool, len(p.rules.Classes))
	for _, m := range p.members {
		p.sound[m.Class] = p.sound[m.Class] || m.failed.Empty()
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
	patient := p.patient()
	var started []*machine
	for _, m := range p.members {
		// One that is closing a module of unknown size has unknown room.
		if !m.Want.Or(m.Occupied).And(p.unsized).Empty() {
			continue
		}
		if own := p.nextInPlace(m, copies); own >= 0 {
			m.Aim(m.Want.Or(layout.SetOf(own)))
			copies[own]++
			continue
		}
		next := p.nextProbe(m, copies)
		if next < 0 || patient && p.awaitsItsPlace(next, copies) {
			continue
		}
		switch {
		case m.Occupied.Empty() && m.Held.Empty():
			m.Aim(layout.SetOf(next))
			copies[next]++
		case p.hints[next] == 0:
			m.Aim(layout.Set{})
		default:
			started = append(started, m)
		}
	}
	emptied := p.emptyFewest(started, copies, patient)
	if patient && !slices.ContainsFunc(p.unsized.List(), func(module int) bool { return copies[module] == 0 }) {
		p.startAhead(emptied)
	}
}

// emptyFewest empties machines for the modules that can be measured only alone, and returns them. Whatever a
// machine drops it must start again, so those that have started least go first, and no more than are needed.
func (p *Planner) emptyFewest(machines []*machine, copies []int, patient bool) (emptied []*machine) {
	slices.SortStableFunc(machines, func(a, b *machine) int { return cmp.Compare(p.rules.Memory(a.Want), p.rules.Memory(b.Want)) })
	for _, m := range machines {
		if next := p.nextProbe(m, copies); next >= 0 && (!patient || !p.awaitsItsPlace(next, copies)) {
			if !m.Want.Empty() {
				p.note("machine %s drops %d modules, to measure %s alone", m.Name, m.Want.Len(), p.rules.Modules[next].Name)
			}
			m.Aim(layout.Set{})
			copies[next]++
			emptied = append(emptied, m)
		}
	}
	return emptied
}

// patient reports whether modules should go on waiting for the machines that ran them in the last version.
func (p *Planner) patient() bool {
	if p.now.Sub(p.probedAt) > slowedPatience {
		return false
	}
	return p.now.Sub(p.probedAt) <= inPlacePatience || slices.ContainsFunc(p.members, func(m *machine) bool {
		return m.slowedAt != 0 && p.now.Sub(m.slowedAt) <= inPlacePatience && !m.Want.And(p.unsized).Empty()
	})
}

// startAhead lets machines with nothing left to measure start, all at once, those of
// their earlier modules whose size is known.
func (p *Planner) startAhead(emptied []*machine) {
	for _, m := range p.members {
		ahead := m.Want.Or(p.earlier[m.Name].Minus(p.unsized))
		if ahead != m.Want && !slices.Contains(emptied, m) && m.Want.And(p.unsized).Empty() && p.rules.Fits(m.Class, ahead) {
			m.Aim(ahead)
		}
	}
}

// nextInPlace picks the largest module that m ran in the last version and has ample
// room to measure, or returns -1.
func (p *Planner) nextInPlace(m *machine, copies []int) int {
	taken := m.Want.Or(m.Held).Or(m.Occupied)
	free, next := m.Memory-p.rules.Memory(taken), -1
	for module := range p.earlier[m.Name].And(p.mayProbe(m)).All() {
		roomy := taken.Empty() || free >= max(growthRoom*p.hints[module], m.Memory/3)
		if !roomy || copies[module] >= min(probeCopies, p.rules.Modules[module].Limit) {
			continue
		}
		if next < 0 || copies[module] < copies[next] || copies[module] == copies[next] && p.hints[module] > p.hints[next] {
			next = module
		}
	}
	return next
}

// awaitsItsPlace reports whether a module is being measured, or soon may be, on a
// machine that ran it in the last version.
func (p *Planner) awaitsItsPlace(module int, copies []int) bool {
	if p.hints[module] == 0 {
		return false
	}
	return copies[module] > 0 || slices.ContainsFunc(p.members, func(m *machine) bool {
		earlier := p.earlier[m.Name]
		return earlier.Has(module) && !m.Want.And(p.unsized).Empty() && m.failed.Empty()
	})
}

// probeAlone measures on a fleet of one, where all modules must fit together
// anyway. It adds one at a time, and stops as soon as they cannot.
func (p *Planner) probeAlone(m *machine) {
	sized := p.rules.Everything().Minus(p.unsized)
	if !p.doubtUntil(mostDoubt, func() bool { return p.rules.Memory(sized) < m.Memory }) {
		need := p.rules.Memory(sized)
		p.problem = fmt.Errorf("the modules measured so far hold %.1f MiB, but the only machine gives a version %.1f MiB; add machines or memory",
			float64(need)/(1<<20), float64(m.Memory)/(1<<20))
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

// mayProbe returns the unsized modules that m may run, and that no better machine may. One on
// which nothing has failed is better than one on which something has. A much larger one is better
// too, since a module that only it can hold must not be tried on a small one, unless the
// module's earlier size leaves ample room.
func (p *Planner) mayProbe(m *machine) layout.Set {
	const about = 0.9
	class := p.rules.Classes[m.Class]
	modules := class.Allowed.And(p.unsized)
	for i, other := range p.rules.Classes {
		switch {
		case !p.sound[i]:
		case !m.failed.Empty():
			modules = modules.Minus(other.Allowed)
		case float64(class.Memory) < about*float64(other.Memory):
			for module := range modules.And(other.Allowed).All() {
				if hint := p.hints[module]; hint == 0 || growthRoom*hint > class.Memory {
					modules.Remove(module)
				}
			}
		}
	}
	return modules
}
