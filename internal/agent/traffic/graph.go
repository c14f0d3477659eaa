// Package traffic counts the calls of one process, and samples their cost.
//
// The graph has a node for each method within each route, made when it is first
// reached. Readers take no lock: lists are replaced, never changed.
package traffic

import (
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/placewell/placewell/internal/cluster/control"
)

// Graph is the call graph that a process has seen.
type Graph struct {
	// FirstWithin is how many of a node's runs its first sample is drawn from. The harm of
	// metering it is unknown until then, and a rare job may run only once in a process.
	FirstWithin int64

	program *control.Program
	// routes is indexed by route + 1, so that NoRoute comes first.
	routes []Route
	mu     sync.Mutex // held to add to any list, and to take a profile
	// copies is nil until Copies is called.
	copies atomic.Pointer[Graph]
}

// Copies returns the graph for the copies of requests. It is in no profile and meters nothing, but Running covers it.
func (g *Graph) Copies() *Graph {
	if g.copies.Load() == nil {
		copies := New(g.program)
		copies.FirstWithin = math.MaxInt64
		g.copies.CompareAndSwap(nil, copies)
	}
	return g.copies.Load()
}

// Route holds the nodes of one route.
type Route struct {
	Index int
	graph *Graph
	nodes list[*Node]
	// outside is the caller of work that enters the process.
	outside Node
}

// Node is one method, or one module's handler or background work, within one route.
type Node struct {
	// Refusal, while it is set, keeps new calls from running in this process.
	Refusal atomic.Pointer[error]
	// Entry is the position of its runs that come from outside the process.
	Entry Entry

	Route *Route
	// Method is control.Handler for a handler or background work.
	Method, Module int
	edges          list[link]

	// Probe lets one call from another process pass the refusal.
	Probe atomic.Bool
	// Room, if set, makes the refusal advice. It is then given only beyond so many calls from other
	// processes, and only to a caller that allows it. Insisted is set when one does not.
	Room     atomic.Int32
	Insisted atomic.Bool
	// Unbounded is set once a run has been allowed to outlast the route's timeout.
	Unbounded atomic.Bool

	// Waits counts what its runs are waiting for outside the process: other processes,
	// the store, and clients.
	Waits                    atomic.Int32
	samples, cpu, operations atomic.Int64
	// entered is its runs that came from outside the process, while a profile is taken.
	entered uint64
	// metering counts its metered runs. Each holds a thread, however long it waits.
	metering atomic.Int32
	// excused counts the runs that are still to go unmetered, though a sample is due.
	excused atomic.Int64
	recent  recentSamples
	Errors  Errors
}

type link struct {
	to   int
	edge *Edge
}

// Edge counts the calls from one node to another.
type Edge struct {
	// A call touches only the first 64 bytes.
	To    *Node
	calls atomic.Uint64
	// sampleAt is the count of calls at which the next sample is due.
	sampleAt atomic.Uint64
	endings
	// recursive is set if the edge closed a cycle. Every cycle within the process has one such.
	recursive bool

	remote         atomic.Uint64
	bytes, overlap ratio
	// reported is calls at the last profile.
	reported uint64
}

// New returns an empty graph.
func New(program *control.Program) *Graph {
	mayLock() // It takes some milliseconds, which no request should wait for.
	g := &Graph{FirstWithin: 32, program: program, routes: make([]Route, len(program.Routes)+1)}
	for i := range g.routes {
		r := &g.routes[i]
		r.Index, r.graph, r.outside.Route = i-1, g, r
	}
	return g
}

// Route returns a route by its index, which may be control.NoRoute.
func (g *Graph) Route(index int) *Route { return &g.routes[index+1] }

// Nodes returns the route's nodes so far.
func (r *Route) Nodes() []*Node { return r.nodes.load() }

// Entry returns the edge by which a call from another process enters a method.
func (r *Route) Entry(method int) *Edge { return r.outside.Edge(method) }

// HandlerEntry returns the edge by which a module's handler or background work is entered.
func (r *Route) HandlerEntry(module int) *Edge { return r.outside.Edge(^module) }

func (n *Node) known(method int) *Edge {
	for _, l := range n.edges.load() {
		if l.to == method {
			return l.edge
		}
	}
	return nil
}

// Edge returns the edge to a method, or to the handler of a module given its complement.
func (n *Node) Edge(to int) *Edge {
	if e := n.known(to); e != nil {
		return e
	}
	g := n.Route.graph
	g.mu.Lock()
	defer g.mu.Unlock()
	if e := n.known(to); e != nil {
		return e
	}
	e := new(Edge)
	if to < 0 {
		e.To = n.Route.node(control.Handler, ^to)
	} else {
		e.To = n.Route.node(to, g.program.Methods[to].Module)
	}
	e.recursive = e.To.reaches(n, map[*Node]bool{})
	n.edges.add(link{to, e})
	return e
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

func (r *Route) node(method, module int) *Node {
	for _, n := range r.Nodes() {
		if n.Method == method && n.Module == module {
			return n
		}
	}
	n := &Node{Route: r, Method: method, Module: module}
	n.Entry.Node, n.Entry.entry = n, &n.Entry
	n.excused.Store(rand.Int64N(r.graph.FirstWithin))
	r.nodes.add(n)
	return n
}

// Count counts a call, and reports whether it should be sampled.
func (e *Edge) Count() bool {
	at := e.sampleAt.Load()
	return e.calls.Add(1) >= at && e.claim(at)
}

// claim takes the sample that was due at that count, if the node can bear one.
func (e *Edge) claim(at uint64) bool {
	return e.To.metering.Load() == 0 && e.To.excused.Add(-1) < 0 && e.sampleAt.CompareAndSwap(at, math.MaxUint64)
}

// CountRemote records that a counted call left the process.
func (e *Edge) CountRemote() { e.remote.Add(1) }

// SampleBytes records the encoded size of one call's argument and result.
func (e *Edge) SampleBytes(n int) { e.bytes.add(uint64(n)) }

// SampleLocalBytes is SampleBytes for a metered call that needed no encoding, and has stopped.
func (e *Edge) SampleLocalBytes(n int) {
	e.SampleBytes(n)
	e.To.excused.Add(int64(time.Duration(n) * byteCost / allowance))
}

func (n *Node) sample(cpu time.Duration, operations int64) {
	n.cpu.Add(int64(cpu))
	n.operations.Add(operations)
	n.samples.Add(1)
}

// list is an append-only slice that can be read without a lock.
type list[T any] struct{ items atomic.Pointer[[]T] }

func (l *list[T]) load() []T {
	if items := l.items.Load(); items != nil {
		return *items
	}
	return nil
}

func (l *list[T]) add(item T) {
	items := append(l.load(), item)
	l.items.Store(&items)
}
