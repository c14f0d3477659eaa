// Package replace decides when each sick process of one version is restarted. It is
// pure: it is handed the time and the statuses, and returns orders.
//
// Most of a module's replicas always serve. Only one, or a small share of many, is being
// replaced at a time, and its turn lasts until its successor runs. So a successor that
// cannot start stops the replacements. A fault that comes back after a restart is given
// longer and longer pauses, which hold for the whole fleet once it has come back on two
// processes. Memory that is still growing gets no pause, since the process would be killed. For
// the same reason, a process that has grown by half while it waited goes ahead without a turn.
//
// All of this is soft state. A new leader learns from the nodes which turns are under way.
package replace

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/cluster/control"
)

const (
	// replicasPerTurn is how many replicas a module needs for each that is replaced at once.
	replicasPerTurn = 20
	// warmUp is how long a turn outlasts the successor's start, so that callers can connect.
	warmUp = time.Second
	// A fault has come back if the successor has it within relapseWithin of the turn's start.
	relapseWithin = 3 * time.Minute
	// The pause before such a fault gets another turn doubles between these bounds.
	firstPause, lastPause = 10 * time.Second, 10 * time.Minute
	// peerPatience is how long a process waits for its module's other replicas to start.
	peerPatience = time.Minute
	// A process exits as soon as it has finished its requests. It has as long as their
	// timeouts allow, and then closeTime to close its modules, as when it stops for any other reason.
	closeTime = control.StopTimeout
)

// Process is a process on a machine that is up.
type Process struct {
	Machine string
	// Modules lists those that the plan gives it.
	Modules []int
	*control.ProcessStatus
}

// Fault is what processes with the same sickness have in common.
type Fault struct {
	Kind   control.SicknessKind
	Module int
}

type slot struct{ machine, name string }

type turn struct {
	control.Replacement
	// seenAt is when the turn was last seen to be under way.
	seenAt clock.Time
}

// onset is when a process was first seen to be sick, and the bytes that it held then.
type onset struct {
	at   clock.Time
	held int64
}

// backoff spaces out the turns of one slot, or of one fault.
type backoff struct {
	fault Fault
	at    clock.Time
	pause time.Duration
}

func (b backoff) next(fault Fault, now clock.Time) backoff {
	return backoff{fault, now, min(max(2*b.pause, firstPause), lastPause)}
}

// Scheduler gives the turns. The zero value is ready.
type Scheduler struct {
	// LongestRequest is the longest timeout of the program's routes and tasks.
	LongestRequest time.Duration

	turns   map[slot]turn
	onsets  map[control.Incarnation]onset
	bySlot  map[slot]backoff
	byFault map[Fault]backoff
}

// Step returns the processes whose turn begins now.
func (s *Scheduler) Step(now clock.Time, processes []Process) (begun []Process) {
	if s.turns == nil {
		s.turns, s.bySlot, s.byFault = map[slot]turn{}, map[slot]backoff{}, map[Fault]backoff{}
	}
	sick := s.observe(now, processes)
	if len(sick) == 0 {
		return nil
	}
	counts := s.count(processes)
	relapses := map[Fault]int{}
	for _, p := range sick {
		if s.relapsed(p) {
			relapses[p.fault()]++
		}
	}
	for _, p := range sick {
		fault, own := p.fault(), backoff{}
		if s.relapsed(p) {
			own = s.bySlot[p.slot()]
		}
		shared, widespread := s.byFault[fault]
		if s.stillGrowing(p) {
			shared, widespread = backoff{}, false
		}
		allowed := s.runaway(p) || counts.allow(p, now.Sub(s.onsets[p.Incarnation].at) > peerPatience)
		if !allowed || now.Sub(own.at) < own.pause || now.Sub(shared.at) < shared.pause {
			continue
		}
		if widespread || relapses[fault] > 1 && !s.stillGrowing(p) {
			s.byFault[fault] = shared.next(fault, now)
		}
		s.bySlot[p.slot()] = own.next(fault, now)
		s.turns[p.slot()] = turn{control.Replacement{Process: p.Incarnation, Drain: s.LongestRequest + closeTime}, now}
		counts.takeOut(p)
		begun = append(begun, p)
	}
	return begun
}

