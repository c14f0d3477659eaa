package traffic

// positionDepths is how many of the shallowest depths have positions. Deeper calls are
// rare outside a recursion, which would otherwise leave its route a position for each depth.
const positionDepths = 16

// Position is a node at one depth of a request's tree of calls. A handler or task has
// depth 0, and a method has one more than its caller, in whichever process that runs.
type Position struct {
	Node  *Node
	Depth int
}

// Positions returns those at which the route has run a local call so far.
func (r *Route) Positions() []Position { return r.positions.load() }

// PositionAt returns the index in Route.Positions of the node at a depth. It is beyond
// any index if there is no such position yet. It is inlined.
func (n *Node) PositionAt(depth int) uint {
	if uint(depth) < positionDepths {
		return uint(n.positions[depth].Load()) - 1
	}
	return ^uint(0)
}

// AddPosition records that the node runs at a depth.
func (n *Node) AddPosition(depth int) {
	if depth >= positionDepths || n.positions[depth].Load() != 0 {
		return
	}
	r := n.Route
	r.graph.mu.Lock()
	defer r.graph.mu.Unlock()
	if n.positions[depth].Load() == 0 {
		r.positions.add(Position{n, depth})
		n.positions[depth].Store(uint32(len(r.Positions())))
	}
}

// reaches reports whether a chain of known edges leads from n to target.
func (n *Node) reaches(target *Node, seen map[*Node]bool) bool {
	if n == target || seen[n] {
		return n == target
	}
	seen[n] = true
	for _, l := range n.edges.load() {
		if l.edge.To.reaches(target, seen) {
			return true
		}
	}
	return false
}
