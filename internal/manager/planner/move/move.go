// Package move takes a fleet from the modules that it runs to those that it
// should, in steps that are each safe:
//
//   - a module starts only where there is memory, counting all that still holds
//     some, and only within its replica limit, counting every copy;
//   - a module leaves routing only while enough other replicas serve;
//   - it stops only Linger after it left routing, when no caller still sends to it.
package move

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/manager/planner/layout"
)

const (
	// Linger is how long a module runs on after it has left routing.
	Linger = 1500 * time.Millisecond
	// overdue is how long one machine may hold up the others.
	overdue = 45 * time.Second
	// drainPatience is how long a draining machine keeps a module that is short of replicas. It then
	// gives it up if half as many serve, since a node that is stopping would soon take all that it runs away at once.
	drainPatience = 20 * time.Second
)

// Pace says how fast a move may go.
type Pace struct {
	// Live is set once the version may have requests. Before that nothing waits.
	Live bool
	// Paused takes nothing more out of routing.
	Paused bool
	// Share is the part of the machines, and of each module's replicas, that may be
	// out of service at once.
	Share float64
	// Staggered lets only Share of each kind's machines change at once, even if they
	// only start modules: that takes CPU from the requests that they are serving.
	Staggered bool
	// Cordon sends a machine no work during its turn in a staggered move.
	Cordon bool
	// Before is each module's replicas when the move began.
	Before []int
	// Saturated holds the modules that are short of capacity. They give up none that
	// they will need, and machines that add to it go first.
	Saturated layout.Set
	// Elsewhere counts, by module, replicas that may run on machines out of reach.
	Elsewhere []int
}

// Result is what one Advance did.
type Result struct {
	Starts int
	// Stuck is set if the move is unfinished, and waiting will not help.
	Stuck bool
}

// mover holds the counts for one Advance.
type mover struct {
	Pace
	rules    *layout.Rules
	now      clock.Time
	machines []*Machine
	// By module: machines that hold memory for it, that serve it, and that want it.
	copies, serving, wanted []int
	changing, starts        int
	// placed holds the modules that serve on a machine that wants them. While spare
	// memory is needed to get others there, these get no more replicas: postponed.
	placed, postponed layout.Set
	// stalled is set once the machines whose turn it is can do nothing more.
	stalled bool
	acted   bool
}

// Advance takes every step that is safe now.
func Advance(rules *layout.Rules, machines []*Machine, pace Pace, now clock.Time) Result {
	n := len(rules.Modules)
	v := &mover{
		Pace: pace, rules: rules, now: now, machines: machines,
		copies: make([]int, n), serving: make([]int, n), wanted: make([]int, n),
	}
	copy(v.copies, pace.Elsewhere)
	for _, m := range machines {
		count(v.copies, m.Held.Or(m.Occupied), 1)
		count(v.serving, m.Routed(), 1)
		count(v.wanted, m.Want, 1)
		v.placed = v.placed.Or(m.Routed().And(m.goal()))
	}
	if pace.Live && v.placed != rules.Everything() && rules.Tight() {
		v.postponed = v.placed
	}
	unfinished := false
	for _, m := range machines {
		if m.drainAt = cmp.Or(m.drainAt, now); !m.Draining {
			m.drainAt = 0
		}
		if m.Arrived() {
			m.toldAt = 0
			continue
		}
		if m.toldAt == 0 {
			m.toldAt = now
		}
		v.finish(m)
		m.begun = m.begun || !v.Staggered || m.Held.Empty() || m.Draining
		if m.begun {
			v.start(m)
		}
		if v.awaited(m) {
			v.changing++
		}
		unfinished = unfinished || !m.Arrived()
	}
	if v.Staggered && !v.Paused {
		v.admit()
	}
	if v.Paused || !unfinished {
		return Result{Starts: v.starts}
	}
	v.withdrawAll(v.floor)
	if v.stalled = v.idle(); v.stalled && v.Staggered {
		v.admit()
	}
	// When nothing else can happen, safety margins give way, though never the last replica.
	if v.idle() {
		v.withdrawAll(func(module int) int { return max(1, v.floor(module)-1) })
	}
	if v.idle() {
		v.withdrawAll(func(int) int { return 1 })
	}
	if v.idle() && !v.detour() {
		v.postponed = layout.Set{}
		for _, m := range machines {
			m.waypoint = layout.Set{}
			v.start(m)
		}
	}
	if v.idle() {
		v.handOver()
	}
	return Result{Starts: v.starts, Stuck: v.idle() && !slices.ContainsFunc(machines, (*Machine).Changing)}
}

// awaited reports whether m is changing, and is not so late that it may never finish.
func (v *mover) awaited(m *Machine) bool {
	return m.Changing() && v.now.Sub(m.toldAt) < overdue
}

func (v *mover) idle() bool { return !v.acted && v.changing == 0 }

func count(counts []int, modules layout.Set, by int) {
	for m := range modules.All() {
		counts[m] += by
	}
}

func (v *mover) serve(m *Machine, modules layout.Set) {
	if modules != m.Serving {
		count(v.serving, m.Routed(), -1)
		m.Serving, v.acted = modules, true
		count(v.serving, m.Routed(), 1)
	}
}

