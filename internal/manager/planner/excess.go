package planner

import (
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/manager/planner/layout"
)

// forfeited returns the modules with a limit on their replicas that an absent machine has had to give up.
func (p *Planner) forfeited(m *machine) (modules layout.Set) {
	for module := range m.former.Minus(m.Held).All() {
		if !m.here && p.program.Modules[module].MaxReplicas > 0 {
			modules.Add(module)
		}
	}
	return modules
}

// dropExcess stops at once the copies beyond a module's MaxReplicas that have no place in the layout. A machine
// that this planner has never seen is taken with all that it runs, which may have moved while it was away.
func (p *Planner) dropExcess() {
	for module, declared := range p.program.Modules {
		if declared.MaxReplicas == 0 || !p.placed {
			continue
		}
		excess := -declared.MaxReplicas
		for _, m := range p.present {
			if m.Held.Has(module) {
				excess++
			}
		}
		for _, m := range p.present {
			if excess > 0 && m.Held.Has(module) && !m.Want.Has(module) {
				m.Held.Remove(module)
				m.Serving.Remove(module)
				excess--
			}
		}
	}
}

// The layout says where modules are going, and not where they are. So the log also lists every copy that
// counts against a replica limit, and a new leader counts the same ones on the machines that it has not heard.

// limitedCopies is the modules with a replica limit that a machine is told to run, and the others that it may still be running.
type limitedCopies struct{ held, stopping layout.Set }

func (p *Planner) copiesOn(m *machine) limitedCopies {
	copies := limitedCopies{held: m.Held.And(p.limited)}
	if _, silent := p.controls.Silent[m.Name]; m.here || silent && p.leased(m) {
		copies.stopping = m.Occupied.And(p.limited).Minus(m.Held)
	}
	return copies
}

func (p *Planner) leased(m *machine) bool { return p.now.Sub(m.seenAt) < p.controls.Lease }

// noteCopies has any change of those copies logged.
func (p *Planner) noteCopies() {
	for _, m := range p.all {
		if copies := p.copiesOn(m); copies != m.limited {
			m.limited = copies
			p.revision++
		}
	}
}

// A module with MaxReplicas(1) may keep in memory what it alone writes. So once a copy has been started on
// one node, no earlier copy may work again. The log names that node, for the sake of later leaders.

// holder is such a node. Nodes can have a machine's name by turns, each with a copy of its own.
type holder struct {
	name string
	// incarnation is 0 if it is not known.
	incarnation control.Incarnation
}

// dropSuperseded stops the copies of such a module on every node but its holder.
// A namesake with no copy, such as a node that has restarted, takes the holder's place.
func (p *Planner) dropSuperseded() {
	for module, h := range p.holders {
		for _, m := range p.all {
			namesake := m.here && h.incarnation != 0 && m.incarnation != h.incarnation
			if m.Name != h.name || namesake && m.Occupied.Has(module) {
				m.Held.Remove(module)
				m.Serving.Remove(module)
			}
		}
	}
}

// noteHolders records where such modules have been started since dropSuperseded.
func (p *Planner) noteHolders() {
	for module, declared := range p.program.Modules {
		if declared.MaxReplicas != 1 {
			continue
		}
		last := p.holders[module]
		for _, m := range p.present {
			if h := (holder{m.Name, m.incarnation}); m.Held.Has(module) && h != last {
				p.holders[module] = h
				p.revision++
			}
		}
	}
}

// knownHolders returns Plan.Holders.
func (p *Planner) knownHolders() (known map[int]control.Incarnation) {
	for module, h := range p.holders {
		if h.incarnation == 0 {
			continue
		}
		if known == nil {
			known = map[int]control.Incarnation{}
		}
		known[module] = h.incarnation
	}
	return known
}
