package move

import (
	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/manager/planner/layout"
)

// maxDetours bounds the detours of one machine in one move.
const maxDetours = 20

// detour breaks a deadlock, in which each machine waits for memory that is held by
// some module's only replica. It makes room for the largest missing module that it
// can, by lodging others in other machines' spare memory. Only unwanted or smaller
// modules give way, so each detour leaves the fleet nearer its end.
func (v *mover) detour() bool {
	var missing layout.Set
	for _, m := range v.machines {
		missing = missing.Or(m.Want.Minus(m.Held))
	}
	for _, module := range v.rules.LargestFirst(missing.Minus(v.postponed)) {
		for _, m := range v.machines {
			if m.Want.Has(module) && !m.Held.Has(module) && m.detours < maxDetours &&
				v.copies[module] < v.rules.Modules[module].Limit && v.makeRoom(m, module) {
				return true
			}
		}
	}
	return false
}

// makeRoom lodges enough of m's modules elsewhere for it to start module, if it can.
func (v *mover) makeRoom(m *Machine, module int) bool {
	size := v.rules.Modules[module].Memory
	lodgings, kept := make([]layout.Set, len(v.machines)), m.Held
	fits := func() bool { return v.rules.Memory(kept)+size <= m.Memory }
	for _, other := range v.rules.LargestFirst(m.Held.Minus(m.Want)) {
		if v.lodge(other, lodgings) {
			kept.Remove(other)
		}
	}
	for _, other := range v.rules.LargestFirst(m.Held.And(m.Want)) {
		if !fits() && v.rules.Modules[other].Memory < size && (v.serving[other] > 1 || v.lodge(other, lodgings)) {
			kept.Remove(other)
		}
	}
	if !fits() {
		return false
	}
	for i, modules := range lodgings {
		for other := range modules.All() {
			v.hold(v.machines[i], other)
			v.machines[i].lodgers.Add(other)
		}
	}
	m.lodgers, m.waypoint = m.lodgers.And(kept), kept.Or(layout.SetOf(module))
	m.detours++
	v.acted = true
	return true
}

// lodge adds a module to the lodgings of the machine with the tightest gap for it.
func (v *mover) lodge(module int, lodgings []layout.Set) bool {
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
	}
	return best >= 0
}

// handOver moves a module that allows one replica off a draining machine. It has
// to stop before it can start again, so its calls wait meanwhile.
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
		copies[i] = &Machine{
			Class: m.Class, Memory: m.Memory, Want: wants[i], Held: m.Want,
			Serving: m.Want, Running: m.Want, Occupied: m.Want, origin: m.Want,
		}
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
