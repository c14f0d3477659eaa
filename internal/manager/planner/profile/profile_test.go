package profile

import (
	"encoding/json"
	"math"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/cluster/control"
)

var program = &control.Program{
	Modules: []control.Module{{Name: "front"}, {Name: "back"}},
	Methods: []control.Method{{Name: "back.First", Module: 1}, {Name: "back.Last", Module: 1}},
	Routes:  []control.Route{{Pattern: "/a"}, {Pattern: "/b"}},
}

func feed(p *Profile, periods int, a, b uint64) {
	for range periods {
		p.Add(control.Profile{Routes: []control.RouteTraffic{{Route: 0, Requests: a}, {Route: 1, Requests: b}}})
		p.Close(Period.Seconds())
	}
}

func TestOnlyMixesThatLastArePlannedFor(t *testing.T) {
	p := New(program)
	feed(p, 30, 90, 10)
	feed(p, 6, 10, 90)
	if mixes := p.Traffic().Mixes; len(mixes) != 1 || math.Abs(mixes[0].Shares[0]-0.9) > 0.01 || !p.InBurst() {
		t.Fatalf("in a burst, the mixes are %v", mixes)
	}
	feed(p, 20, 10, 90)
	if mixes := p.Traffic().Mixes; len(mixes) != 2 || mixes[0].Shares[0] > 0.11 || mixes[1].Weight >= mixes[0].Weight || p.InBurst() {
		t.Fatalf("after a shift, the mixes are %v", mixes)
	}
	feed(p, 20, 90, 10)
	if mixes := p.Traffic().Mixes; len(mixes) != 2 || mixes[1].Weight != mixes[0].Weight {
		t.Fatalf("after a return, the mixes are %v", mixes)
	}
	feed(p, 310, 90, 10)
	if mixes := p.Traffic().Mixes; len(mixes) != 1 {
		t.Fatalf("ten minutes later, the mixes are %v", mixes)
	}
}

func TestCallsThatOverloadHidAreCounted(t *testing.T) {
	p := New(program)
	p.Add(control.Profile{
		Routes: []control.RouteTraffic{{Requests: 1200, Outcomes: map[string]uint64{"refused": 200, "failed": 700, "done": 300}}},
		Edges:  []control.Edge{{From: control.Handler, To: 0, Calls: 1000}, {From: control.Handler, To: 1, Calls: 300}},
	})
	p.Close(Period.Seconds())
	edges := p.Traffic().Nodes[0].Edges
	if len(edges) != 2 || math.Abs(edges[0].Times-1) > 1e-6 || math.Abs(edges[1].Times-1) > 1e-6 {
		t.Errorf("each request calls each method once, but the edges are %+v", edges)
	}
}

func TestRecursionEndsInALeaf(t *testing.T) {
	p := New(program)
	p.Add(control.Profile{
		Routes: []control.RouteTraffic{{Requests: 10}},
		Edges:  []control.Edge{{From: control.Handler, To: 0, Calls: 10}, {From: 0, To: 1, Calls: 30}, {From: 1, To: 0, Calls: 20}},
	})
	p.Close(Period.Seconds())
	nodes := p.Traffic().Nodes
	runs, total := make([]float64, len(nodes)), 0.0
	runs[0] = 1
	for i, node := range nodes {
		for _, edge := range node.Edges {
			if edge.To <= i {
				t.Fatalf("node %d calls the earlier node %d", i, edge.To)
			}
			runs[edge.To] += runs[i] * edge.Times
			total += runs[i] * edge.Times
		}
	}
	if math.Abs(total-6) > 1e-9 {
		t.Errorf("a request makes %v calls, not 6", total)
	}
}

func TestABurstIsPlannedForOnceItHasFailedRequestsThreeTimes(t *testing.T) {
	p := New(program)
	feed(p, 30, 90, 10)
	for _, want := range []int{1, 1, 2} {
		for range 4 {
			p.Add(control.Profile{Routes: []control.RouteTraffic{
				{Route: 0, Requests: 10}, {Route: 1, Requests: 90, Outcomes: map[string]uint64{"failed": 30}},
			}})
			p.Close(Period.Seconds())
		}
		feed(p, 12, 90, 10)
		if mixes := p.Traffic().Mixes; len(mixes) != want || want == 2 && (mixes[1].Shares[1] < 0.8 || mixes[1].Weight != 1) {
			t.Fatalf("the mixes are %v, and there should be %d", mixes, want)
		}
	}
}

func TestAPeriodWithWorkAndNoMessageLeavesTheCostsAlone(t *testing.T) {
	p := New(program)
	p.Add(control.Profile{
		Edges: []control.Edge{{From: control.Handler, To: 0, Calls: 1000}},
		Costs: []control.Cost{{Method: 0, Samples: 10, CPU: 10 * time.Millisecond}},
	})
	p.Close(Period.Seconds())
	before := p.Save().Call
	p.CalibrateCall(Usage{Used: 5e5, Lately: 5e5, Available: 4e6})
	if got := p.Save().Call; got != before {
		t.Errorf("a call cost %v, and now costs %v", before, got)
	}
}

func TestALoggedCostThatIsNoNumberIsNotLoaded(t *testing.T) {
	p := New(program)
	p.Load(Saved{Call: 100, Evidence: math.NaN(), Extra: map[string]float64{"back": math.NaN()}})
	if _, err := json.Marshal(p.Save()); err != nil {
		t.Error(err)
	}
}