// finish stops what has lingered, and routes to what has started.
func (v *mover) finish(m *Machine) {
	m.leaving = m.leaving.Minus(m.goal())
	if !m.leaving.Empty() && v.now >= m.stopAt {
		m.Held, m.leaving, v.acted = m.Held.Minus(m.leaving), layout.Set{}, true
	}
	if m.cordoned {
		if v.start(m); v.staysCordoned(m) {
			return
		}
	}
	started := m.Held.Minus(m.leaving).And(m.Running)
	if m.Held.Minus(m.Running).Empty() {
		v.serve(m, m.Serving.Or(started))
		return
	}
	// Each change of shape is sent to the whole fleet, so only a module that no one
	// serves is announced before the rest have started.
	for module := range started.Minus(m.Serving).All() {
		if v.Live && v.serving[module] == 0 {
			v.serve(m, m.Serving.Or(layout.SetOf(module)))
		}
	}
}

// start starts the missing modules that there is room for, scarce ones first.
func (v *mover) start(m *Machine) {
	missing := m.goal().Minus(m.Held).Minus(m.Occupied).Minus(v.postponed)
	for _, scarce := range []bool{true, false} {
		for module := range missing.Minus(m.Held).All() {
			if (v.serving[module] < 2) == scarce && v.hasRoom(m, module) {
				v.hold(m, module)
			}
		}
	}
	if m.waypoint.Minus(m.Held).Empty() {
		m.waypoint = layout.Set{}
	}
}

func (v *mover) hasRoom(m *Machine, module int) bool {
	taken := m.Held.Or(m.Occupied)
	spec := &v.rules.Modules[module]
	return !taken.Has(module) && v.copies[module] < spec.Limit && v.rules.Memory(taken)+spec.Memory <= m.Memory
}

func (v *mover) hold(m *Machine, module int) {
	m.Held.Add(module)
	m.toldAt = v.now
	v.copies[module]++
	v.starts++
	v.acted = true
}

// floor returns the replicas of a module that must go on serving.
func (v *mover) floor(module int) int {
	usual := v.wanted[module]
	if v.Before != nil {
		usual = min(usual, v.Before[module])
	}
	if v.Saturated.Has(module) {
		return max(1, usual)
	}
	return max(1, int(math.Round(float64(usual)*(1-v.Share))))
}

// withdrawAll takes unwanted modules out of routing, on as many machines as the
// budget allows. In a staggered move, a machine first starts all that it has room for.
func (v *mover) withdrawAll(floor func(module int) int) {
	budget := max(1, int(v.Share*float64(len(v.machines))))
	for _, m := range v.machines {
		if v.awaited(m) && m.Serving.Minus(m.Want).Empty() && m.Serving != m.Want {
			budget--
		}
	}
	order := v.machines
	if !v.Saturated.Empty() {
		relief := func(m *Machine) int { return m.Want.Minus(m.Held).And(v.Saturated).Len() }
		order = slices.SortedStableFunc(slices.Values(order), func(a, b *Machine) int { return relief(b) - relief(a) })
	}
	for _, m := range drainingFirst(order) {
		surplus := m.Held.Minus(m.goal()).Minus(m.leaving)
		short := !m.Want.Minus(m.Held).Empty()
		hurried := m.Draining || short && !v.Staggered && m.leaving.Empty()
		if surplus.Empty() || !m.begun || v.Live && (m.Changing() && !hurried || short && budget <= 0) {
			continue
		}
		var out layout.Set
		routed := m.Routed()
		for module := range surplus.All() {
			if m.lodgers.Has(module) && !v.placed.Has(module) {
				continue
			}
			least := floor(module)
			if m.Draining && v.now.Sub(m.drainAt) >= drainPatience && !v.Saturated.Has(module) {
				least = max(1, least/2)
			}
			if !v.Live || !routed.Has(module) || v.serving[module] > least {
				out.Add(module)
			}
		}
		if !out.Empty() {
			v.withdraw(m, out)
			if short {
				budget--
			}
		}
	}
}

// drainingFirst puts the draining machines ahead of the others. Otherwise those would use up
// each replica that a module can spare, and a drain would wait for the end of the whole move.
func drainingFirst(machines []*Machine) []*Machine {
	draining := func(m *Machine) bool { return m.Draining }
	if !slices.ContainsFunc(machines, draining) {
		return machines
	}
	first := slices.DeleteFunc(slices.Clone(machines), func(m *Machine) bool { return !m.Draining })
	return append(first, slices.DeleteFunc(slices.Clone(machines), draining)...)
}

func (v *mover) withdraw(m *Machine, modules layout.Set) {
	v.acted, m.toldAt = true, v.now
	m.lodgers = m.lodgers.Minus(modules)
	v.serve(m, m.Serving.Minus(modules))
	if !v.Live && modules.Minus(m.Occupied).Empty() {
		m.Held = m.Held.Minus(modules)
		return
	}
	m.leaving, m.stopAt = m.leaving.Or(modules), v.now.Add(Linger)
}
