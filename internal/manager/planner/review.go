package planner

import (
	"math"
	"time"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/manager/planner/layout"
	"github.com/placewell/placewell/internal/manager/planner/profile"
)

const (
	// minGain is the least saving, as a part of a request's CPU, for which a settled
	// layout is disturbed. leastGain is the least that is told from noise.
	minGain, leastGain = 0.04, 0.02
	// While the mix is unchanged and no kind reports more than unbalanced times the mean
	// CPU, a layout must also save steadyGain of what the calls and hops cost.
	steadyGain, unbalanced = 0.15, 1.22
	// A kind with over queueing of its CPU in use is unbalanced from barelyUnbalanced times the mean.
	queueing, barelyUnbalanced = 0.85, 1.12
	// quickPayback is the seconds within which a move must earn its price if it gains
	// less than minGain, or is a second look at a steady layout.
	quickPayback = 12
	// A search weighs the cost of a change against its saving over a horizon, in
	// seconds. They are short, so that a few changed counts are preferred to new shapes
	// that save a little more. A new version has to start every module anyway, and
	// an overloaded fleet needs all that can be saved.
	usualHorizon, firstHorizon, longHorizon = 40, 100, 3000
	// Searches follow each other at minPause while things change, and at up to
	// maxPause while they do not.
	minPause, maxPause = 4 * time.Second, 10 * time.Minute
	settleTime         = 6 * time.Second
	smallFleet         = 24
	// A zone's loss is taken to last lossOutlastsShift times as long as a shift in traffic of the same age.
	lossOutlastsShift = 5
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
	// chosenFor is the mix that the layout was chosen for.
	chosenFor []float64
	// spread is set once the layout has been spread over the zones of the present machines.
	spread bool
	// deadEnds counts the searches in a row whose layout could not be reached.
	deadEnds int

	// What the last search saw, and when the next is due.
	searchedAt clock.Time
	pause      time.Duration
	shares     []float64
	score      float64
}

// forget drops what a change to the fleet or the layout has made stale.
func (r *review) forget() { r.offer, r.pause = offer{}, 0 }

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
	model.Estimate(current)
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
	if p.informed && !p.profile.Informed() {
		p.informed, r.provisional = false, false
	}
	p.routing.stale = true

	// The others are not rearranged around machines that are expected back, unless
	// the layout is failing: it may be the reason for their silence.
	const tolerableAbsence = 0.02
	absent := float64(p.expected) > tolerableAbsence*float64(len(p.members))
	if !p.live || p.problem != nil || p.committed() || len(p.members) <= 1 {
		return
	}
	why := p.replanReason()
	if why == "" || absent && p.informed && p.overload() == 0 && !p.outOfRoom() {
		return
	}
	p.consider(why, min(elapsed, 2*profile.Period).Seconds())
	if why == lasting && !r.spread && !absent && !p.zoneIsLost() && !p.within(expectedFor, p.arrivedAt) && p.migration.cause == none && p.overload() == 0 {
		p.respread()
	}
}

// replanReason is why a better layout is looked for.
type replanReason string

const (
	firstTraffic replanReason = "first traffic"
	secondLook   replanReason = "costs measured again"
	lasting      replanReason = "the saving has lasted"
)

// replanReason returns why to look for a better layout now, or "" if there is no reason.
func (p *Planner) replanReason() replanReason {
	switch {
	case p.controls.Frozen:
		return ""
	case !p.informed && p.profile.Informed():
		return firstTraffic
	case p.outOfRoom():
		return lasting
	// A move takes CPU that a lost zone's survivors lack, and would have to be undone when the zone
	// returns. The first measurements after that are of cold machines.
	case p.evacuating(), p.within(expectedFor, p.outage.lastedTo) && p.overload() == 0:
		return ""
	// What a burst does to the costs says nothing about the layout to keep.
	case p.controls.Rollout, p.profile.InBurst() && p.overload() == 0:
		return ""
	case !p.review.provisional:
		return lasting
	case p.now.Sub(p.migration.endedAt) >= settleTime, p.overload() > 0 && p.usageIsSteady():
		return secondLook
	}
	return ""
}

