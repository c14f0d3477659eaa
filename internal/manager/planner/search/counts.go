package search

import (
	"math"
	"slices"

	"github.com/placewell/placewell/internal/manager/planner/layout"
)

// transfer turns n machines of one kind of the draft into another.
func (a *annealer) transfer(from, to, n int) {
	a.draft[from].Count -= n
	a.draft[to].Count += n
	for m := range a.draft[from].Modules.All() {
		a.replicas[m] -= n
	}
	for m := range a.draft[to].Modules.All() {
		a.replicas[m] += n
	}
}

// inZones mostly rounds a number of machines up to as many for each zone, if that is no more than most.
// Counts that divide by the zones are cheaper, so steps of single machines would have to climb from one to the next.
func (a *annealer) inZones(n, most int) int {
	zones := a.rules.Zones
	if zones < 2 || a.random.IntN(4) == 0 {
		return n
	}
	if rounded := (n + zones - 1) / zones * zones; rounded <= most {
		return rounded
	}
	return n
}

// room returns how many machines the limits allow to go from one kind to another.
func (a *annealer) room(from, to int) int {
	if a.draft[from].Class != a.draft[to].Class || from == to {
		return 0
	}
	room := a.draft[from].Count
	for _, m := range a.limited {
		if a.draft[to].Modules.Has(m) && !a.draft[from].Modules.Has(m) {
			room = min(room, a.rules.Modules[m].Limit-a.replicas[m])
		}
	}
	return room
}

// spare returns how many machines kind k can lose while it keeps one, and each of
// its modules two.
func (a *annealer) spare(k int) int {
	spare := a.draft[k].Count - 1
	for m := range a.draft[k].Modules.All() {
		spare = min(spare, a.replicas[m]-2)
	}
	return spare
}

// recount moves machines from idle kinds to busy ones, by the flows that the
// model holds. It reports whether it moved any.
func (a *annealer) recount() (moved bool) {
	a.ratios, _ = a.model.Busyness(&a.model.Flows, a.model.Shares(), a.ratios)
	// A machine brings its gateway's work with it, so only the rest is shared out.
	gateway := layout.Gateway / a.model.RequestCPU()
	load := func(k int) float64 {
		return max(0, a.ratios[k]-gateway) * float64(a.draft[k].Count) / max(1-gateway, 0.01)
	}
	for range a.draft {
		a.work += float64(20 * len(a.draft))
		busy := slices.Index(a.ratios, slices.Max(a.ratios))
		if a.ratios[busy] <= layout.Balanced {
			break
		}
		idle, most := -1, 0.0
		for k := range a.draft {
			if surplus := float64(a.draft[k].Count) - load(k); surplus > most && a.room(k, busy) > 0 && a.spare(k) > 0 {
				idle, most = k, surplus
			}
		}
		if idle < 0 {
			a.ratios[busy] = 1
			continue
		}
		wanted := int(math.Ceil(load(busy))) - a.draft[busy].Count
		n := a.inZones(max(1, min(wanted, int(most), a.room(idle, busy), a.spare(idle))), min(a.room(idle, busy), a.spare(idle)))
		for k, change := range [...]int{0: n, 1: -n} {
			k = [...]int{busy, idle}[k]
			a.ratios[k] = gateway + (a.ratios[k]-gateway)*float64(a.draft[k].Count)/float64(a.draft[k].Count+change)
		}
		a.transfer(idle, busy, n)
		moved = true
	}
	return moved
}

// legalise brings the draft within the replica limits, by changing counts, and
// reports whether it is then legal. Mutations have seen to each kind's own fit.
func (a *annealer) legalise() bool {
	for _, m := range a.limited {
		for k := range a.draft {
			if excess := a.replicas[m] - a.rules.Modules[m].Limit; excess > 0 && a.draft[k].Modules.Has(m) {
				a.shed(k, m, min(excess, a.draft[k].Count-1))
			}
		}
	}
	for m, replicas := range a.replicas {
		if replicas < 1 || replicas > a.rules.Modules[m].Limit {
			return false
		}
	}
	a.draft = slices.DeleteFunc(a.draft, func(kind layout.Kind) bool { return kind.Count == 0 })
	var seen layout.Set
	for k := range a.draft {
		modules := a.draft[k].Modules
		if modules.Empty() && !a.rules.Classes[a.draft[k].Class].Allowed.Empty() || a.Disjoint && !seen.And(modules).Empty() {
			return false
		}
		seen = seen.Or(modules)
	}
	return len(a.draft) <= max(a.maxKinds, len(a.current))
}

// shed gives n machines of kind k to a kind without module m.
func (a *annealer) shed(k, m, n int) {
	first := a.random.IntN(len(a.draft))
	for i := range a.draft {
		if to := (first + i) % len(a.draft); n > 0 && !a.draft[to].Modules.Has(m) && a.room(k, to) >= n {
			a.transfer(k, to, n)
			return
		}
	}
}
