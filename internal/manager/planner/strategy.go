package planner

import (
	"math"

	"github.com/placewell/placewell/internal/manager/planner/layout"
	"github.com/placewell/placewell/internal/manager/planner/profile"
)

// strategy decides what traffic to plan for, and when a move is worth making.
type strategy interface {
	traffic(p *profile.Profile) *layout.Traffic
	// accepts is asked once a period, of the given seconds, about the best offer.
	accepts(o offer, machines int, seconds float64) bool
}

// skiRental is the classic rent-or-buy rule: it moves once the loss paid for staying has reached the price of moving.
// Each recent move raises the price, since traffic that has just changed is likely
// to change again.
type skiRental struct{ loss, recentMoves float64 }

const (
	// idleWhileChanging is the part of its work that a changing machine does not do.
	idleWhileChanging = 0.4
	// failureCost is how much faster the loss grows when every request is failing.
	failureCost = 20
	// Losses and moves fade over these times. A saving too small to pay for its move
	// within about lossSeconds is never bought.
	lossSeconds, moveMemorySeconds = 120, 300
)

func (*skiRental) traffic(p *profile.Profile) *layout.Traffic { return p.Traffic() }

func (r *skiRental) accepts(o offer, machines int, seconds float64) bool {
	r.recentMoves *= math.Exp(-seconds / moveMemorySeconds)
	if o.gain < minGain && (o.cpuSaturated || !o.paysWithin(quickPayback, machines)) {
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