func (p *Planner) consider(why replanReason, seconds float64) {
	r, o := &p.review, &p.review.offer
	model, current := p.model(), p.wanted()
	score := model.Score(current) / model.RequestCPU()
	if why != lasting || r.searchDue(p.now, model.Shares(), score) {
		var rest func()
		if why == lasting && p.overload() == 0 && (r.shares == nil || !differ(model.Shares(), r.shares)) {
			rest = p.controls.Rest
		}
		r.searchedAt, r.shares, r.score = p.now, model.Shares(), score
		r.pause = min(max(3*r.pause, minPause), maxPause)
		p.seek(model, current, why == firstTraffic, rest)
	}
	// Speeds have changed since the search, and must count alike for staying and for moving.
	if o.reached = current; o.ends != nil {
		o.reached, _ = p.layoutOf(o.ends)
	}
	if r.chosenFor == nil || why == firstTraffic {
		r.chosenFor = model.Shares()
	}
	o.gain, o.overload = p.gain(model, current, why), 0
	o.cpuSaturated = p.saturatedAt != 0 && p.now.Sub(p.saturatedAt) < usageLasts
	share := p.affordablePace(model, current, why)
	var accept bool
	switch {
	case share == 0:
	case why == firstTraffic:
		accept = o.gain > 0
	case why == secondLook:
		accept = o.paysWithin(quickPayback, len(p.members))
		if !p.steady(model, current) || o.savesCalls(model, current) {
			accept = accept || o.gain >= minGain && o.paysWithin(lossSeconds, len(p.members)) || o.gain >= leastGain && p.overload() > 0
		}
	default:
		if !p.profile.InBurst() {
			o.overload = p.overload()
		}
		if p.outOfRoom() {
			seconds *= lossOutlastsShift
		}
		accept = r.strategy.accepts(*o, len(p.members), seconds)
	}
	if accept {
		r.chosenFor = model.Shares()
		p.note("regrouping to gain %.0f%% at a price of %.0f machine-seconds (%s; the busiest kind has %.2f times the mean CPU; %.0f%% of requests fail; a call costs %.0f µs)",
			100*o.gain, o.price, why, p.busiest(current), 100*p.overload(), model.Traffic.Call)
		p.adopt(o.wants, regroup, share)
		p.migration.urgent = p.outOfRoom()
	}
	if accept || why == firstTraffic {
		p.expectSpeeds()
	}
	if why != lasting {
		p.informed, r.provisional = true, why == firstTraffic && accept
		p.revision++
	}
}

// gain returns the part of a request's CPU that the offer would save, or 0 if that
// cannot be told from an error in the costs.
func (p *Planner) gain(model *layout.Model, current layout.Layout, why replanReason) float64 {
	saving := func(allowance float64) float64 {
		model.Allowance = allowance
		after := model.Score(p.review.offer.reached)
		return (model.Score(current) - after) / model.RequestCPU()
	}
	// A change in load alone shifts the fitted costs, and with them the best layout.
	// While the layout is steady, only a large saving in calls counts.
	switch {
	case why != lasting:
		return saving(layout.Balanced)
	case p.steady(model, current) && !p.review.offer.savesCalls(model, current):
		return 0
	}
	return saving(layout.Tolerable)
}

// steady reports whether the layout is carrying, evenly, the mix that it was chosen for.
// If all its machines are overloaded, a move would only take more of their CPU.
func (p *Planner) steady(model *layout.Model, current layout.Layout) bool {
	bound := unbalanced + p.rules.Slack()
	if total, ok := p.usageOf(everyMachine); ok {
		bound = min(max(queueing*total.Available/total.Lately, barelyUnbalanced), bound)
	}
	return !differ(model.Shares(), p.review.chosenFor) && p.busiest(current) <= bound
}

// differ reports whether two mixes of routes differ by more than noise.
func differ(a, b []float64) bool {
	const noise = 0.05
	return len(a) != len(b) || profile.Distance(a, b) > noise
}

// searchDue reports whether to search again, given the routes' shares and the
// current layout's score as a part of a request's CPU.
func (r *review) searchDue(now clock.Time, shares []float64, score float64) bool {
	const newScore = 0.08
	since := now.Sub(r.searchedAt)
	switch {
	case r.offer.target == nil:
	case since >= minPause && differ(shares, r.shares):
		r.pause = 0
	case since >= 5*minPause && math.Abs(score-r.score) > newScore:
	default:
		return since >= r.pause
	}
	return true
}
