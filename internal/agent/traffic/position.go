package traffic

import (
	"sync/atomic"

	"github.com/placewell/placewell/internal/agent/decl"
)

// The graph counts by node, but a run's context must also tell its depth. So each node at which
// work enters the process has a tree of positions. A position keeps a Site for each method that
// it has called, with all that such a call needs, so that a call whose memory is in no cache
// fetches it at once and follows no chain of pointers.

// framedDepths is how many of the shallowest depths have positions of their own. Deeper calls
// are rare outside a recursion, which would otherwise leave a position for each depth.
const framedDepths = 16

// NoFrame is the Frame of a position that has none.
const NoFrame = ^uint32(0)

// Position is a node at one depth below an entry.
type Position struct {
	sites list[Site]
	Node  *Node
	entry *Entry
	// depth is at most framedDepths, which stands for all from there on.
	depth int
	// frame is one more than its index in the entry's Frames, or 0.
	frame atomic.Uint32
}

// Entry is the position of work that has just entered the process.
type Entry struct {
	Position
	frames list[Frame]
	// below holds the other positions. The graph's mutex guards it.
	below map[positionKey]*Position
}

type positionKey struct {
	node  *Node
	depth int
}

// Frame is a position at which a call has run in this process, with its depth below the entry.
type Frame struct {
	Position *Position
	Depth    int
}

// Site is the calls of one method from one position. It is immutable, and fills one cache line.
type Site struct {
	Contract *decl.Method
	// Binding is the method's *decl.Bound.
	Binding any
	Edge    *Edge
	// Node is that of Edge.To and of To.
	Node *Node
	To   *Position
	// Method and Module are indexes in the program.
	Method, Module int32
	// Frame is that of To, unless To had none when the site was made.
	Frame uint32
	// Recursive is set if Edge closed a cycle.
	Recursive bool
}

// Frames returns the positions at which calls have run so far. Work that enters makes a context for each.
func (e *Entry) Frames() []Frame { return e.frames.load() }

// Site returns the site of a contract, or nil if there is none yet. It is inlined.
func (p *Position) Site(contract *decl.Method) *Site {
	sites := p.sites.load()
	for i := range sites {
		if sites[i].Contract == contract {
			return &sites[i]
		}
	}
	return nil
}

// AddSite is Site for a method that may be new, given its index. Local says that its calls will likely run here.
func (p *Position) AddSite(binding decl.Binding, method int, local bool) *Site {
	edge := p.Node.Edge(method)
	to := p.entry.position(edge.To, min(p.depth+1, framedDepths))
	site := Site{
		Contract: binding.Contract(), Binding: binding, Edge: edge, Node: edge.To, To: to,
		Method: int32(method), Module: int32(edge.To.Module), Frame: NoFrame, Recursive: edge.recursive,
	}
	if local {
		site.Frame = to.Frame()
	}
	g := p.Node.Route.graph
	g.mu.Lock()
	defer g.mu.Unlock()
	if p.Site(site.Contract) == nil {
		p.sites.add(site)
	}
	return p.Site(site.Contract)
}

func (e *Entry) position(node *Node, depth int) *Position {
	g := node.Route.graph
	g.mu.Lock()
	defer g.mu.Unlock()
	key := positionKey{node, depth}
	if e.below == nil {
		e.below = map[positionKey]*Position{}
	}
	if e.below[key] == nil {
		e.below[key] = &Position{Node: node, entry: e, depth: depth}
	}
	return e.below[key]
}

// Frame returns the index of a position in its entry's Frames, and adds it there if it is new.
func (p *Position) Frame() uint32 {
	if p.frame.Load() == 0 && p.depth < framedDepths {
		p.addFrame()
	}
	return p.frame.Load() - 1 // NoFrame, if it is too deep
}

func (p *Position) addFrame() {
	g := p.Node.Route.graph
	g.mu.Lock()
	defer g.mu.Unlock()
	if p.frame.Load() == 0 {
		p.entry.frames.add(Frame{p, p.depth})
		p.frame.Store(uint32(len(p.entry.Frames())))
	}
}
