package route

import (
	"slices"
	"time"

	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/cluster/control"
)

// A module can be without a replica although nothing has failed: its only one stops before it starts
// elsewhere, or its node restarts. Calls then wait until their deadlines, since a refusal would fail
// their requests. Any other call without a peer is soon refused, so that its caller can do without it.
//
// Invariant: no call waits for a module that may be waiting for it. A replica stops only when its work has ended, and so does
// a process. So until the old copy has gone, only new requests wait for the next, and the calls that are known to be Independent of it.

// longestAbsence is how long a module is awaited. After that its open function is taken to hang, or its node to be gone.
const longestAbsence = 5 * time.Minute

// untilToldToStop covers the time for which a replica runs on after it has left the routes.
const untilToldToStop = 2 * time.Second

// ErrAwaited refuses a call that is Hurried.
var ErrAwaited = outcome.Refused("the module's next replica has yet to start")

// An absence is the time for which a module has had no replica on a machine that is staying.
type absence struct {
	since time.Time
	// restarts says that its last replica was on a node that was told to stop, and failed that a process for it had a problem.
	restarts, failed bool
}

// await returns the modules whose next replica is on its way, in order, and those of them whose last has yet to stop.
func (d *Directory) await(plan control.Plan, machines []Machine) (awaited, stopping []int) {
	type signs struct{ present, coming, leaving, failing, stopping bool }
	seen := make([]signs, len(d.program.Modules))
	mark := func(module int) *signs {
		if module < 0 || module >= len(seen) { // the user's code helped to write the status
			return new(signs)
		}
		return &seen[module]
	}
	for _, m := range machines {
		for _, own := range d.seats[m.Name].own {
			for _, module := range plan.Routes.Shapes[own.shape].Modules {
				seen[module].present = seen[module].present || !m.Leaving && !m.Down
			}
		}
		for _, slot := range plan.Slots[m.Name] {
			failing := slices.ContainsFunc(m.Processes, func(p control.ProcessStatus) bool { return p.Slot == slot.Name && p.Problem != "" })
			for _, module := range slot.Modules {
				seen[module].coming, seen[module].failing = seen[module].coming || !m.Down, seen[module].failing || failing
			}
		}
		for _, p := range m.Processes {
			holds := func(module int) *signs {
				s := mark(module)
				stays := !m.Leaving && !p.Replacing && slices.ContainsFunc(plan.Slots[m.Name], func(slot control.Slot) bool {
					return slot.Name == p.Slot && slices.Contains(slot.Modules, module)
				})
				s.coming, s.stopping = s.coming || !m.Down, s.stopping || !m.Down && !stays
				return s
			}
			for _, running := range p.Running {
				s := holds(running.Module)
				s.leaving = s.leaving || m.Leaving
			}
			for _, module := range p.Busy {
				holds(module)
			}
		}
	}
	for module, s := range seen {
		if s.present {
			delete(d.absences, module)
			continue
		}
		a, known := d.absences[module]
		if !known {
			a.since = time.Now()
		}
		a.restarts, a.failed = a.restarts || s.leaving, a.failed || s.failing
		d.absences[module] = a
		if (s.coming || a.restarts) && !a.failed && time.Since(a.since) < longestAbsence {
			if awaited = append(awaited, module); s.stopping {
				stopping = append(stopping, module)
			}
		}
	}
	return awaited, stopping
}

// Restarts returns the modules whose last replicas were on nodes that were told to stop, and since when each has been absent.
func (d *Directory) Restarts() map[int]time.Time {
	restarts := map[int]time.Time{}
	for module, a := range d.absences {
		if a.restarts && !a.failed {
			restarts[module] = a.since
		}
	}
	return restarts
}

// AwaitRestarts carries on from another directory's Restarts.
func (d *Directory) AwaitRestarts(restarts map[int]time.Time) {
	for module, since := range restarts {
		d.absences[module] = absence{since: since, restarts: true}
	}
}

// lacksModule reports whether some module has no replica among a machine's peers.
func (d *Directory) lacksModule(peers *control.Peers) bool {
	listed := make([]bool, len(d.program.Modules))
	for shape, list := range peers.ByShape {
		for _, module := range d.rings[shape].modules {
			listed[module] = listed[module] || len(list) > 0
		}
	}
	return slices.Contains(listed, false)
}

// awaits reports whether a call without a peer should wait until its deadline. A request meets early
// peers only on a machine that is behind at the cut. An open function that waited might hold up the very module that it calls.
func (t *table) awaits(target Target) bool {
	independent := target.Independent || target.Method == control.Handler
	if target.Route == control.NoRoute && !target.ForTask || !independent && slices.Contains(t.peers.Stopping, target.Module) {
		return false
	}
	return t.expects(target.Module)
}

// expects reports whether a replica of a module is on its way.
func (t *table) expects(module int) bool {
	return t.peers.Early || slices.Contains(t.peers.Awaited, module)
}

// grace returns how much longer than usual a call waits for a module that is not awaited until its last replica has stopped.
func (t *table) grace(module int) time.Duration {
	if slices.Contains(t.peers.Stopping, module) {
		return untilToldToStop
	}
	return 0
}
