package search

import (
	"math"
	"math/rand/v2"
	"slices"

	"github.com/placewell/placewell/internal/manager/planner/layout"
)

// Effort grows with the program up to a cap, which keeps a usual search under a second.
const (
	effortForModule      = 3
	minEffort, maxEffort = 60, 110
	smallProgram         = 16
	thorough             = 4
	// The last run takes a further part of the effort, and balances each layout that it tries.
	polishEffort, polishHeat, polishIterations = 0.3, 0.02, 4
)

// Goal says what Improve starts from.
type Goal struct {
	// Current is the legal layout that runs now. Earlier, if set, is the result of
	// an earlier call, to be improved further.
	Current, Earlier layout.Layout
	// ChangePrice is what each machine-second of change from Current adds to a score.
	ChangePrice float64
	// Effort multiplies the usual effort.
	Effort float64
	// Thorough asks for a longer search from several starts, where good layouts are few and lie far apart.
	Thorough bool
	// Rest, if set, is called between steps.
	Rest func()
}

// Improve returns the best layout that it finds, the price of change included. It
// looks near the best so far, and then further afield, where change is ignored
// until the result is tidied.
func Improve(model *layout.Model, goal Goal, random *rand.Rand) layout.Layout {
	if whole, ok := everywhere(model.Rules); ok {
		return whole
	}
	goal.Current, goal.Earlier = goal.Current.Alike(), goal.Earlier.Alike()
	return goal.judge(model, random).fillUp(improve(model, goal, random))
}

// judge returns an annealer that only prices layouts.
func (g Goal) judge(model *layout.Model, random *rand.Rand) *annealer {
	return newAnnealer(model, Options{Current: g.Current.Alike(), ChangePrice: g.ChangePrice}, random)
}

// fillUp gives each kind every module that may be copied freely, if it has room for all and that costs next
// to nothing. Annealing drops what the present mix does not use, which routing would miss under another.
func (a *annealer) fillUp(l layout.Layout) layout.Layout {
	const nothing = 0.01
	var all layout.Set
	for m := range a.rules.Modules {
		if copiable(a.rules, m) {
			all.Add(m)
		}
	}
	for k, kind := range l {
		if more := kind.Modules.Or(all); more != kind.Modules && a.rules.Fits(kind.Class, more) {
			fuller := slices.Clone(l)
			if fuller[k].Modules = more; a.total(a.model.Score, fuller) <= a.total(a.model.Score, l)+nothing {
				l = fuller
			}
		}
	}
	return l.Merged()
}

func improve(model *layout.Model, goal Goal, random *rand.Rand) layout.Layout {
	rules := model.Rules
	effort := goal.Effort * min(max(effortForModule*float64(len(rules.Modules)), minEffort), maxEffort)
	if len(model.Traffic.Nodes) == 0 {
		// Without traffic, all that can be gained is a second replica, and a tight
		// fleet has a better use for its spare memory once traffic comes.
		if rules.Tight() || !hasLone(rules, goal.Current) {
			return goal.Current
		}
		effort /= 10
	}
	heats := []float64{0.6, 0.2, 0.05}
	switch {
	case len(rules.Modules) <= smallProgram:
		// A small program's search settles quickly, but in one of many deep valleys, so
		// it gets many short runs, some of them hot enough to forget where they began.
		heats = slices.Repeat([]float64{20, 4, 1, 0.2}, 6)
	case goal.Thorough:
		return evolve(model, goal, thorough*effort, random)
	}
	near := Options{Effort: effort / 16, Heat: 0.01, Current: goal.Current, ChangePrice: goal.ChangePrice, Rest: goal.Rest}
	cheapest := newAnnealer(model, near, random).cheapest
	known := cheapest(model.Score, goal.Current, goal.Earlier)
	best := cheapest(model.Estimate, known, Anneal(model, known, near, random))
	for _, heat := range heats {
		share := effort / float64(len(heats))
		far := Anneal(model, best, Options{Effort: share * 3 / 4, Heat: heat, Rest: goal.Rest}, random)
		near.Effort = share / 5
		best = cheapest(model.Estimate, best, Anneal(model, far, near, random))
	}
	// To an estimate, a layout that routing can even out looks no better than one that it cannot.
	near.Effort, near.Heat, near.Iterations = effort*polishEffort, polishHeat, polishIterations
	best = cheapest(model.Score, known, best, Anneal(model, best, near, random))
	if len(rules.Modules) <= smallProgram {
		// Few machines make coarse steps, so the best layout may be one that is poor without routing.
		for _, heat := range heats[:len(heats)/2] {
			near.Effort, near.Heat = 2*effort/float64(len(heats)), heat
			best = cheapest(model.Score, best, Anneal(model, best, near, random))
		}
	}
	return best
}

// cheapest returns the layout with the least cost, the price of change included. It ignores empty ones.
func (a *annealer) cheapest(cost func(layout.Layout) float64, layouts ...layout.Layout) (best layout.Layout) {
	least := math.Inf(1)
	for _, l := range layouts {
		if len(l) == 0 {
			continue
		}
		if total := a.total(cost, l); total < least {
			best, least = l, total
		}
	}
	return best
}

// total returns a layout's cost with the price of change.
func (a *annealer) total(cost func(layout.Layout) float64, l layout.Layout) float64 {
	a.draft = l
	return cost(l) + a.changeCost()
}

func hasLone(rules *layout.Rules, l layout.Layout) bool {
	for m, replicas := range rules.Replicas(l) {
		if replicas < min(2, rules.Modules[m].Limit) {
			return true
		}
	}
	return false
}

// everywhere returns the layout with the whole program on every machine, if that
// is legal and leaves no call remote.
func everywhere(rules *layout.Rules) (whole layout.Layout, ok bool) {
	for _, module := range rules.Modules {
		if module.Keyed || module.Isolated {
			return nil, false
		}
	}
	for c, class := range rules.Classes {
		whole = append(whole, layout.Kind{Class: c, Count: class.Machines, Modules: rules.Everything()})
	}
	return whole, rules.Check(whole) == nil
}
