package planner

import (
	"github.com/placewell/placewell/internal/manager/planner/layout"
	"github.com/placewell/placewell/internal/manager/planner/move"
)

const (
	// swapHorizon is the most seconds in which the starts of a swap may pay for themselves.
	swapHorizon = 150
	// unevenCost turns the variance of busyness into the part of the CPU that it takes to even it out.
	unevenCost = 6
	// A kind whose calls cannot go elsewhere counts as headroom times as busy as it is,
	// which gets it the fastest machines. One that a replica limit keeps from growing gets more.
	headroom, limitedHeadroom = 1.15, 1.25
	// swapsEach is the swaps that are tried, for each machine.
	swapsEach = 200
)

// fit swaps the members' wants, so that each kind gets machines as fast as its work
// needs, and returns their layout. A machine-second of change costs changePrice.
func (p *Planner) fit(model *layout.Model, wants []layout.Set, changePrice float64) layout.Layout {
	l, kindOf := p.layoutOf(wants)
	// The work is what the kinds would get on an idle fleet, where no call is spent on balance.
	ratios, cpu := model.Busyness(model.Balance(l.Alike(), roughIterations), model.Shares(), nil)
	work, power := make([]float64, len(l)), make([]float64, len(l))
	var fleet float64
	atLimit := p.atLimit(l)
	for k, kind := range l.Alike() {
		work[k], power[k] = ratios[k]*p.rules.Power(&kind), p.rules.Power(&l[k])
		if fleet += power[k]; !kind.Modules.And(atLimit).Empty() {
			work[k] *= limitedHeadroom
		} else if !kind.Modules.And(p.keyed).Empty() {
			work[k] *= headroom
		}
	}
	uneven := func(k int, more float64) float64 {
		return unevenCost * cpu / fleet * work[k] * work[k] / (power[k] + more)
	}
	for range swapsEach * len(wants) {
		i, j := p.random.IntN(len(wants)), p.random.IntN(len(wants))
		a, b, x, y := p.members[i], p.members[j], kindOf[i], kindOf[j]
		// A swap within a zone leaves each module in the zones that it had.
		if x == y || a.Class != b.Class || a.Zone != b.Zone {
			continue
		}
		more := (b.speed - a.speed) * p.rules.Classes[a.Class].Cores
		gain := uneven(x, 0) + uneven(y, 0) - uneven(x, more) - uneven(y, -more)
		seconds := p.rules.ChangeCost(a.Want, wants[j]) + p.rules.ChangeCost(b.Want, wants[i]) -
			p.rules.ChangeCost(a.Want, wants[i]) - p.rules.ChangeCost(b.Want, wants[j])
		if gain > changePrice*seconds+1e-9 && !move.Pinned(&p.rules, &a.Machine, wants[i]) && !move.Pinned(&p.rules, &b.Machine, wants[j]) {
			wants[i], wants[j], kindOf[i], kindOf[j] = wants[j], wants[i], y, x
			power[x], power[y] = power[x]+more, power[y]-more
		}
	}
	l, _ = p.layoutOf(wants)
	return l
}

// layoutOf returns the layout in which each member runs its wants, and each member's kind.
func (p *Planner) layoutOf(wants []layout.Set) (l layout.Layout, kinds []int) {
	kinds = make([]int, len(wants))
	for i, m := range p.members {
		l, kinds[i] = l.With(m.kind(wants[i]))
	}
	return l, kinds
}

// atLimit returns the modules that have all the replicas that they may have.
func (p *Planner) atLimit(l layout.Layout) (modules layout.Set) {
	for m, replicas := range p.rules.Replicas(l) {
		if limit := p.rules.Modules[m].Limit; replicas >= limit && limit < len(p.members) {
			modules.Add(m)
		}
	}
	return modules
}
