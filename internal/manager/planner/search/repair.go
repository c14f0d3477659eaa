package search

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"github.com/placewell/placewell/internal/manager/planner/layout"
)

// Repair makes l legal with few changes. If it cannot, it returns the reason and
// a layout that breaks no rule except that it lacks some modules.
func Repair(rules *layout.Rules, l layout.Layout, random *rand.Rand) (layout.Layout, error) {
	l = slices.Clone(l)
	for k := range l {
		kind := &l[k]
		kind.Modules = kind.Modules.And(rules.Classes[kind.Class].Allowed)
		kind.Modules = shrink(rules, l, k)
	}
	for m := range rules.Modules {
		l = enforceLimit(rules, l, m)
	}
	var missing layout.Set
	for m, replicas := range rules.Replicas(l) {
		if replicas == 0 {
			missing.Add(m)
		}
	}
	for _, m := range rules.LargestFirst(missing) {
		l = addReplica(rules, l, m)
	}
	for _, m := range rules.LargestFirst(missing) {
		if rules.Modules[m].Limit > 1 && rules.Machines() > 1 {
			l = addReplica(rules, l, m)
		}
	}
	if l = l.Merged(); rules.Check(l) == nil {
		return l, nil
	}
	packed, err := Pack(rules, layout.Set{}, random)
	if err != nil {
		return l, err
	}
	return packed, nil
}

// shrink returns as much of kind k as fits. It keeps first the modules that have
// no other home, and then the small ones.
func shrink(rules *layout.Rules, l layout.Layout, k int) (kept layout.Set) {
	kind := l[k]
	if rules.Fits(kind.Class, kind.Modules) {
		return kind.Modules
	}
	replicas := rules.Replicas(l)
	order := rules.LargestFirst(kind.Modules)
	slices.Reverse(order)
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(min(replicas[a]-kind.Count, 1), min(replicas[b]-kind.Count, 1)) })
	for _, m := range order {
		if more := kept.Or(layout.SetOf(m)); rules.Fits(kind.Class, more) {
			kept = more
		}
	}
	return kept
}

// enforceLimit takes module m off machines until it is within its limit.
func enforceLimit(rules *layout.Rules, l layout.Layout, m int) layout.Layout {
	if rules.Modules[m].Limit >= rules.Machines() {
		return l
	}
	excess := rules.Replicas(l)[m] - rules.Modules[m].Limit
	for k := len(l) - 1; k >= 0 && excess > 0; k-- {
		if l[k].Modules.Has(m) {
			n := min(excess, l[k].Count)
			l[k].Count -= n
			excess -= n
			l = append(l, layout.Kind{Class: l[k].Class, Count: n, Modules: l[k].Modules.Minus(layout.SetOf(m))})
		}
	}
	return l.Merged()
}

// addReplica puts module m on one more machine: the one that gives up least for
// it. Only modules with more replicas than m would have are given up.
func addReplica(rules *layout.Rules, l layout.Layout, m int) layout.Layout {
	replicas := rules.Replicas(l)
	best, bestLoss := -1, 0.0
	var bestModules layout.Set
	for k, kind := range l {
		if kind.Modules.Has(m) {
			continue
		}
		modules, loss := kind.Modules.Or(layout.SetOf(m)), 0.0
		victims := rules.LargestFirst(kind.Modules)
		// What may not share m's process goes first.
		apart := kind.Modules.And(rules.Modules[m].Apart).List()
		for _, victim := range append(apart, victims...) {
			if rules.Fits(kind.Class, modules) {
				break
			}
			if modules.Has(victim) && replicas[victim] > replicas[m]+1 {
				modules.Remove(victim)
				loss += 1 / float64(replicas[victim]-1)
			}
		}
		if rules.Fits(kind.Class, modules) && (best < 0 || loss < bestLoss) {
			best, bestLoss, bestModules = k, loss, modules
		}
	}
	if best < 0 {
		return l
	}
	l[best].Count--
	return append(l, layout.Kind{Class: l[best].Class, Count: 1, Modules: bestModules}).Merged()
}
