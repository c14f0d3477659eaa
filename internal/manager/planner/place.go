package planner

import (
	"cmp"
	"slices"
	"time"

	"github.com/placewell/placewell/internal/manager/planner/layout"
	"github.com/placewell/placewell/internal/manager/planner/search"
)

// repairEvery is how often a layout that could not be made legal is tried again.
const repairEvery = 5 * time.Second

// A layout for saved traffic is kept for good, and no request waits for it. So it gets several searches even on one core.
const searchesForSavedTraffic = 4

// place brings the layout in line with the rules, disturbing as little as it can.
func (p *Planner) place() {
	p.repairAt = p.now.Add(repairEvery)
	p.review.forget()
	p.review.spread = false
	if len(p.members) == 0 {
		return
	}
	if !p.placed && !p.takeOver() {
		p.placeFirst()
		return
	}
	p.admitJoiners()
	known := p.problem != nil
	// In a staggered move, the machine that is to start a module may have minutes to wait for its turn. A repair starts it now.
	if p.migration.optional() && p.zoneIsLost() || p.migration.staggered && p.membersLackModule() {
		p.stayPut()
	}
	current, refilled := p.refillDrained(p.wanted())
	broken := p.rules.Check(current)
	if refilled {
		p.note("other machines take the places of draining ones, whose kind would be too busy")
	}
	if p.problem = nil; broken == nil {
		if refilled {
			p.adopt(p.assign(current), repair, p.affordableShare())
		}
		return
	}
	random := p.random
	if !known {
		random = firstRepairRandom()
		p.note("the layout needs repair on %d machines: %v", len(p.members), broken)
	}
	var repaired layout.Layout
	repaired, p.problem = search.Repair(&p.rules, current.Alike(), random)
	if p.problem != nil && p.forgetGrowth() {
		repaired, p.problem = search.Repair(&p.rules, current.Alike(), p.random)
	}
	p.adopt(p.assign(repaired), repair, p.affordableShare())
}

// membersLackModule reports whether some module neither serves on a member, nor is starting on one.
func (p *Planner) membersLackModule() bool {
	lacking := p.rules.Everything()
	for _, m := range p.members {
		lacking = lacking.Minus(m.Serving).Minus(m.Held.And(m.Want))
	}
	return !lacking.Empty()
}

// takeOver accepts what the machines run as the layout, if that is every module
// with some sharing a machine. It is what a new leader finds if the old one was
// lost before it could log a State.
func (p *Planner) takeOver() bool {
	var running layout.Set
	for _, m := range p.members {
		running = running.Or(m.Running.Minus(m.Want))
	}
	if running != p.rules.Everything() || p.starts != (Starts{}) || p.resumed {
		return false
	}
	for _, m := range p.members {
		m.former = m.Running
	}
	p.placed, p.live = true, true
	return true
}

// placeFirst makes the version's first layout. It keeps the last version's if that
// was chosen for traffic and is still legal: it is known to carry the load, and its
// modules have mostly started. Otherwise it takes the best that it can find.
func (p *Planner) placeFirst() {
	var start layout.Layout
	p.rememberAbsent()
	for _, m := range p.members {
		m.former = p.earlier[m.Name]
	}
	// Noise must not split a program that fits one process, but little is forgiven for that.
	room := p.rules.Classes[0].Memory
	p.doubtUntil(min(room/20, mostDoubt), func() bool { return p.rules.Memory(p.rules.Everything()) <= room })
	packed, misfit := p.pack()
	if slices.ContainsFunc(p.members, func(m *machine) bool { return !m.former.Empty() }) {
		p.admitJoiners()
		start, p.problem = search.Repair(&p.rules, p.wanted().Alike(), p.random)
	} else {
		start, p.problem, p.informed = packed, misfit, false
	}
	if p.problem != nil {
		for _, m := range p.members {
			m.Aim(layout.Set{})
			m.joined = false
		}
		return
	}
	// What a machine had to leave out, as when a module has grown, was not chosen for the traffic.
	trimmed := slices.ContainsFunc(p.members, func(m *machine) bool { return !p.rules.Fits(m.Class, m.former) })
	if !p.informed || trimmed || p.rules.Check(p.wanted()) != nil {
		model := p.model()
		goal, searches := search.Goal{Current: start, ChangePrice: changePrice(model, start, longHorizon), Effort: p.review.effort}, 1
		if goal.Thorough = !p.informed && p.profile.Informed(); goal.Thorough && p.profile.Assumed() {
			searches = searchesForSavedTraffic
		}
		best := search.BestOf(searches, p.controls.Searchers, model, goal, p.random)
		model.Allowance = layout.Tolerable
		if score := model.Score(start); !p.informed || score-model.Score(best) > leastGain*model.RequestCPU() {
			start = best
		}
	}
	p.revision++
	p.placed, p.informed, p.earlier = true, p.profile.Informed(), nil
	p.adopt(p.assign(start), initial, 1)
}

