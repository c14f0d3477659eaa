package move

import (
	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/manager/planner/layout"
)

// Machine is one machine's progress. Serving is always a part of Held.
type Machine struct {
	Name, Zone string
	Class      int
	Memory     int64
	// Draining is set if it belongs to no class, and should end up empty.
	Draining bool

	// Want is where it is going, Held what it has been told to run, and Serving
	// what it is sent work for.
	Want, Held, Serving layout.Set
	// Running is what it reports as running, and Occupied adds what is starting or
	// stopping.
	Running, Occupied layout.Set

	leaving layout.Set // out of routing, and to be stopped at stopAt
	stopAt  clock.Time
	toldAt  clock.Time // since when it has been changing, without a new order
	drainAt clock.Time // when it began to drain, or 0
	lodgers layout.Set // held for another machine, which is making room
	// waypoint, unless empty, is what it must run before it goes on to Want.
	waypoint layout.Set
	// origin is what it served when the move began, and begun is set once it has had its turn.
	origin  layout.Set
	begun   bool
	detours int
	// cordoned is set while it is kept out of routing for its turn.
	cordoned bool
}

// Arrived reports whether the machine runs and serves just what it should.
func (m *Machine) Arrived() bool {
	return m.Held == m.Want && m.Serving == m.Want && m.Running == m.Want && m.Occupied == m.Want
}

// Aim sets where the machine is going, and ends any detour through it.
func (m *Machine) Aim(want layout.Set) {
	m.Want, m.lodgers, m.waypoint, m.detours = want, layout.Set{}, layout.Set{}, 0
	m.origin, m.begun, m.cordoned = m.Serving, false, false
}

func (m *Machine) goal() layout.Set {
	if m.waypoint.Empty() {
		return m.Want
	}
	return m.waypoint
}

// Changing reports whether something that it was told to do is still under way.
func (m *Machine) Changing() bool {
	return !m.leaving.Empty() || m.Running != m.Held || m.Occupied != m.Held
}

// Routed returns the modules that calls can reach here: none, while the machine
// lacks a part of its shape.
func (m *Machine) Routed() layout.Set {
	if !m.Serving.Minus(m.Running).Empty() {
		return layout.Set{}
	}
	return m.Serving
}
