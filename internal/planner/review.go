package planner

import (
	"math"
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
	minPause, maxPause = 4 * time.Second, 4 * time.Minute
)

// review looks for a better layout, and decides when to move to it.
type review struct {
	strategy strategy
	closedAt clock.Time
	begun    bool
	offer    offer

	// What the last search saw, and when the next is due.
	searchedAt clock.Time
	pause      time.Duration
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
	// servingWhileMoving is the part of its work that a changing machine goes on doing.
	servingWhileMoving = 0.6
	moveMemorySeconds  = 300
)

func (*rentOrBuy) traffic(p *profile.Profile) *layout.Traffic { return p.Traffic() }

func (r *rentOrBuy) accepts(o offer, machines int, seconds float64) bool {
	r.recentMoves *= math.Exp(-seconds / moveMemorySeconds)
	if o.gain < minGain {
		r.loss /= 2
		return false
	}
	r.loss += o.gain * float64(machines) * seconds
	if r.loss < o.price*(1-servingWhileMoving)*math.Exp2(r.recentMoves) {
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
	p.calibrate(p.profile.Close(elapsed.Seconds()))
	p.routing.stale = true

	const tolerableAbsence = 0.02
	if p.live && p.problem == nil && p.journey.cause == none && len(p.members) > 1 &&
		float64(p.expected) <= tolerableAbsence*float64(len(p.members)) {
		p.consider(min(elapsed, 2*profile.Period).Seconds())
	}
}

func (p *Planner) consider(seconds float64) {
	r := &p.review
	if p.controls.Frozen && r.offer.target == nil {
		return
	}
	first := !p.informed && p.profile.Informed()
	model, current := p.model(), p.wanted()
	score := model.Score(current)
	cpu := model.RequestCPU()
	since := p.now.Sub(r.searchedAt)
	if moved := math.Abs(score-r.score) > minGain*cpu; !p.controls.Frozen && (first || since >= r.pause || moved && since >= minPause) {
		if moved {
			r.pause = 0
		}
		r.searchedAt, r.score, r.pause = p.now, score, min(max(2*r.pause, minPause), maxPause)
		p.seek(model, current, first)
	}
	r.offer.gain = (score - model.Score(r.offer.reached)) / cpu
	if p.controls.Frozen {
		return
	}
	if first && r.offer.gain > 0 || r.strategy.accepts(r.offer, len(p.members), seconds) {
		p.adopt(r.offer.wants, regroup)
	}
	if first {
		p.informed = true
		p.revision++
	}
}

// seek searches for a better layout, and makes it the offer.
func (p *Planner) seek(model *layout.Model, current layout.Layout, first bool) {
	horizon := float64(usualHorizon)
	if first {
		horizon = firstHorizon
	}
	price := changePrice(model, current, horizon)
	p.review.offer = p.quote(search.Improve(model, current, p.review.offer.target, price, p.random))
}

// quote works out how the members would get to target, and at what price.
func (p *Planner) quote(target layout.Layout) offer {
	members := movable(p.members)
	o := offer{target: target, wants: move.Assign(&p.rules, members, target)}
	for i, reached := range move.Rehearse(&p.rules, members, o.wants) {
		m := members[i]
		o.reached, _ = o.reached.With(layout.Kind{Class: m.Class, Count: 1, Modules: reached})
		o.price += p.rules.ChangeCost(m.Want, reached)
		o.touches = o.touches.Or(reached.Minus(m.Want)).Or(m.Want.Minus(reached))
	}
	if p.rules.Check(o.reached) != nil {
		return p.quote(p.wanted())
	}
	return o
}
