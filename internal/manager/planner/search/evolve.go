package search

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/placewell/placewell/internal/manager/planner/layout"
)

const (
	// An evolution anneals in rounds of at least roundEffort, if it can. The first few begin hot, at the current layout.
	leastRounds, mostRounds, mostFounders = 6, 24, 4
	roundEffort                           = 6
	// A later round begins at one member, or at a cross of two.
	founderHeat, memberHeat, crossHeat = 1, 0.5, 0.1
	// Each round ends with polishShare of its effort at roundPolishHeat, in which layouts are balanced.
	polishShare, roundPolishHeat = 0.2, 0.04
	// Members whose scores differ by less than sameScore count as one.
	sameScore = 0.005
	// crossings is how many crosses of two members are tried.
	crossings = 20
)

// evolve is a genetic search whose members are annealed. Annealing goes by an estimate, and ends in one of many
// valleys, whose true depths the estimate ranks badly. So several are kept and ranked by their score, and their kinds are mixed.
func evolve(model *layout.Model, goal Goal, effort float64, random *rand.Rand) layout.Layout {
	type member struct {
		layout.Layout
		score float64
	}
	rounds := min(max(int(effort/roundEffort), leastRounds), mostRounds)
	founders, share := min(rounds/3, mostFounders), effort/float64(rounds)
	polish := Options{
		Effort: share * polishShare, Heat: roundPolishHeat, Iterations: polishIterations,
		Current: goal.Current, ChangePrice: goal.ChangePrice, Rest: goal.Rest,
	}
	judge := goal.judge(model, random)
	var population []member // the best first
	admit := func(l layout.Layout) {
		score := judge.total(model.Score, l)
		if !slices.ContainsFunc(population, func(m member) bool { return m.score <= score && score-m.score < sameScore }) {
			population = append(population, member{l, score})
			slices.SortStableFunc(population, func(a, b member) int { return cmp.Compare(a.score, b.score) })
		}
	}
	parent := func() layout.Layout {
		return population[min(random.IntN(len(population)), random.IntN(len(population)))].Layout
	}
	admit(goal.Current)
	for round := range rounds {
		// The population dwindles, so that the last rounds refine the best.
		population = population[:min(len(population), founders, 1+3*founders*(rounds-1-round)/(2*rounds))]
		start, heat := goal.Current, float64(founderHeat)
		if round >= founders && random.IntN(2) == 0 {
			start, heat = judge.cross(parent(), parent()), crossHeat
		} else if round >= founders {
			start, heat = parent(), memberHeat*(0.3+1.4*random.Float64())
		}
		far := Anneal(model, start, Options{Effort: share * (1 - polishShare), Heat: heat, Rest: goal.Rest}, random)
		admit(Anneal(model, far, polish, random))
	}
	return population[0].Layout
}

// cross returns a legal layout in which half of second's kinds replace the most similar of first's, or else first.
func (a *annealer) cross(first, second layout.Layout) layout.Layout {
	a.model.Cost(first)
	a.model.Spread()
	a.draft = first
	a.accept()
	best, least := first, math.Inf(1)
	for range crossings {
		a.draft, a.replicas = slices.Clone(first), slices.Clone(a.counted)
		replaced := make([]bool, len(first))
		for _, j := range a.random.Perm(len(second))[:(len(second)+1)/2] {
			if k := a.mostSimilar(second[j], replaced); k >= 0 {
				replaced[k] = true
				a.remove(k, a.draft[k].Modules)
				a.add(k, second[j].Modules)
			}
		}
		for m := range a.rules.Modules {
			if a.replicas[m] == 0 {
				a.pull(a.random.IntN(len(a.draft)), a.anyBundle(m))
			}
		}
		if slices.Equal(a.draft, first) || !a.legalise() || a.rules.Check(a.draft) != nil {
			continue
		}
		if cost := a.model.Estimate(a.draft); cost < least {
			best, least = a.draft, cost
		}
	}
	return best
}

// mostSimilar returns the draft's kind of the same class that shares the most memory with kind and is not taken, or -1.
func (a *annealer) mostSimilar(kind layout.Kind, taken []bool) int {
	nearest, most := -1, int64(-1)
	for k, other := range a.draft {
		if shared := a.rules.Memory(other.Modules.And(kind.Modules)); other.Class == kind.Class && !taken[k] && shared > most {
			nearest, most = k, shared
		}
	}
	return nearest
}
