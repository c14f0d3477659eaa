package search

import (
	"cmp"
	"slices"

	"github.com/placewell/placewell/internal/manager/planner/layout"
)

func (a *annealer) pickRemote() remote {
	at := a.random.Float64() * a.remotes[len(a.remotes)-1].upTo
	i, _ := slices.BinarySearchFunc(a.remotes, at, func(r remote, at float64) int { return cmp.Compare(r.upTo, at) })
	return a.remotes[i]
}

// bundleOf returns a node's module with all, or some kind's part, of those below.
func (a *annealer) bundleOf(node int) layout.Set {
	m := a.model.Traffic.Nodes[node].Module
	switch a.random.IntN(6) {
	case 0:
		return layout.SetOf(m)
	case 1, 2:
		return a.below[node]
	}
	first := a.random.IntN(len(a.current))
	for i := range a.current {
		if kind := &a.current[(first+i)%len(a.current)]; kind.Modules.Has(m) {
			return a.below[node].And(kind.Modules)
		}
	}
	return a.below[node]
}

func (a *annealer) anyBundle(m int) layout.Set {
	if nodes := a.nodesOf[m]; len(nodes) > 0 {
		return a.bundleOf(nodes[a.random.IntN(len(nodes))])
	}
	return layout.SetOf(m)
}

// bundleIn picks a bundle among kind k's modules, other than those in keep.
func (a *annealer) bundleIn(k int, keep layout.Set) layout.Set {
	choices := a.draft[k].Modules.Minus(keep)
	if choices.Empty() {
		return choices
	}
	bundle := a.anyBundle(a.pickDispensable(k, choices)).And(choices)
	if a.random.IntN(2) == 0 {
		// Hubs below the bundle are often still wanted by what stays.
		var wanted layout.Set
		for m := range a.draft[k].Modules.Minus(bundle).All() {
			for _, node := range a.nodesOf[m] {
				for _, edge := range a.model.Traffic.Nodes[node].Edges {
					wanted.Add(a.model.Traffic.Nodes[edge.To].Module)
				}
			}
		}
		a.work += 100
		if rest := bundle.Minus(wanted); !rest.Empty() {
			head := a.pick(bundle)
			return rest.Or(layout.SetOf(head))
		}
	}
	return bundle
}

// pickDispensable picks one of some modules of kind k. It favours those that take much memory for the calls that they get there.
func (a *annealer) pickDispensable(k int, choices layout.Set) int {
	const mostDraws = 8
	picked := a.pick(choices)
	if k >= len(a.current) {
		return picked
	}
	worth := func(m int) float64 { return a.calls[k*len(a.rules.Modules)+m] / float64(a.rules.Modules[m].Memory+1) }
	for range a.random.IntN(mostDraws) {
		if other := a.pick(choices); worth(other) < worth(picked) {
			picked = other
		}
	}
	return picked
}

func (a *annealer) pick(modules layout.Set) int {
	skip := a.random.IntN(modules.Len())
	for m := range modules.All() {
		if skip--; skip < 0 {
			return m
		}
	}
	panic("search: a set has fewer members than its length")
}
