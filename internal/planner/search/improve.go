package search

import (
	"math/rand/v2"

	"github.com/placewell/placewell/internal/planner/layout"
)

// Effort grows with the program up to a cap, which keeps a search under a second.
const (
	effortForModule = 1.5
	maxEffort       = 90
)

// Improve returns the best layout that it finds, counting changePrice for each
// machine-second of change from the legal layout current. If an earlier call's
// result is given, it is improved further.
func Improve(model *layout.Model, current, earlier layout.Layout, changePrice float64, random *rand.Rand) layout.Layout {
	rules := model.Rules
	if whole, ok := everywhere(rules); ok {
		return whole
	}
	effort := min(effortForModule*float64(len(rules.Modules)), maxEffort)
	if len(model.Traffic.Nodes) == 0 {
		effort /= 10
	}
	priced := Options{Effort: effort / 8, Heat: 0.01, Current: current, ChangePrice: changePrice}
	judge := newAnnealer(model, priced, random)
	total := func(l layout.Layout) float64 {
		judge.draft = l
		return model.Score(l) + judge.changeCost()
	}
	best := current
	keep := func(l layout.Layout) {
		if total(l) < total(best) {
			best = l
		}
	}
	if earlier != nil {
		keep(earlier)
	}
	keep(Anneal(model, best, priced, random))
	for _, heat := range []float64{0.4, 0.15, 0.05} {
		keep(Anneal(model, Anneal(model, best, Options{Effort: effort / 4.5, Heat: heat}, random), Options{Effort: effort / 16, Heat: 0.01, Current: current, ChangePrice: changePrice}, random))
	}
	return best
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