// Orders returns the replacements that a machine should make.
func (s *Scheduler) Orders(machine string) (orders []control.Replacement) {
	for slot, turn := range s.turns {
		if slot.machine == machine {
			orders = append(orders, turn.Replacement)
		}
	}
	slices.SortFunc(orders, func(a, b control.Replacement) int { return cmp.Compare(a.Process, b.Process) })
	return orders
}

// Widespread returns the faults that restarts have not cured, with the present pause between their turns.
func (s *Scheduler) Widespread() map[Fault]time.Duration {
	pauses := map[Fault]time.Duration{}
	for fault, b := range s.byFault {
		pauses[fault] = b.pause
	}
	return pauses
}

// observe forgets what is over, and returns the processes that wait for a turn, most urgent first.
func (s *Scheduler) observe(now clock.Time, processes []Process) (sick []Process) {
	onsets, present := map[control.Incarnation]onset{}, map[Fault]bool{}
	for _, p := range processes {
		t, hasTurn := s.turns[p.slot()]
		if p.Replacing || hasTurn && t.Process == p.Incarnation {
			t.seenAt = now
			s.turns[p.slot()] = t
		} else if p.Sick != nil && p.Incarnation != 0 {
			onsets[p.Incarnation], present[p.fault()] = cmp.Or(s.onsets[p.Incarnation], onset{now, p.Held()}), true
			sick = append(sick, p)
		}
	}
	s.onsets = onsets
	maps.DeleteFunc(s.turns, func(_ slot, t turn) bool { return now.Sub(t.seenAt) > warmUp })
	maps.DeleteFunc(s.bySlot, func(_ slot, b backoff) bool { return now.Sub(b.at) > time.Hour })
	maps.DeleteFunc(s.byFault, func(fault Fault, b backoff) bool { return !present[fault] && now.Sub(b.at) > relapseWithin })
	slices.SortStableFunc(sick, func(a, b Process) int {
		return cmp.Or(cmp.Compare(b.Grown, a.Grown), cmp.Compare(onsets[a.Incarnation].at, onsets[b.Incarnation].at))
	})
	return sick
}

// relapsed reports whether the last restart of a sick process's slot failed to cure its fault.
func (s *Scheduler) relapsed(p Process) bool {
	last := s.bySlot[p.slot()]
	return last.fault == p.fault() && s.onsets[p.Incarnation].at.Sub(last.at) < relapseWithin && !s.stillGrowing(p)
}

func (s *Scheduler) stillGrowing(p Process) bool {
	return p.Sick.Kind == control.OverMemory && p.Held() > s.onsets[p.Incarnation].held
}

// runaway reports whether a process has grown by half since it asked to be replaced for its memory.
func (s *Scheduler) runaway(p Process) bool {
	return p.Sick.Kind == control.OverMemory && 2*p.Held() > 3*s.onsets[p.Incarnation].held
}

func (p Process) slot() slot   { return slot{p.Machine, p.Slot} }
func (p Process) fault() Fault { return Fault{p.Sick.Kind, p.Sick.Module} }

// replicas counts, for each module, the processes that should run it, those that do, and
// those that are being replaced.
type replicas struct{ planned, serving, replacing map[int]int }

func (s *Scheduler) count(processes []Process) replicas {
	r := replicas{map[int]int{}, map[int]int{}, map[int]int{}}
	for _, p := range processes {
		_, hasTurn := s.turns[p.slot()]
		for _, module := range p.Modules {
			r.planned[module]++
			if hasTurn {
				r.replacing[module]++
			} else if p.runs(module) {
				r.serving[module]++
			}
		}
	}
	return r
}

func (p Process) runs(module int) bool {
	return slices.ContainsFunc(p.Running, func(m control.ModuleStatus) bool { return m.Module == module })
}

// allow reports whether p's modules can spare it now.
func (r replicas) allow(p Process, overdue bool) bool {
	for _, module := range p.Modules {
		alone := p.runs(module) && r.serving[module] == 1
		if r.replacing[module] >= max(1, r.planned[module]/replicasPerTurn) || alone && r.planned[module] > 1 && !overdue {
			return false
		}
	}
	return true
}

func (r replicas) takeOut(p Process) {
	for _, module := range p.Modules {
		r.replacing[module]++
		if p.runs(module) {
			r.serving[module]--
		}
	}
}
