// Package search finds layouts: a first legal one, a repaired one, and a cheap
// one for measured traffic. It is seeded, and counts its effort in steps rather
// than time, so the same input gives the same layout.
package search

import (
	"math"
	"math/rand/v2"
	"slices"

	"github.com/placewell/placewell/internal/manager/planner/layout"
)

// Options tunes one run of Anneal.
type Options struct {
	// Effort is in millions of elementary steps. One takes about 5 ms.
	Effort float64
	// Heat is the loss of score that the search accepts at first.
	Heat float64
	// Current, if set, is what runs now, and each machine-second of change from it
	// adds ChangePrice to a layout's score.
	Current     layout.Layout
	ChangePrice float64
	// Iterations, if set, is how far each layout is balanced before it is judged. Otherwise
	// its cost is estimated, which is many times quicker.
	Iterations int
	// Disjoint allows each module in one kind only. start must be such a layout.
	// It is off because it gains nothing: Larkspur then makes 2.5 remote calls, not 1.6. Turn it on only
	// as a baseline for the search (journal/placement-search.md).
	Disjoint bool
	// Rest, if set, is called between steps.
	Rest func()
}

// finalHeat is the loss of score that the search accepts at the end.
const finalHeat = 0.002

// Anneal returns the best layout that simulated annealing finds from the legal
// layout start. Every layout that it visits is legal.
func Anneal(model *layout.Model, start layout.Layout, options Options, random *rand.Rand) layout.Layout {
	a := newAnnealer(model, options, random)
	a.draft = slices.Clone(start)
	score := model.Cost(a.draft) + model.Overhead() + a.changeCost()
	model.Spread()
	score += a.imbalance()
	a.accept()
	best, bestScore := slices.Clone(start), score

	budget := options.Effort * 1e6
	for a.work < budget {
		if options.Rest != nil {
			options.Rest()
		}
		heat := options.Heat * math.Pow(finalHeat/options.Heat, a.work/budget)
		bar := score - heat*math.Log(random.Float64())
		next, ok := a.try(bar)
		if !ok {
			continue
		}
		score = next
		a.accept()
		if score < bestScore {
			best, bestScore = append(best[:0], a.current...), score
		}
	}
	return best.Merged()
}

// annealer holds a current layout, what is known of the traffic through it, and
// a draft of the next.
type annealer struct {
	Options
	model  *layout.Model
	rules  *layout.Rules
	random *rand.Rand
	// work counts the steps taken, and pass is those in one pass of the model.
	work, pass float64
	maxKinds   int
	limited    []int        // the modules whose limit can bind
	below      []layout.Set // by node: the modules that can run with it
	nodesOf    [][]int      // by module

	current layout.Layout
	used    []layout.Set // by kind: the modules that get work there
	calls   []float64    // by kind and module: its runs there for a mean request
	remotes []remote
	counted []int // by module: its replicas in current

	draft    layout.Layout
	replicas []int // by module: its replicas in draft
	scratch  []int
	ratios   []float64
}

// remote is an edge that leaves a kind. upTo is the running total of their costs.
type remote struct {
	kind, to int
	upTo     float64
}

func newAnnealer(model *layout.Model, options Options, random *rand.Rand) *annealer {
	rules, nodes := model.Rules, model.Traffic.Nodes
	a := &annealer{
		Options: options, model: model, rules: rules, random: random,
		below: make([]layout.Set, len(nodes)), nodesOf: make([][]int, len(rules.Modules)),
		pass: float64(2*len(rules.Modules) + 100),
	}
	var largest int64 = 1
	for _, class := range rules.Classes {
		largest = max(largest, class.Memory)
	}
	a.maxKinds = 10 + len(rules.Classes) + 2*int(rules.Memory(rules.Everything())/largest)
	for m, module := range rules.Modules {
		if module.Limit < rules.Machines() {
			a.limited = append(a.limited, m)
		}
	}
	for i, node := range slices.Backward(nodes) {
		a.nodesOf[node.Module] = append(a.nodesOf[node.Module], i)
		a.below[i].Add(node.Module)
		a.pass += float64(3 + 3*len(node.Edges))
		for _, edge := range node.Edges {
			if to := nodes[edge.To]; !to.Keyed && !rules.Modules[to.Module].Isolated && !rules.Modules[node.Module].Isolated {
				a.below[i] = a.below[i].Or(a.below[edge.To])
			}
		}
	}
	return a
}

