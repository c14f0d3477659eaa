package planner

import (
	"slices"
	"time"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/manager/planner/layout"
	"github.com/placewell/placewell/internal/manager/planner/search"
)

const (
	// A module's size is revised when it has grown by leastGrowth bytes and a tenth.
	leastGrowth = 8 << 20
	// Growth is looked at every growthEvery, or after refusalPause if there was no room for it.
	growthEvery, refusalPause = 2 * time.Second, time.Minute
	// growthLasts is how long room is kept for growth that no replica has any more.
	growthLasts = time.Hour
	// growthPrice is the most that making room may add to a request's CPU, as a part of it.
	growthPrice = 0.25
)

// growth is what the modules have come to hold since they started. Room is made for it
// while that is cheap, since a cache will fill again after any restart. Beyond that the
// nodes replace the processes, so a leak cannot crowd other modules out of the fleet.
type growth struct {
	// seen is, by module, the most that a replica has grown as of this Step. planned is what
	// the rules add to its size, and neededAt is when a replica last used half of that.
	seen, planned []int64
	neededAt      []clock.Time
	dueAt         []clock.Time
}

func newGrowth(modules int) growth {
	return growth{make([]int64, modules), make([]int64, modules), make([]clock.Time, modules), make([]clock.Time, modules)}
}

// planGrowth revises the sizes of the modules that have grown, and moves modules if they no longer fit.
func (p *Planner) planGrowth() {
	g := &p.growth
	for module, seen := range g.seen {
		if 2*seen >= g.planned[module] || g.neededAt[module] == 0 {
			g.neededAt[module] = p.now
		}
		busy := !p.live || p.problem != nil || p.migration.cause != none || p.controls.Frozen || p.controls.Rollout || len(p.members) == 0
		grown := seen > g.planned[module]+max(leastGrowth, p.rules.Modules[module].Memory/10)
		if busy || p.now < g.dueAt[module] || !grown && p.now.Sub(g.neededAt[module]) < growthLasts {
			continue
		}
		// Requests that pile up hold memory too, and a move would only add to the load.
		if p.overload() > 0 {
			return
		}
		before := g.planned[module]
		if p.setGrowth(module, seen); p.makeRoom(module) {
			g.dueAt[module] = p.now.Add(growthEvery)
			p.revision++
			continue
		}
		p.setGrowth(module, before)
		g.dueAt[module] = p.now.Add(refusalPause)
		p.note("no room can be made for the %d MiB by which module %s has grown", seen>>20, p.rules.Modules[module].Name)
	}
}

func (p *Planner) setGrowth(module int, bytes int64) {
	p.growth.planned[module] = bytes
	p.setDoubt(p.doubt)
}

// makeRoom reports whether the layout is legal with a module's new size, or is being made so.
func (p *Planner) makeRoom(module int) bool {
	current := p.wanted()
	if p.review.forget(); p.rules.Check(current) == nil {
		return true
	}
	repaired, err := search.Repair(&p.rules, current.Alike(), p.random)
	if err != nil {
		return false
	}
	model := p.model()
	price := changePrice(model, current, firstHorizon)
	model.Estimate(current)
	cpu := model.RequestCPU()
	best := search.Improve(model, search.Goal{Current: repaired, ChangePrice: price, Effort: p.review.effort}, p.random)
	o, reachable := p.quote(model, current, best, price)
	if !reachable || o.ends == nil || losesSpare(p.rules.Replicas(current), p.rules.Replicas(o.reached)) ||
		p.profile.Informed() && model.Cost(o.reached)-model.Cost(current) > growthPrice*cpu {
		return false
	}
	p.note("making room for module %s, which has grown to %d MiB", p.rules.Modules[module].Name, p.rules.Memory(layout.SetOf(module))>>20)
	p.adopt(o.wants, repair, o.share)
	return true
}

// losesSpare reports whether some module goes from several replicas to one.
func losesSpare(before, after []int) bool {
	for module := range before {
		if after[module] < min(before[module], 2) {
			return true
		}
	}
	return false
}

// forgetGrowth gives up the room kept for growth, and reports whether there was any.
func (p *Planner) forgetGrowth() bool {
	kept := slices.ContainsFunc(p.growth.planned, func(bytes int64) bool { return bytes > 0 })
	clear(p.growth.planned)
	p.setDoubt(p.doubt)
	return kept
}
