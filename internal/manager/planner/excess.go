package planner

import "github.com/placewell/placewell/internal/manager/planner/layout"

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

// A module with MaxReplicas(1) may keep in memory what it alone writes. So once a copy has been started on
// one machine, no earlier copy may work again. The log names that machine, for the sake of later leaders.

// dropSuperseded stops the copies of such a module on every machine but its holder.
func (p *Planner) dropSuperseded() {
	for module, holder := range p.holders {
		for _, m := range p.all {
			if m.Name != holder {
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
		holder := p.holders[module]
		for _, m := range p.present {
			if m.Held.Has(module) && m.Name != holder {
				p.holders[module] = m.Name
				p.revision++
			}
		}
	}
}
