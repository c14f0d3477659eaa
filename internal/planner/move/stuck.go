package move

import (
	"github.com/placewell/placewell/internal/clock"
	"github.com/placewell/placewell/internal/planner/layout"
)

// detour breaks a deadlock, in which each machine waits for memory that is held by
// some module's only replica. It lodges such modules in other machines' spare
// memory, but only if that makes room for a wanted module. So each detour ends in
// a start that is never undone, and there are finitely many.
func (v *mover) detour() bool {
	for _, blocked := range v.machines {
		lodgings, freed := v.findLodgings(blocked)
		useful := blocked.Draining && freed > 0
		for module := range blocked.Want.Minus(blocked.Held).Minus(v.postponed).All() {
			spec := &v.rules.Modules[module]
			useful = useful || v.copies[module] < spec.Limit && v.rules.Memory(blocked.Held)-freed+spec.Memory <= blocked.Memory
		}
		if !useful {
			continue
		}
		for i, modules := range lodgings {
			for module := range modules.All() {
				v.hold(v.machines[i], module)
				v.machines[i].lodgers.Add(module)
				blocked.lodgers.Remove(module)
			}
		}
		return true
	}
	return false
}

// findLodgings finds other machines for as much as it can of what m does not want,
// largest first and each in the tightest gap. It returns them by machine, and the
// memory that m would gain.
func (v *mover) findLodgings(m *Machine) (lodgings []layout.Set, freed int64) {
	surplus := m.Held.Minus(m.Want)
	if surplus.Empty() {
		return nil, 0
	}
	lodgings = make([]layout.Set, len(v.machines))
	for _, module := range v.rules.LargestFirst(surplus) {
		best, fullest := -1, int64(0)
		for i, host := range v.machines {
			if host.Draining || host.Held.Has(module) || v.copies[module] >= v.rules.Modules[module].Limit {
				continue
			}
			after := host.Held.Or(lodgings[i]).Or(layout.SetOf(module))
			if memory := v.rules.Memory(after); memory > fullest && v.rules.Fits(host.Class, after) {
				best, fullest = i, memory
			}
		}
		if best >= 0 {
			lodgings[best].Add(module)
			freed += v.rules.Modules[module].Memory
		}
	}
	return lodgings, freed
}

// handOver moves a module that allows one replica off a draining machine. It has
// to stop before it can start again, so its calls are refused meanwhile.
func (v *mover) handOver() {
	for _, m := range v.machines {
		for module := range m.Held.All() {
			if m.Draining && v.rules.Modules[module].Limit == 1 && v.wanted[module] > 0 {
				v.withdraw(m, layout.SetOf(module))
			}
		}
	}
}

// Rehearse runs the move to wants on copies of the machines, with every start and
// stop taking one round, and shows them to watch after each. It returns what each
// would hold at the end, or when the move could go no further without losing a module.
func Rehearse(rules *layout.Rules, machines []*Machine, wants []layout.Set, pace Pace, watch func([]*Machine)) []layout.Set {
	const maxRounds = 500
	copies := make([]*Machine, len(machines))
	for i, m := range machines {
		copies[i] = &Machine{Class: m.Class, Memory: m.Memory, Want: wants[i], Held: m.Want, Serving: m.Want, Running: m.Want, Occupied: m.Want}
	}
	for now, moving := clock.Time(0), true; moving && now < clock.Time(maxRounds*Linger); now = now.Add(Linger) {
		stuck := Advance(rules, copies, pace, now).Stuck
		watch(copies)
		moving = false
		for _, m := range copies {
			m.Running, m.Occupied = m.Held, m.Held
			moving = moving || !stuck && !m.Arrived()
		}
	}
	reached := make([]layout.Set, len(copies))
	for i, m := range copies {
		reached[i] = m.Held
	}
	return reached
}
