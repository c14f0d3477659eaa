package traffic

import (
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/placewell/placewell/internal/cluster/control"
)

// Take returns what was counted since the last Take. It also picks, at random,
// about one of each edge's coming calls as its next sample. So a rare edge is
// sampled as often as a busy one, and the cost does not grow with the load.
func (g *Graph) Take(version control.Version) control.Profile {
	g.mu.Lock()
	defer g.mu.Unlock()
	p := control.Profile{Version: version}
	for i := range g.routes {
		r := &g.routes[i]
		for _, l := range r.outside.edges.load() {
			l.edge.To.entered = l.edge.advance()
		}
		for _, n := range r.Nodes() {
			n.take(&p)
		}
	}
	return p
}

func (n *Node) take(p *control.Profile) {
	if samples := n.samples.Swap(0); samples > 0 || n.entered > 0 {
		cost := control.Cost{Method: n.Method, Samples: uint64(samples), Entered: n.entered}
		if samples > 0 {
			cost.CPU, cost.Operations = time.Duration(n.cpu.Swap(0)), uint64(n.operations.Swap(0))
		}
		if n.Method == control.Handler {
			cost.Route = n.Route.Index
		}
		p.Costs = append(p.Costs, cost)
	}
	for _, l := range n.edges.load() {
		e := l.edge
		calls := e.advance()
		if calls == 0 {
			continue
		}
		// A call is counted before it is known to be remote, so its two counts
		// can fall in different profiles.
		remote := min(e.remote.Load(), calls)
		e.remote.Add(-remote)
		p.Edges = append(p.Edges, control.Edge{
			Route: n.Route.Index, From: n.Method, To: l.to,
			Calls: calls, Remote: remote,
			Overlapped: min(e.overlap.scale(calls), calls), Bytes: e.bytes.scale(calls),
		})
	}
}

// advance returns the calls since it last ran, and sets the next sample.
func (e *Edge) advance() uint64 {
	total := e.calls.Load()
	calls := total - e.reported
	e.reported = total
	e.sampleAt.Store(total + 1 + rand.Uint64N(max(calls, 1)))
	return calls
}

// ratio is the mean of recent samples.
type ratio struct{ sum, count atomic.Uint64 }

func (r *ratio) add(value uint64) {
	r.sum.Add(value)
	r.count.Add(1)
}

// scale returns n times the mean, and lets old samples fade.
func (r *ratio) scale(n uint64) uint64 {
	const keep = 64
	sum, count := r.sum.Load(), r.count.Load()
	if count == 0 {
		return 0
	}
	mean := float64(sum) / float64(count)
	if count > 2*keep {
		r.sum.Add(uint64(mean*keep) - sum)
		r.count.Add(keep - count)
	}
	return uint64(mean*float64(n) + 0.5)
}
