package planner

import (
	"math"
	"slices"
	"time"

	"github.com/placewell/placewell/internal/clock"
	"github.com/placewell/placewell/internal/planner/layout"
	"github.com/placewell/placewell/internal/planner/move"
	"github.com/placewell/placewell/internal/planner/profile"
	"github.com/placewell/placewell/internal/planner/search"
)

const (
	// minGain is the least saving, as a part of a request's CPU, that is told from noise.
	minGain = 0.02
	// A search weighs the cost of a change against its saving over a horizon, in
	// seconds. A first layout is expected to last.
	usualHorizon, firstHorizon = 240, 3000
	// Searches follow each other at minPause while things change, and at up to
	// maxPause while they do not.
	minPause, maxPause = 4 * time.Second, 10 * time.Minute
	settleTime         = 9 * time.Second
)

// review looks for a better layout, and decides when to move to it.
type review struct {
	strategy strategy
	effort   float64
	closedAt clock.Time
	begun    bool
	offer    offer
	// provisional is set after the first regrouping, which went by costs measured
	// under a poor layout. One more, settleTime after it, need not wait for its rent.
	provisional bool
	// deadEnds counts the searches in a row whose layout could not be reached.
	deadEnds int

	// What the last search saw, and when the next is due.
	searchedAt clock.Time
	pause      time.Duration
	shares     []float64
	score      float64
}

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

// forget drops what a change to the fleet or the layout has made stale.
func (r *review) forget() { r.offer, r.pause = offer{}, 0 }

// strategy decides what traffic to plan for, and when a move is worth making.
type strategy interface {
	traffic(p *profile.Profile) *layout.Traffic
	// accepts is asked once a period, of the given seconds, about the best offer.
	accepts(o offer, machines int, seconds float64) bool
}

// rentOrBuy moves once the loss paid for staying has reached the price of moving.
// Each recent move raises the price, since traffic that has just changed is likely
// to change again.
type rentOrBuy struct{ loss, recentMoves float64 }

const (
	// idleWhileChanging is the part of its work that a changing machine does not do.
	idleWhileChanging = 0.4
	// failureCost is how much faster the loss grows when every request is failing.
	failureCost = 20
	// Losses and moves fade over these times. A saving too small to pay for its move
	// within about lossSeconds is never bought.
	lossSeconds, moveMemorySeconds = 120, 300
)

func (*rentOrBuy) traffic(p *profile.Profile) *layout.Traffic { return p.Traffic() }

func (r *rentOrBuy) accepts(o offer, machines int, seconds float64) bool {
	r.recentMoves *= math.Exp(-seconds / moveMemorySeconds)
	if o.gain < minGain {
		r.loss /= 2
		return false
	}
	r.loss = r.loss*math.Exp(-seconds/lossSeconds) + o.gain*(1+failureCost*o.overload)*float64(machines)*seconds
	if r.loss < o.price*math.Exp2(r.recentMoves) {
		return false
	}
	r.loss = 0
	r.recentMoves++
	return true
}

// model returns the cost model to plan by. Until there is traffic to go by, it
// counts only risk and connections.
func (p *Planner) model() *layout.Model {
	if !p.profile.Informed() {
		return layout.NewModel(&p.rules, &layout.Traffic{Call: layout.DefaultCall})
	}
	return layout.NewModel(&p.rules, p.review.strategy.traffic(p.profile))
}

// changePrice returns what a machine-second of change adds to a layout's score.
func changePrice(model *layout.Model, current layout.Layout, horizon float64) float64 {
	model.Score(current)
	return model.RequestCPU() / (horizon * float64(model.Rules.Machines()))
}

// reviewPeriodically closes the profile's period when it is over, and then
// considers a move.
func (p *Planner) reviewPeriodically() {
	r := &p.review
	if !r.begun {
		r.begun, r.closedAt = true, p.now
	}
	elapsed := p.now.Sub(r.closedAt)
	// Steps come about once a second, and one that is a little early will do.
	if elapsed < profile.Period*9/10 {
		return
	}
	r.closedAt = p.now
	p.profile.Close(elapsed.Seconds())
	p.calibrate()
	p.routing.stale = true

	// The others are not rearranged around machines that are expected back, unless
	// the layout is failing: it may be the reason for their silence.
	const tolerableAbsence = 0.02
	waiting := float64(p.expected) > tolerableAbsence*float64(len(p.members)) && p.informed && p.overload() == 0
	if p.live && p.problem == nil && p.journey.cause == none && len(p.members) > 1 && !waiting {
		p.consider(min(elapsed, 2*profile.Period).Seconds())
	}
}

func (p *Planner) consider(seconds float64) {
	r := &p.review
	first := !p.informed && p.profile.Informed()
	// What a burst does to the costs says nothing about the layout to keep.
	if p.controls.Frozen || !first && p.profile.InBurst() && p.overload() == 0 {
		return
	}
	second := r.provisional && p.now.Sub(p.journey.endedAt) >= settleTime
	if r.provisional && !second {
		return
	}
	model, current := p.model(), p.wanted()
	score := model.Score(current)
	cpu := model.RequestCPU()
	if first || second || r.searchDue(p.now, model.Shares(), score/cpu) {
		r.searchedAt, r.shares, r.score = p.now, model.Shares(), score/cpu
		r.pause = min(max(3*r.pause, minPause), maxPause)
		p.seek(model, current, first)
	}
	if !first && !second {
		model.Allowance = layout.Tolerable
	}
	o := &r.offer
	o.gain = (model.Score(current) - model.Score(o.reached)) / cpu
	var accept bool
	switch {
	case first:
		accept = o.gain > 0
	case second:
		accept = o.gain >= minGain && (o.gain*float64(len(p.members))*lossSeconds >= o.price || p.overload() > 0)
	default:
		o.overload = 0
		if !p.profile.InBurst() {
			o.overload = p.overload()
		}
		accept = r.strategy.accepts(*o, len(p.members), seconds)
	}
	if accept {
		p.adopt(o.wants, regroup)
	}
	if first || second {
		p.informed, r.provisional = true, first && accept
		p.revision++
	}
}

// searchDue reports whether to search again, given the routes' shares and the
// current layout's score as a part of a request's CPU.
func (r *review) searchDue(now clock.Time, shares []float64, score float64) bool {
	const newMix, newScore = 0.05, 0.08
	since := now.Sub(r.searchedAt)
	switch {
	case r.offer.target == nil:
	case since >= minPause && (len(shares) != len(r.shares) || profile.Distance(shares, r.shares) > newMix):
		r.pause = 0
	case since >= 5*minPause && math.Abs(score-r.score) > newScore:
	default:
		return since >= r.pause
	}
	return true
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
