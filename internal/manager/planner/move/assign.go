package move

import (
	"cmp"
	"slices"

	"github.com/placewell/placewell/internal/manager/planner/layout"
)

// Assign gives each machine a kind of target, which must account for just these
// machines. It starts as little as it can, and spreads modules over zones.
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
	spreadZones(rules, machines, wants)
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

// spreadZones swaps the kinds of machines for as long as that leaves fewer modules
// with several replicas all in one zone. One of each pair must be changing anyway.
func spreadZones(rules *layout.Rules, machines []*Machine, wants []layout.Set) {
	const maxTrials = 2000
	confined, trials := confinedModules(machines, wants), 0
	for i := 0; i < len(machines) && !confined.Empty(); i++ {
		if wants[i] == machines[i].Want || wants[i].And(confined).Empty() {
			continue
		}
		for j := range machines {
			if machines[j].Zone == machines[i].Zone || machines[j].Class != machines[i].Class ||
				Pinned(rules, machines[i], wants[i]) || Pinned(rules, machines[j], wants[j]) {
				continue
			}
			if trials++; trials > maxTrials {
				return
			}
			wants[i], wants[j] = wants[j], wants[i]
			if after := confinedModules(machines, wants); after.Len() < confined.Len() {
				confined = after
				break
			}
			wants[i], wants[j] = wants[j], wants[i]
		}
	}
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

// confinedModules returns the modules with several replicas, all in one zone.
func confinedModules(machines []*Machine, wants []layout.Set) layout.Set {
	zones := map[string]layout.Set{}
	var once, twice layout.Set
	for i, m := range machines {
		zones[m.Zone] = zones[m.Zone].Or(wants[i])
		twice, once = twice.Or(once.And(wants[i])), once.Or(wants[i])
	}
	var inOne, inTwo layout.Set
	for _, modules := range zones {
		inTwo, inOne = inTwo.Or(inOne.And(modules)), inOne.Or(modules)
	}
	return twice.Minus(inTwo)
}
