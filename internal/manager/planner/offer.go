package planner

import (
	"math"
	"slices"
	"time"

	"github.com/placewell/placewell/internal/manager/planner/layout"
	"github.com/placewell/placewell/internal/manager/planner/move"
	"github.com/placewell/placewell/internal/manager/planner/search"
)

// offer is a better layout, with what it saves and costs.
type offer struct {
	// target is what to aim at, and reached as much of that as can be done safely.
	target, reached layout.Layout
	// wants and ends are those two by member.
	wants, ends []layout.Set
	touches     layout.Set
	// share is the part of the fleet that may change at once.
	share float64
	// gain is the part of the fleet's CPU saved, and price is in machine-seconds.
	gain, price float64
	// overload is the part of requests that fail for lack of CPU meanwhile.
	overload float64
	// cpuSaturated is set if some machine has lately had no CPU to spare for a start.
	cpuSaturated bool
	// overloads is set if some layout on the way would be short of CPU.
	overloads bool
}

// paysWithin reports whether a gain that is more than noise earns the price on that
// many machines within the given seconds.
func (o offer) paysWithin(seconds float64, machines int) bool {
	return o.gain >= leastGain && o.gain*float64(machines)*seconds >= o.price
}

// affordablePace returns the part of the fleet that may change at once for the offer, or 0 if none may.
func (p *Planner) affordablePace(model *layout.Model, current layout.Layout, why replanReason) float64 {
	const aftermath = 10 * time.Second
	o, failing := &p.review.offer, p.overload()
	total, ok := p.usageOf(everyMachine)
	before := peakCPU(model, model.Balance(current, roughIterations))
	after := peakCPU(model, model.Balance(o.reached, roughIterations))
	// A kind that has no CPU left is overloaded by any step, but then staying costs too.
	harms := o.overloads && (!p.outOfRoom() || o.price > (1-after/before)*float64(len(p.members))*usualHorizon)
	switch {
	// The score would pay any price to give a lost zone's modules their replicas back. Only relief for the busiest kind is worth a move.
	case failing == 0 && p.informed && p.zoneIsLost() && p.someZoneIsMostlyAbsent() && (harms || before < (1+2*minGain)*after || p.within(aftermath, p.outage.resizedAt)):
		return 0
	case failing == 0 && o.share == hurriedShare: // the overload in which it was found has ended
		return p.affordableShare()
	// A layout that was made without traffic is left at once, since costs measured under it predict little.
	case failing == 0 || !ok || why != lasting && o.gain >= largeGain:
		return o.share
	}
	load := p.profile.Arriving() * model.Traffic.Call * after / total.Available
	// At first, a zone's loss fails requests by itself. They are no reason to leave a layout that should have the CPU for the load.
	if p.within(aftermath, p.outage.resizedAt) && load*before/after < 1 {
		return 0
	}
	return min(o.share, paceInOverload(failing, before/after, load))
}

// paceInOverload is given the part of requests that fail, the factor by which a new layout would raise
// the capacity, and the load as a part of that new capacity. A move takes CPU when there is none to
// spare, and may spread the overload to routes that were spared. So it must save at least half of
// the failing requests, and it hurries only for a large gain.
func paceInOverload(failing, capacity, load float64) (share float64) {
	stillFailing := max(1-(1-failing)*capacity, 1-1/load)
	switch {
	case stillFailing > failing/2:
		return 0
	case capacity < 1+largeGain:
		return gentleShare
	}
	return hurriedShare
}

// peakCPU returns what a request would cost if every machine were as busy as the busiest kind.
func peakCPU(model *layout.Model, flows *layout.Flows) float64 {
	ratios, needed := model.Busyness(flows, model.Shares(), nil)
	return needed * slices.Max(ratios)
}

// savesCalls reports whether the offer has clearly fewer remote calls and hops. Those
// are counted, so no error in the fitted costs can make it seem so.
func (o offer) savesCalls(model *layout.Model, current layout.Layout) bool {
	return model.Cost(o.reached)+model.Overhead() < (1-steadyGain)*(model.Cost(current)+model.Overhead())
}

// seek searches for a better layout, and makes it the offer. rest may be nil.
func (p *Planner) seek(model *layout.Model, current layout.Layout, first bool, rest func()) {
	horizon := float64(usualHorizon)
	// Counts cannot even out a fleet whose kinds have a machine or two each, so few
	// layouts are good there, and the first is worth more starts. A first search is longer
	// there, and wherever no overload waits for it.
	small, saturated := len(p.members) <= smallFleet, slices.ContainsFunc(p.present, p.saturated)
	thorough := first && (small || !saturated)
	switch {
	case !first && p.zoneIsLost(): // Survivors need relief soon, and not the best layout for a fleet that will change again.
		horizon = quickPayback
	case first && small, saturated && (first || p.overload() > 0):
		horizon = longHorizon
	case first:
		horizon = firstHorizon
	}
	r := &p.review
	price := changePrice(model, current, horizon) * math.Exp2(float64(r.deadEnds))
	goal := search.Goal{Current: current, Earlier: r.offer.target, ChangePrice: price, Effort: r.effort, Thorough: thorough, Rest: rest}
	searchers := 1
	if thorough && !saturated {
		searchers = p.controls.Searchers
	}
	found, reachable := p.quote(model, current, search.BestOf(searchers, searchers, model, goal, p.random), max(price, changePrice(model, current, swapHorizon)))
	if reachable {
		r.offer, r.deadEnds = found, 0
		return
	}
	// There is too little spare memory to get there. A part of the way may still be
	// the best offer, and a nearer layout may do better.
	if found.target = found.reached; r.offer.target == nil || model.Score(found.reached) < model.Score(r.offer.reached) {
		r.offer = found
	}
	const persistence = 6
	if r.deadEnds < persistence {
		r.deadEnds++
		r.pause = minPause
	}
}