// try drafts a neighbour, and returns its score if that is below bar. The cheap
// parts of the score come first, since most drafts fail on them alone.
func (a *annealer) try(bar float64) (float64, bool) {
	a.draft = append(a.draft[:0], a.current...)
	a.replicas = append(a.replicas[:0], a.counted...)
	a.work += 300
	if !a.mutate() || !a.legalise() || slices.Equal(a.draft, a.current) {
		return 0, false
	}
	for recounts := 0; ; recounts++ {
		a.work += a.pass
		score := a.model.Cost(a.draft) + a.model.Overhead()
		if score > bar {
			return 0, false
		}
		a.work += a.pass
		a.model.Spread()
		score += a.changeCost()
		if score > bar {
			return 0, false
		}
		if total := score + a.imbalance(); total <= bar {
			return total, true
		}
		if a.Iterations > 0 || recounts == 2 || !a.recount() {
			return 0, false
		}
	}
}

// imbalance returns the cost of the draft's busy kinds. The model must hold its cheapest flows.
func (a *annealer) imbalance() float64 {
	if a.Iterations == 0 {
		return a.model.Imbalance()
	}
	a.work += 5 * float64(a.Iterations) * a.pass
	return a.model.FullLoadCost(a.Iterations)
}

// accept makes the draft current. The model must hold the draft's flows.
func (a *annealer) accept() {
	a.work += a.pass
	a.current = append(a.current[:0], a.draft...)
	a.counted = a.rules.Replicas(a.current)
	kinds := len(a.current)
	a.used = append(a.used[:0], make([]layout.Set, kinds)...)
	modules, shares := len(a.rules.Modules), a.model.Shares()
	a.calls = append(a.calls[:0], make([]float64, kinds*modules)...)
	for i := range a.model.Traffic.Nodes {
		node := &a.model.Traffic.Nodes[i]
		for k, runs := range a.model.Flows.Runs[i*kinds : (i+1)*kinds] {
			if runs > 0 {
				a.used[k].Add(node.Module)
				a.calls[k*modules+node.Module] += runs * shares[node.Route]
			}
		}
	}
	a.remotes = a.remotes[:0]
	var total float64
	a.model.EachRemote(func(kind, to int, cost float64) {
		// The root gives cheap edges their turn too.
		total += math.Sqrt(cost)
		a.remotes = append(a.remotes, remote{kind, to, total})
	})
}

// changeCost estimates the price of turning Current into the draft. Each kind
// takes the machines of the nearest current kind, and any beyond those at the
// cost of starting most of it.
func (a *annealer) changeCost() float64 {
	if a.ChangePrice == 0 {
		return 0
	}
	a.work += float64(2 * len(a.draft) * len(a.Current))
	left := a.scratch[:0]
	for _, kind := range a.Current {
		left = append(left, kind.Count)
	}
	a.scratch = left
	var seconds float64
	for k := range a.draft {
		kind := &a.draft[k]
		nearest, fewest := -1, 0
		for j := range a.Current {
			from := &a.Current[j]
			if from.Class != kind.Class || left[j] == 0 {
				continue
			}
			distance := 2*kind.Modules.Minus(from.Modules).Len() + from.Modules.Minus(kind.Modules).Len()
			if nearest < 0 || distance < fewest {
				nearest, fewest = j, distance
			}
		}
		rest := kind.Count
		if nearest >= 0 {
			n := min(rest, left[nearest])
			left[nearest] -= n
			rest -= n
			seconds += float64(n) * a.rules.ChangeCost(a.Current[nearest].Modules, kind.Modules)
		}
		if rest > 0 {
			seconds += float64(rest) * a.rules.ChangeCost(layout.Set{}, kind.Modules)
		}
	}
	return seconds * a.ChangePrice
}