// rememberAbsent keeps the last version's places for the machines that are down, so that a zone that
// misses a rollout comes back with its share of each kind.
func (p *Planner) rememberAbsent() {
	for name, silence := range p.controls.Silent {
		modules, had := p.earlier[name]
		if !had || !p.informed {
			continue
		}
		if p.byName[name] == nil {
			p.all = append(p.all, p.machineNamed(name))
		}
		m := p.byName[name]
		m.former, m.seenAt = modules, p.now.Add(-silence)
	}
	p.expected = 0
	for _, m := range p.all {
		if !m.here && p.expects(m) {
			p.expected++
		}
	}
	slices.SortFunc(p.all, func(a, b *machine) int { return cmp.Compare(a.Name, b.Name) })
	p.deriveRules()
}

// pack returns a layout made without regard to traffic, or says why there is none.
func (p *Planner) pack() (packed layout.Layout, err error) {
	fits := func() bool {
		packed, err = search.Pack(&p.rules, p.entries(), p.random)
		return err == nil
	}
	if !p.doubtUntil(mostDoubt, fits) {
		// The reason quotes the sizes as they were measured.
		defer p.setDoubt(p.doubt)
		p.setDoubt(0)
		fits()
	}
	return packed, err
}

// entries returns the modules that serve routes.
func (p *Planner) entries() (modules layout.Set) {
	for _, route := range p.program.Routes {
		modules.Add(route.Module)
	}
	return modules
}

// admitJoiners gives each member without a place its former one, as far as the
// rules still allow. A new one gets the kind that its zone most lacks, or else a copy of the busiest. No other machine changes.
func (p *Planner) admitJoiners() {
	const lackWeight = 1e6 // Any lack outweighs any difference in load.
	replicas := p.rules.Replicas(p.wanted())
	var fresh []*machine
	for _, m := range p.members {
		if !m.joined && m.former.Empty() {
			fresh = append(fresh, m)
		} else if !m.joined {
			p.join(m, m.former, replicas)
		}
	}
	if len(fresh) == 0 {
		return
	}
	kinds, model := p.wanted(), p.model()
	model.Estimate(kinds)
	pressure, _ := model.Busyness(&model.Flows, model.Shares(), nil)
	census := p.takeCensus()
	for _, m := range fresh {
		var modules layout.Set
		best, most := -1, 0.0
		for k, kind := range kinds {
			// A partial copy takes on only a part of the kind's work.
			copied := p.allowedPart(m, kind.Modules, replicas)
			relief := (pressure[k] + 0.01) * float64(copied.Len()) / float64(max(kind.Modules.Len(), 1))
			lack := census.lack(m.Zone, kind.Modules)
			if copied != kind.Modules || lack == 0 && !p.allowsOneInEachZone(kind.Modules, replicas) {
				relief /= 4
			} else {
				relief += lackWeight * lack
			}
			if relief > most {
				best, most, modules = k, relief, copied
			}
		}
		if best >= 0 {
			kinds[best].Count++
			pressure[best] = (pressure[best]+0.01)*float64(kinds[best].Count-1)/float64(kinds[best].Count) - 0.01
		}
		p.join(m, modules, replicas)
		census.add(m)
	}
}

func (p *Planner) join(m *machine, modules layout.Set, replicas []int) {
	m.Aim(p.allowedPart(m, modules, replicas))
	for module := range m.Want.All() {
		replicas[module]++
	}
	m.joined = true
	p.revision++
}

// allowedPart returns as many of the modules as m can take on.
func (p *Planner) allowedPart(m *machine, modules layout.Set, replicas []int) (part layout.Set) {
	for module := range modules.All() {
		if replicas[module] >= p.rules.Modules[module].Limit {
			modules.Remove(module)
		}
	}
	if p.rules.Fits(m.Class, modules) {
		return modules
	}
	for module := range modules.All() {
		if more := part.Or(layout.SetOf(module)); p.rules.Fits(m.Class, more) {
			part = more
		}
	}
	return part
}
