package simulate

import (
	"math"

	"github.com/placewell/placewell/internal/base/floats"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/trial/workload"
)

// edge is the calls that one shape made at one step of a route.
type edge struct {
	route, from, step int
	call              *workload.Call
	made, remote      float64
}

// cost is a method that ran on one shape, and its runs that came from elsewhere.
type cost struct {
	route, index int
	method       *workload.Method
	entered      float64
}

// shareOut adds each shape's CPU to its machines, and returns their parts of it.
func (f *fabric) shareOut() (parts [][]float64) {
	// A machine has to do at least leastPart of an equal share, for its own requests.
	const leastPart = 0.4
	for s, members := range f.members {
		var work, power float64
		for _, m := range members {
			work, power = work+(m.busy-m.starting)*m.Speed, power+m.Cores*m.Speed
		}
		cpu, shares := f.cpu[s]/1e6, make([]float64, len(members))
		for i, m := range members {
			even := (work+cpu)/power*m.Cores*m.Speed - (m.busy-m.starting)*m.Speed
			shares[i] = max(even, leastPart*cpu/float64(len(members)), 1e-12)
		}
		all := floats.Sum(shares)
		for i, m := range members {
			shares[i] *= f.skew(s, i) / all
			m.busy += cpu * shares[i] / m.Speed
		}
		parts = append(parts, shares)
	}
	return parts
}

// report adds a machine's part of a shape's work to its profile. The later a call comes in
// a request that may fail, the less often it is seen.
func (f *fabric) report(p *control.Profile, shape int, part float64, samples bool) {
	for _, e := range f.edges[shape] {
		seen := part
		if done := f.done[e.route]; done < 1 {
			seen *= math.Pow(done, float64(e.step)/float64(f.steps[e.route]))
		}
		calls := f.whole(seen * e.made)
		if calls == 0 {
			continue
		}
		counts := control.Edge{
			Route: e.route, From: e.from, To: e.call.Method.Index, Calls: calls, Remote: f.whole(float64(calls) * (e.remote / e.made)),
			Bytes: calls * uint64(e.call.Method.RequestBytes+e.call.Method.ResponseBytes),
		}
		if e.call.Parallel {
			counts.Overlapped = f.whole(float64(calls) * float64(e.call.Times-1) / float64(e.call.Times))
		}
		p.Edges = append(p.Edges, counts)
	}
	for _, c := range f.costs[shape] {
		counts := control.Cost{Route: c.route, Method: c.index, Entered: f.whole(part * c.entered)}
		if samples {
			counts.Samples, counts.CPU = 1, workload.Millis(c.method.CPUMicros*(0.5+f.random.Float64())/1000)
			if s := c.method.State; s != nil && s.MaxAge == 0 {
				counts.Operations = 1
			}
		}
		if samples || counts.Entered > 0 {
			p.Costs = append(p.Costs, counts)
		}
	}
}

// whole rounds a count up or down at random, so that its mean stays the same.
func (f *fabric) whole(count float64) uint64 { return uint64(count + f.random.Float64()) }
