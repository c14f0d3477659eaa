package move

import (
	"github.com/placewell/placewell/internal/clock"
	"github.com/placewell/placewell/internal/planner/layout"
)

// detour breaks a deadlock, in which each machine waits for memory held by a
// module's only replica, by lodging such a module on a machine that lacks nothing.
// The copy there is unwanted, so it goes once the module has reached its own
// place. Machines that lack nothing never become blocked, so detours end.
func (v *mover) detour() bool {
	for _, blocked := range v.machines {
		if blocked.Want.Minus(blocked.Held).Empty() && !blocked.Draining {
			continue
		}
		for module := range blocked.Held.Minus(blocked.Want).All() {
			for _, host := range v.machines {
				if v.canLodge(host, module) {
					v.hold(host, module)
					host.lodgers.Add(module)
					return true
				}
			}
		}
	}
	return false
}

func (v *mover) canLodge(host *Machine, module int) bool {
	return !host.Draining && host.Want.Minus(host.Held).Empty() && v.hasRoom(host, module) &&
		v.rules.Fits(host.Class, host.Held.Or(layout.SetOf(module)))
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

// Rehearse returns what each machine would hold if the move to wants were run to
// its end, or until it could go no further without losing a module.
func Rehearse(rules *layout.Rules, machines []*Machine, wants []layout.Set) []layout.Set {
	const maxRounds = 500
	copies := make([]*Machine, len(machines))
	for i, m := range machines {
		copies[i] = &Machine{Class: m.Class, Memory: m.Memory, Want: wants[i], Held: m.Want, Serving: m.Want, Running: m.Want, Occupied: m.Want}
	}
	for now, moving := clock.Time(0), true; moving && now < clock.Time(maxRounds*Linger); now = now.Add(Linger) {
		stuck := Advance(rules, copies, Pace{Live: true, Share: 1}, now).Stuck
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
