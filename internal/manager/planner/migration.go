package planner

import (
	"cmp"
	"slices"
	"time"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/manager/planner/layout"
	"github.com/placewell/placewell/internal/manager/planner/move"
)

// cause is why modules are being moved.
type cause int

const (
	none cause = iota
	initial
	repair
	regroup
)

// stalledMoveTimeout is how long a move may start nothing before it is no longer waited for.
// A machine that cannot start its modules must not stop all planning.
const stalledMoveTimeout = time.Minute

// migration is the move under way, if any.
type migration struct {
	cause cause
	// urgent is set if it goes on while placement is frozen.
	urgent bool
	// first is set if it leaves a layout that was made without traffic.
	first                      bool
	staggered, cordoned, noted bool
	before                     []int
	share                      float64
	progressAt                 clock.Time
	// endedAt is when the last one ended.
	endedAt clock.Time
}

// optional reports whether the move leaves a layout that was carrying its traffic.
func (j *migration) optional() bool { return j.staggered && !j.first && !j.urgent }

// adopt sends each member toward a new set of modules.
func (p *Planner) adopt(wants []layout.Set, why cause, share float64) {
	p.migration = migration{
		cause: why, urgent: why != regroup, first: !p.informed, staggered: why == regroup && p.canStagger(),
		before: p.servingReplicas(), share: share, progressAt: p.now,
	}
	if spare := p.spareShare(); why == regroup && !p.informed && spare > 0 {
		share = spare
		p.migration.staggered, p.migration.cordoned, p.migration.share = true, true, spare
	}
	changing, starts := 0, 0
	for i, m := range p.members {
		if m.Want != wants[i] {
			p.revision++
			changing, starts = changing+1, starts+wants[i].Minus(m.Held).Len()
		}
		m.Aim(wants[i])
		m.joined = true
	}
	if p.migration.noted = changing > 0; p.migration.noted {
		p.note("%s: %d of %d machines change, %.0f%% at a time, with %d module starts, to %d kinds",
			why, changing, len(p.members), 100*share, starts, len(p.wanted()))
	}
	p.review.forget()
}

func (c cause) String() string {
	return [...]string{"no move", "first placement", "repair", "regrouping"}[c]
}

func (p *Planner) servingReplicas() []int {
	replicas := make([]int, len(p.rules.Modules))
	for _, m := range p.present {
		for module := range m.Routed().All() {
			replicas[module]++
		}
	}
	return replicas
}

// committed reports whether a move is under way that no other may replace. The survivors
// of a zone's loss cannot wait for one that was not chosen to end their overload.
func (p *Planner) committed() bool {
	j := &p.migration
	return j.cause != none && (j.cause == regroup && j.urgent || !p.outOfRoom())
}

func (p *Planner) paused() bool {
	frozen := p.controls.Frozen || (p.controls.Rollout || p.zoneIsLost()) && !p.migration.first
	return frozen && p.migration.cause == regroup && !p.migration.urgent
}

// advance takes the steps that are safe now.
func (p *Planner) advance() {
	j := &p.migration
	p.dropSuperseded()
	p.dropExcess()
	elsewhere := p.accountForAbsent()
	if !slices.ContainsFunc(p.present, func(m *machine) bool { return !m.Arrived() }) {
		p.endJourney()
		return
	}
	if p.paused() {
		j.progressAt = p.now
		j.urgent = slices.Contains(p.servingReplicas(), 0) || len(p.members) < len(p.present) || p.exposedByMove()
	}
	if j.cordoned && p.overload() > 0 {
		j.staggered, j.cordoned, j.share = false, false, hurriedShare
		p.note("hurrying, since the load has outgrown the first layout")
	}
	pace := move.Pace{
		Live: p.live, Paused: p.paused(), Staggered: j.staggered, Cordon: j.cordoned, Share: cmp.Or(j.share, gentleShare),
		Before: j.before, Elsewhere: elsewhere, Saturated: p.saturatedModules(),
	}
	result := move.Advance(&p.rules, movable(p.present), pace, p.now)
	switch {
	case !p.live || j.cause == initial:
		p.starts.Initial += uint64(result.Starts)
	case j.cause == regroup:
		p.starts.Move += uint64(result.Starts)
	default:
		p.starts.Repair += uint64(result.Starts)
	}
	if result.Starts > 0 {
		j.progressAt = p.now
	}
	if result.Stuck && p.placed && elsewhere == nil {
		p.stayPut()
	} else if p.now.Sub(j.progressAt) > stalledMoveTimeout {
		p.endJourney()
	}
}

func (p *Planner) endJourney() {
	if p.migration.cause != none {
		if p.migration.noted {
			p.note("%s has ended", p.migration.cause)
		}
		if p.migration.optional() {
			p.revision++
		}
		p.migration = migration{endedAt: p.now}
	}
}

// stayPut ends a move that can go no further without losing a module. Where it got
// to is safe, and becomes the layout.
func (p *Planner) stayPut() {
	for _, m := range p.members {
		if m.Want != m.Held {
			m.Aim(m.Held)
			p.revision++
		}
	}
	p.endJourney()
	if err := p.rules.Check(p.wanted()); p.problem == nil && err != nil {
		p.problem = stuckError{err}
	}
}

type stuckError struct{ broken error }

func (e stuckError) Error() string {
	return "there is too little spare memory to move modules without stopping one: " + e.broken.Error()
}

// accountForAbsent returns the replicas of limited modules that absent machines may
// still be running, or nil. Once such a machine's lease has run out, it loses any
// module whose limit the others have used up, so that it cannot return with it.
func (p *Planner) accountForAbsent() (elsewhere []int) {
	if len(p.all) == len(p.present) {
		return nil
	}
	replicas := make([]int, len(p.rules.Modules))
	for _, m := range p.present {
		for module := range m.Want.Or(m.Held).Or(m.Occupied).And(p.limited).All() {
			replicas[module]++
		}
	}
	for _, m := range p.all {
		if m.here {
			continue
		}
		copies := p.copiesOn(m)
		for module := range copies.held.Or(copies.stopping).All() {
			limit := p.rules.Modules[module].Limit
			if p.leased(m) {
				if elsewhere == nil {
					elsewhere = make([]int, len(replicas))
				}
				elsewhere[module]++
			} else if replicas[module] >= limit || p.migration.cause != none {
				m.Held.Remove(module)
				m.Serving.Remove(module)
				p.revision++ // A new leader must not give it back.
			} else {
				replicas[module]++
			}
		}
	}
	return elsewhere
}
