package planner

import (
	"math"
	"slices"

	"github.com/placewell/placewell/internal/planner/layout"
	"github.com/placewell/placewell/internal/planner/move"
	"github.com/placewell/placewell/internal/planner/search"
)

// offer is a better layout, with what it saves and costs.
type offer struct {
	// target is what to aim at, and reached as much of that as can be done safely.
	target, reached layout.Layout
	wants           []layout.Set
	touches         layout.Set
	// gain is the part of the fleet's CPU saved, and price is in machine-seconds.
	gain, price float64
	// overload is the part of requests that fail for lack of CPU meanwhile.
	overload float64
}

// seek searches for a better layout, and makes it the offer.
func (p *Planner) seek(model *layout.Model, current layout.Layout, first bool) {
	horizon := float64(usualHorizon)
	if first {
		horizon = firstHorizon
	}
	r := &p.review
	price := changePrice(model, current, horizon) * math.Exp2(float64(r.deadEnds))
	goal := search.Goal{Current: current, Earlier: r.offer.target, ChangePrice: price, Effort: r.effort}
	found, reachable := p.quote(model, current, search.Improve(model, goal, p.random))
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

// quote works out how the members would get to target, and at what price: the
// machines' time, and the extra remote calls while they are in between.
func (p *Planner) quote(model *layout.Model, current, target layout.Layout) (o offer, reachable bool) {
	const roundSeconds = 2
	members := movable(p.members)
	o = offer{target: target, wants: move.Assign(&p.rules, members, target)}
	model.Score(current)
	cost, cpu := model.Cost(current), model.RequestCPU()
	pace := move.Pace{Live: true, Share: p.affordableShare(), Before: p.rules.Replicas(current)}
	var between layout.Layout
	ends := move.Rehearse(&p.rules, members, o.wants, pace, func(machines []*move.Machine) {
		between = between[:0]
		for _, m := range machines {
			between, _ = between.With(layout.Kind{Class: m.Class, Count: 1, Modules: m.Serving})
		}
		o.price += max(0, model.Cost(between)-cost) / cpu * roundSeconds * float64(len(members))
	})
	for i, reached := range ends {
		m := members[i]
		o.reached, _ = o.reached.With(layout.Kind{Class: m.Class, Count: 1, Modules: reached})
		o.price += idleWhileChanging * p.rules.ChangeCost(m.Want, reached)
		o.touches = o.touches.Or(reached.Minus(m.Want)).Or(m.Want.Minus(reached))
	}
	if p.rules.Check(o.reached) != nil {
		o.reached, o.touches = current, layout.Set{}
	}
	return o, slices.Equal(ends, o.wants)
}
