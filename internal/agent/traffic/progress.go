package traffic

import (
	"iter"
	"sync/atomic"
)

// Every call that an edge counts ends in exactly one of Finish, Abandon and Leave, so
// the calls under way are a difference of counters, and no call is listed anywhere. Ages
// come from marks: a call that ends in a later generation than it began was under way
// at the last mark.

// endings counts how an edge's calls have ended.
type endings struct {
	finished, abandoned, left atomic.Uint64
	generation                atomic.Uint32
	// marked is the calls that were under way at the last mark, and endedMarked those of them
	// that have ended. Races between a mark and a call only ever make their difference too small.
	marked      int64
	endedMarked atomic.Int64
}

// Generation must be read before Count, and given to whatever ends the call.
func (e *Edge) Generation() uint32 { return e.generation.Load() }

// Finish ends a call that ran here, and returned while its context lasted.
func (e *Edge) Finish(generation uint32) { e.end(&e.finished, generation) }

// Abandon ends a call that ran here, and returned after its context had ended.
func (e *Edge) Abandon(generation uint32) { e.end(&e.abandoned, generation) }

// Leave ends a call that does not run in this process.
func (e *Edge) Leave(generation uint32) { e.end(&e.left, generation) }

func (e *Edge) end(how *atomic.Uint64, generation uint32) {
	how.Add(1)
	if generation != e.generation.Load() {
		e.endedMarked.Add(1)
	}
}

func (e *Edge) ended() uint64 { return e.finished.Load() + e.abandoned.Load() + e.left.Load() }

// Entered returns how many calls have run here. It misses any that begin while it looks.
func (e *Edge) Entered() uint64 {
	calls := e.calls.Load()
	return calls - min(e.left.Load(), calls)
}

// Finished returns how many calls have returned while their contexts lasted.
func (e *Edge) Finished() uint64 { return e.finished.Load() }

// UnderWay returns how many calls run now. It misses any that begin while it looks.
func (e *Edge) UnderWay() int {
	calls := e.calls.Load()
	return int(max(int64(calls-e.ended()), 0))
}

// Mark marks the calls that are under way, and no others. Only one goroutine may
// use it and Marked.
func (e *Edge) Mark() {
	e.endedMarked.Store(0)
	calls := e.calls.Load()
	e.generation.Add(1)
	e.marked = int64(calls - e.ended())
}

// Marked returns how many of the marked calls are still under way.
func (e *Edge) Marked() int { return int(max(e.marked-e.endedMarked.Load(), 0)) }

// Edges yields every edge with the node that it comes from, which is nil for work that
// enters the process.
func (g *Graph) Edges() iter.Seq2[*Node, *Edge] {
	return func(yield func(*Node, *Edge) bool) {
		for i := range g.routes {
			r := &g.routes[i]
			for _, l := range r.outside.edges.load() {
				if !yield(nil, l.edge) {
					return
				}
			}
			for _, n := range r.Nodes() {
				for _, l := range n.edges.load() {
					if !yield(n, l.edge) {
						return
					}
				}
			}
		}
	}
}

// Running reports whether a call from within the process, that was counted earlier,
// may still be running in a module.
func (g *Graph) Running(module int) bool {
	for from, e := range g.Edges() {
		// In this order, a later call cannot make up for one that runs.
		if from != nil && e.To.Module == module && e.ended() != e.calls.Load() {
			return true
		}
	}
	copies := g.copies.Load()
	return copies != nil && copies.Running(module)
}
