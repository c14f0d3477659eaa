package traffic

import (
	"slices"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/cluster/control"
)

func TestRecentTrafficFadesAndTotalsStay(t *testing.T) {
	program := &control.Program{Routes: []control.Route{{Pattern: "/a"}}}
	latency := make([]uint64, control.LatencyBuckets+5)
	latency[control.LatencyBucket(time.Millisecond)], latency[control.LatencyBucket(time.Second)] = 98, 2
	profile := control.Profile{
		Routes: []control.RouteTraffic{
			{Requests: 100, Latency: latency, Outcomes: map[string]uint64{"done": 100}}, {Route: 7, Requests: 1},
		},
		Edges: []control.Edge{{Remote: 300}, {Route: control.NoRoute, Remote: 1}},
	}
	var m Meter
	now := time.Now()
	for range 35 {
		m.Add(now, program, profile)
		now = now.Add(time.Second)
	}
	r := m.Routes(now, program)[0].Recent
	if r.PerSecond != 100 || r.RemoteCalls != 3 || r.P50MS < 1 || r.P50MS > 1.3 || r.P99MS < 1000 || r.P99MS > 1300 {
		t.Errorf("got %+v", r)
	}
	later := m.Routes(now.Add(time.Minute), program)[0]
	if later.Recent.PerSecond != 0 || later.Recent.P99MS != 0 || later.Requests != 3500 || later.Outcomes["done"] != 3500 {
		t.Errorf("a minute later, got %+v", later)
	}
	if m.Keep(nil); m.Routes(now, program)[0].Requests != 0 {
		t.Error("a route that no program has was kept")
	}
}

func TestHistoryHasAPointForEachStepWithTraffic(t *testing.T) {
	program := &control.Program{Routes: []control.Route{{Pattern: "/a"}}}
	profile := control.Profile{
		Routes: []control.RouteTraffic{{Requests: 3, Latency: []uint64{3}, Outcomes: map[string]uint64{"done": 2, "refused": 1}}},
	}
	var m Meter
	began := time.Unix(1000, 0)
	for _, second := range []time.Duration{0, 1, 4, 61} {
		m.Add(began.Add(second*time.Second), program, profile)
	}
	want := []Point{{began.Add(Step), 9, 3, 0.1, 0.1}, {began.Add(13 * Step), 3, 1, 0.1, 0.1}}
	if got := m.History(began.Add(2 * time.Minute))["/a"]; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
	if got := m.History(began.Add(Memory + time.Minute))["/a"]; !slices.Equal(got, want[1:]) {
		t.Errorf("later, got %v, want %v", got, want[1:])
	}
}
