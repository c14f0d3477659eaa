// Package layered draws a directed graph in columns, callers to the left of what
// they call, so that no edge passes behind a node. The same graph always gives the
// same drawing.
package layered

import (
	"cmp"
	"math"
	"slices"
)

const (
	// NodeHeight is the room that a node gets in its column, and laneHeight that of
	// the edges that pass through the column on their way to one node.
	NodeHeight = 30
	laneHeight = 7
	// shortestLimit is how many nodes a column may always hold.
	shortestLimit = 12
)

// Edge joins two nodes, which are numbered from 0.
type Edge struct{ From, To int }

// Place is the middle of a node, or of a lane.
type Place struct {
	Column int
	Y      float64
}

// Drawing is where everything goes.
type Drawing struct {
	Columns int
	Height  float64
	Nodes   []Place
	// Paths has a place in each column that an edge touches, from left to right,
	// which is backwards for one edge of each cycle. It is empty for a loop.
	Paths [][]Place
}

// Draw lays out a graph.
func Draw(nodes int, edges []Edge) Drawing {
	edges, order := acyclic(nodes, edges)
	var g grid
	for _, column := range assignColumns(order, edges) {
		g.add(column, NodeHeight)
	}
	paths := make([][]*item, len(edges))
	lanes := map[[2]int]*item{}
	for i, e := range edges {
		if e.From == e.To {
			continue
		}
		from, to := g.items[e.From], g.items[e.To]
		paths[i] = []*item{from}
		for column := from.Column + 1; column <= to.Column; column++ {
			next, lane := to, [2]int{e.To, column}
			if column < to.Column {
				if lanes[lane] == nil {
					lanes[lane] = g.add(column, laneHeight)
				}
				next = lanes[lane]
			}
			from.join(next)
			paths[i], from = append(paths[i], next), next
		}
	}
	d := Drawing{Columns: len(g.columns), Height: g.arrange(), Nodes: places(g.items[:nodes])}
	for _, path := range paths {
		d.Paths = append(d.Paths, places(path))
	}
	return d
}

func places(items []*item) (all []Place) {
	for _, it := range items {
		all = append(all, it.Place)
	}
	return all
}

// acyclic turns round the edges that close cycles. It also returns the nodes in an
// order in which every edge then goes forward.
func acyclic(nodes int, edges []Edge) (forward []Edge, order []int) {
	callees, called := make([][]int, nodes), make([]bool, nodes)
	for _, e := range edges {
		callees[e.From], called[e.To] = append(callees[e.From], e.To), called[e.To] || e.From != e.To
	}
	seen, finished := make([]bool, nodes), make([]int, nodes)
	var visit func(int)
	visit = func(n int) {
		if !seen[n] {
			seen[n] = true
			for _, callee := range callees[n] {
				visit(callee)
			}
			finished[n], order = len(order), append(order, n)
		}
	}
	for _, entriesOnly := range []bool{true, false} {
		for n := range nodes {
			if !entriesOnly || !called[n] {
				visit(n)
			}
		}
	}
	for _, e := range edges {
		if finished[e.From] < finished[e.To] {
			e.From, e.To = e.To, e.From
		}
		forward = append(forward, e)
	}
	slices.Reverse(order)
	return forward, order
}

// assignColumns puts each node in the first column after its callers' that has
// room. Those with the longest chains of calls below them choose first.
func assignColumns(order []int, edges []Edge) []int {
	callers := make([][]int, len(order))
	for _, e := range edges {
		if e.From != e.To {
			callers[e.To] = append(callers[e.To], e.From)
		}
	}
	chain := make([]int, len(order))
	for _, n := range slices.Backward(order) {
		for _, caller := range callers[n] {
			chain[caller] = max(chain[caller], chain[n]+1)
		}
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(chain[b], chain[a]) })
	limit := max(shortestLimit, int(2.2*math.Sqrt(float64(len(order)))))
	columns, held := make([]int, len(order)), map[int]int{}
	for _, n := range order {
		for _, caller := range callers[n] {
			columns[n] = max(columns[n], columns[caller]+1)
		}
		for held[columns[n]] >= limit {
			columns[n]++
		}
		held[columns[n]]++
	}
	return columns
}
