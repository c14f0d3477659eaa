package move

import "github.com/placewell/placewell/internal/manager/planner/layout"

// cordon takes all of a machine's modules out of routing for its turn, if they can spare it.
// No call then waits for a core that is starting modules, and the fleet has no shapes but
// those that it leaves and those that it reaches.
// It reports whether the turn may begin. One that cannot be cordoned waits while others can.
func (v *mover) cordon(m *Machine) bool {
	if m.Want.Minus(m.Held).Empty() {
		return true
	}
	for module := range m.Routed().All() {
		if v.serving[module] <= max(2, v.floor(module)) {
			return v.stalled
		}
	}
	m.cordoned = true
	v.withdraw(m, m.Held.Minus(m.Want).Minus(m.leaving))
	v.serve(m, layout.Set{})
	return true
}

// staysCordoned reports whether m should still be sent no work. Its cordon ends once it
// has done all that it can by itself, and at once if the move is paused or a module that
// it runs has become scarce.
func (v *mover) staysCordoned(m *Machine) bool {
	m.cordoned = m.cordoned && !v.Paused && v.awaited(m)
	for module := range m.Held.Minus(m.leaving).And(m.Running).All() {
		m.cordoned = m.cordoned && v.serving[module] >= 2
	}
	return m.cordoned
}