const (
	// gentleShare is the part of the fleet that changes at once when the usual pace
	// would overload the rest.
	gentleShare = 0.05
	// briskShare is the part that changes at once on an idle fleet, or for a largeGain.
	briskShare, largeGain = 0.34, 0.25
	// hurriedShare is the part that changes at once when the layout is itself the trouble.
	hurriedShare = 0.5
	// overloadCost is the part of the fleet's time that counts as lost for each unit
	// by which the busiest machine is overloaded.
	overloadCost    = 4
	roughIterations = 16
)

// quote works out how the members would get to target, and at what price.
func (p *Planner) quote(model *layout.Model, current, target layout.Layout, changePrice float64) (o offer, reachable bool) {
	members := movable(p.members)
	o = offer{target: target, wants: move.Assign(&p.rules, members, target), share: p.affordableShare()}
	move.SpreadZones(&p.rules, members, o.wants)
	target = p.fit(model, o.wants, changePrice)
	// Only what requests pay is a reason to hurry. A risk, such as a module's having one replica, is not.
	paid := func(l layout.Layout) float64 { return model.Score(l) - model.Overhead() }
	gain := (paid(current) - paid(target)) / model.RequestCPU()
	if gain > largeGain {
		o.share = max(o.share, briskShare)
	}
	trip := p.rehearse(model, current, o.wants, o.share)
	if trip.overloads && p.informed {
		// A slower move also puts off the gain.
		total := func(r moveEstimate) float64 { return r.price + gain*r.seconds*float64(len(members)) }
		if gentle := p.rehearse(model, current, o.wants, gentleShare); total(gentle) < total(trip) {
			trip, o.share = gentle, gentleShare
		}
	}
	o.price, o.ends, o.overloads = trip.price, trip.ends, trip.overloads
	for i, reached := range trip.ends {
		m := members[i]
		o.price += idleWhileChanging * p.rules.ChangeCost(m.Want, reached)
		o.touches = o.touches.Or(reached.Minus(m.Want)).Or(m.Want.Minus(reached))
	}
	if o.reached, _ = p.layoutOf(o.ends); p.rules.Check(o.reached) != nil {
		o.reached, o.ends, o.touches = current, nil, layout.Set{}
	}
	return o, slices.Equal(trip.ends, o.wants)
}

// moveEstimate is how a move would go.
type moveEstimate struct {
	ends    []layout.Set
	seconds float64
	// price is the machine-seconds that the layouts on its way would lose, to extra
	// remote calls and to any overload.
	price     float64
	overloads bool
}

func (p *Planner) rehearse(model *layout.Model, current layout.Layout, wants []layout.Set, share float64) (r moveEstimate) {
	const roundSeconds, safe = 2, 0.9
	var use float64
	if total, ok := p.usageOf(everyMachine); ok {
		use = total.Used / total.Available
	}
	model.Estimate(current)
	cost, cpu := model.Cost(current), model.RequestCPU()
	peak := func(flows *layout.Flows) float64 { return use * peakCPU(model, flows) / cpu }
	bar := max(safe, peak(model.Balance(current, roughIterations)))
	pace := move.Pace{Live: true, Share: share, Staggered: p.canStagger(), Before: p.rules.Replicas(current)}
	stages, ends := stagesOf(&p.rules, p.members, wants, pace)
	r.ends = ends
	for _, between := range stages {
		loss := max(0, model.Cost(between)-cost) / cpu
		// Weights are worked out only if the cheapest routing would not do.
		if model.Spread(); peak(&model.Flows) > bar {
			if over := peak(model.Balance(between, roughIterations)) - bar; over > 0 {
				loss, r.overloads = loss+overloadCost*min(over, 1), true
			}
		}
		r.seconds += roundSeconds
		r.price += loss * roundSeconds * float64(len(p.members))
	}
	return r
}

// stagesOf returns the layouts that would serve in each round of a move, and where each machine would end.
func stagesOf(rules *layout.Rules, machines []*machine, wants []layout.Set, pace move.Pace) (stages []layout.Layout, ends []layout.Set) {
	ends = move.Rehearse(rules, movable(machines), wants, pace, func(round []*move.Machine) {
		var stage layout.Layout
		for i, m := range round {
			stage, _ = stage.With(machines[i].kind(m.Serving))
		}
		stages = append(stages, stage)
	})
	return stages, ends
}
