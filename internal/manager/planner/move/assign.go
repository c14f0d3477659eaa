package move

import (
	"cmp"
	"slices"

	"github.com/placewell/placewell/internal/manager/planner/layout"
)

// Assign gives each machine a kind of target, which must account for just these
// machines. It starts as little as it can, and takes machines from the zones by turns.
func Assign(rules *layout.Rules, machines []*Machine, target layout.Layout) []layout.Set {
	var present layout.Layout
	var groups [][]int
	for _, i := range acrossZones(machines) {
		var g int
		if present, g = present.With(layout.Kind{Class: machines[i].Class, Count: 1, Modules: machines[i].Want}); g == len(groups) {
			groups = append(groups, nil)
		}
		groups[g] = append(groups[g], i)
	}
	type pairing struct {
		group, kind int
		cost        float64
	}
	var pairings []pairing
	for g, from := range present {
		for k, to := range target {
			if from.Class != to.Class {
				continue
			}
			// Pairings go by what they save, so that the largest overlaps are kept.
			cost := rules.ChangeCost(from.Modules, to.Modules) - rules.ChangeCost(layout.Set{}, to.Modules)
			if from.Modules == to.Modules {
				cost -= 1e6
			}
			for m := range from.Modules.And(to.Modules).All() {
				if rules.Modules[m].Limit == 1 {
					cost -= 1e3 // it cannot move without a gap
				} else if rules.Modules[m].Limit <= rules.Zones {
					cost -= 1e2 // it cannot move without leaving a zone for a while
				}
			}
			pairings = append(pairings, pairing{g, k, cost})
		}
	}
	slices.SortStableFunc(pairings, func(a, b pairing) int { return cmp.Compare(a.cost, b.cost) })
	wants, open := make([]layout.Set, len(machines)), slices.Clone(target)
	for _, p := range pairings {
		n := min(len(groups[p.group]), open[p.kind].Count)
		for _, i := range groups[p.group][:n] {
			wants[i] = target[p.kind].Modules
		}
		groups[p.group] = groups[p.group][n:]
		open[p.kind].Count -= n
	}
	return wants
}

// acrossZones lists the machines so that neighbours are in different zones.
func acrossZones(machines []*Machine) []int {
	order, rank, seen := make([]int, len(machines)), make([]int, len(machines)), map[string]int{}
	for i, m := range machines {
		order[i], rank[i] = i, seen[m.Zone]
		seen[m.Zone]++
	}
	slices.SortStableFunc(order, func(a, b int) int {
		return cmp.Or(rank[a]-rank[b], cmp.Compare(machines[a].Zone, machines[b].Zone))
	})
	return order
}

// Pinned reports whether a machine is to keep a module that allows one replica.
func Pinned(rules *layout.Rules, m *Machine, want layout.Set) bool {
	for module := range m.Want.And(want).All() {
		if rules.Modules[module].Limit == 1 {
			return true
		}
	}
	return false
}
