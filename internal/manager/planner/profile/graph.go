package profile

import (
	"slices"

	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/manager/planner/layout"
)

// faded is the calls a request below which an edge is left out of the graph.
const faded = 1e-5

// Traffic returns the call graphs and the mixes to plan for.
func (p *Profile) Traffic() *layout.Traffic {
	t := &layout.Traffic{Call: p.costs.call, Mixes: p.mixes.planned(len(p.routes))}
	for r := range p.routes {
		t.Entries, t.Keyed = append(t.Entries, len(t.Nodes)), append(t.Keyed, p.routes[r].keyed)
		t.Critical = append(t.Critical, p.program.Routes[r].Priority > 0)
		t.Nodes = p.appendGraph(t.Nodes, r)
	}
	return t
}

// appendGraph appends the nodes of route r, callers first. A call back to a
// method that is already on the path ends in a leaf: its own calls are counted
// with those of the first run.
func (p *Profile) appendGraph(nodes []layout.Node, r int) []layout.Node {
	route := &p.routes[r]
	callees := map[int][]int{}
	for _, key := range route.sortedEdges() {
		if route.requests > 0 && route.edges[key].Calls > faded*route.requests {
			callees[key.From] = append(callees[key.From], key.To)
		}
	}
	order := callersFirst(callees)
	position := map[int]int{}
	for _, method := range order {
		position[method] = len(nodes)
		nodes = append(nodes, p.node(r, method))
	}
	runs := map[int]float64{control.Handler: route.requests}
	for _, from := range order {
		for _, to := range callees[from] {
			counts, at := route.edges[edgeKey{from, to}], position[to]
			if at > position[from] {
				runs[to] += counts.Calls
			} else {
				echo := p.node(r, to)
				echo.Echo = true
				at, nodes = len(nodes), append(nodes, echo)
			}
			caller := &nodes[position[from]]
			caller.Edges = append(caller.Edges, layout.Edge{
				To: at, Times: route.uncensored(counts.Calls / runs[from]),
				Bytes: counts.Bytes / counts.Calls, Serial: 1 - counts.Overlapped/counts.Calls,
			})
		}
	}
	return nodes
}

func (p *Profile) node(r, method int) layout.Node {
	module := p.moduleOf(r, method)
	node := layout.Node{Route: r, Method: method, Module: module, Keyed: p.program.Modules[module].Keyed}
	if method == control.Handler {
		node.Keyed = node.Keyed && p.program.Routes[r].KeyParam != ""
		if owners := p.program.KeyModule(r); owners >= 0 && owners != module {
			node.Keyed, node.KeyModule = false, &owners
		}
	}
	node.CPU, node.Operations = p.runCPU(r, method), p.sample(r, method).operations()
	return node
}

// runCPU returns the CPU of one run, with what its samples miss.
func (p *Profile) runCPU(r, method int) float64 {
	return max(0, p.sample(r, method).mean()+p.costs.extra[p.moduleOf(r, method)])
}

// callersFirst lists what the handler reaches, in reverse postorder.
func callersFirst(callees map[int][]int) (order []int) {
	seen := map[int]bool{}
	var visit func(method int)
	visit = func(method int) {
		seen[method] = true
		for _, callee := range callees[method] {
			if !seen[callee] {
				visit(callee)
			}
		}
		order = append(order, method)
	}
	visit(control.Handler)
	slices.Reverse(order)
	return order
}
