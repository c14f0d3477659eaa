// Package groups finds the colocation groups that a careful operator would give
// Service Weaver: the legal disjoint ones with the fewest remote calls.
//
// A group is legal if it fits one machine's memory, leaves an isolated module
// alone, and keeps a sharded module from its callers, since Weaver does not route
// a local call by its key. Two replicas of a group are within every max_share.
package groups

import (
	"math"
	"math/rand/v2"
	"slices"

	"github.com/placewell/placewell/internal/trial/workload"
)

const (
	restarts = 16
	steps    = 400_000
	// The temperature falls between these shares of all of a request's calls.
	hottest, coldest = 0.05, 0.0001
	// perByte makes a call with 4 KiB of payloads cost as much as two empty ones.
	perByte = 1.0 / 4096
)

// Layout is the result of a search.
type Layout struct {
	Groups [][]*workload.Module
	// RemoteCalls is the mean for a request of the first phase.
	RemoteCalls float64
}

// graph holds, for each pair of modules and both ways, a mean request's calls
// between them, and their cost.
type graph struct {
	*workload.Workload
	calls, cost [][]float64
	apart       [][]bool
	total       float64
}

// Best anneals from several seeded starts.
func Best(w *workload.Workload) Layout {
	g := newGraph(w)
	var best []int
	for seed := range uint64(restarts) {
		if found := g.anneal(rand.New(rand.NewPCG(seed, 0))); best == nil || cut(g.cost, found) < cut(g.cost, best) {
			best = found
		}
	}
	groups := make([][]*workload.Module, len(best))
	for i, group := range best {
		groups[group] = append(groups[group], w.Modules[i])
	}
	return Layout{slices.DeleteFunc(groups, func(g []*workload.Module) bool { return g == nil }), cut(g.calls, best)}
}

func newGraph(w *workload.Workload) *graph {
	g, n := &graph{Workload: w}, len(w.Modules)
	for _, a := range w.Modules {
		apart := make([]bool, n)
		for j, b := range w.Modules {
			apart[j] = a != b && (a.Isolated || b.Isolated)
		}
		g.calls, g.cost, g.apart = append(g.calls, make([]float64, n)), append(g.cost, make([]float64, n)), append(g.apart, apart)
	}
	mix, weights := w.Traffic.Phases[0].Mix, 0.0
	for _, weight := range mix {
		weights += weight
	}
	for _, r := range w.Routes {
		g.visit(r.Method, mix[r.Name]/weights)
	}
	return g
}

func (g *graph) visit(m *workload.Method, runs float64) {
	for _, c := range m.Calls {
		calls := runs * float64(c.Times*c.Percent) / 100
		if from, to := slices.Index(g.Modules, m.Module), slices.Index(g.Modules, c.Method.Module); from != to {
			cost := calls * (1 + perByte*float64(c.Method.RequestBytes+c.Method.ResponseBytes))
			g.total += cost
			for _, pair := range [][2]int{{from, to}, {to, from}} {
				a, b := pair[0], pair[1]
				g.calls[a][b] += calls
				g.cost[a][b] += cost
				g.apart[a][b] = g.apart[a][b] || c.Method.Module.Sharded
			}
		}
		g.visit(c.Method, calls)
	}
}

// cut sums the weights between groups.
func cut(weights [][]float64, group []int) (sum float64) {
	for a := range group {
		for b := range a {
			if group[a] != group[b] {
				sum += weights[a][b]
			}
		}
	}
	return sum
}

// anneal returns each module's group. A step moves one module, or swaps two.
func (g *graph) anneal(random *rand.Rand) []int {
	n := len(g.Modules)
	group := random.Perm(n)
	best, cost, least := slices.Clone(group), 0.0, 0.0
	for step := range steps {
		temperature := g.total * hottest * math.Pow(coldest/hottest, float64(step)/steps)
		a, b := random.IntN(n), random.IntN(n)
		wasA, wasB := group[a], group[b]
		var change float64
		switch kind := random.IntN(8); {
		case kind == 0:
			change = g.move(group, a, b) // b as a group's number, which is often empty
		case kind < 5:
			change = g.move(group, a, wasB)
		default:
			change = g.move(group, a, wasB) + g.move(group, b, wasA)
		}
		if change > -temperature*math.Log(random.Float64()) || !g.legal(group, a) || !g.legal(group, b) {
			group[a], group[b] = wasA, wasB
		} else if cost += change; cost < least {
			least = cost
			copy(best, group)
		}
	}
	return best
}

// move returns the change in cost.
func (g *graph) move(group []int, module, to int) (change float64) {
	for other, at := range group {
		if at == group[module] {
			change += g.cost[module][other]
		}
		if at == to {
			change -= g.cost[module][other]
		}
	}
	group[module] = to
	return change
}

// legal checks the group that holds a module.
func (g *graph) legal(group []int, module int) bool {
	var memory float64
	for other, at := range group {
		if at == group[module] {
			if memory += g.Modules[other].MemoryMiB; g.apart[module][other] {
				return false
			}
		}
	}
	return memory <= g.Machine.ModuleMemoryMiB*(1+1e-9)
}
