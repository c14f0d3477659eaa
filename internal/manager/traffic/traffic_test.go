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
	if m.Keep(now.Add(Memory), nil); m.Routes(now, program)[0].Requests != 0 {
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

func TestFailuresAreTheUnionOfNotDoneAnd5xx(t *testing.T) {
	program := &control.Program{Routes: []control.Route{{Pattern: "/a"}}}
	outcomes := map[string]uint64{"done": 80, "refused": 20}
	for want, counted := range map[uint64]control.RouteTraffic{
		40: {Statuses: control.Statuses{3: 20, 4: 20}, Done5xx: 20},
		20: {Statuses: control.Statuses{4: 20}},
	} {
		var m Meter
		now := time.Unix(1000, 0)
		counted.Requests, counted.Outcomes = 100, outcomes
		m.Add(now, program, control.Profile{Routes: []control.RouteTraffic{counted}})
		if recent, charted := m.Routes(now, program)[0].Recent.Failed, m.History(now.Add(Step))["/a"][0].NotDone; recent != want || charted != want {
			t.Errorf("%d are recent and %d charted, want %d", recent, charted, want)
		}
	}
}

func TestARouteOutlastsTheBuildThatAddedIt(t *testing.T) {
	serving := &control.Program{Routes: []control.Route{{Pattern: "/a"}}}
	bad := &control.Program{Routes: []control.Route{{Pattern: "/new"}}}
	var m Meter
	now := time.Unix(1000, 0)
	m.AddTurnedAway(now, 1, false)
	m.Add(now, bad, control.Profile{Routes: []control.RouteTraffic{{Requests: 9}}})
	m.Keep(now, []*control.Program{serving})
	if got := m.Routes(now, serving); len(got) != 2 || got[0].Removed || !got[1].Removed || got[1].Recent.Failed != 9 {
		t.Errorf("got %+v", got)
	}
	if got := m.Routes(now.Add(Memory+time.Second), serving); len(got) != 1 {
		t.Errorf("later, got %+v", got)
	}
}

func TestWaitingRequestsAreThoseOfEachMachinesLastReport(t *testing.T) {
	program := &control.Program{Routes: []control.Route{{Pattern: "/a"}}}
	hanging := control.Report{Profiles: []control.Profile{{Accounts: []control.Account{{Pattern: "/a", Cohorts: []control.Cohort{
		{Youngest: 9 * time.Second}, {Youngest: 5 * time.Second, Waiting: 2}, {Youngest: time.Millisecond, Waiting: 7},
	}}}}}}
	var m Meter
	now := time.Unix(1000, 0)
	for _, machine := range []string{"a", "a", "b", "c"} {
		m.SetWaiting(now, machine, hanging)
	}
	m.SetWaiting(now, "c", control.Report{})
	if got := m.Routes(now, program)[0]; got.Waiting != 4 || got.LongestWaitMS != 5000 {
		t.Errorf("got %+v", got)
	}
	if got := m.Routes(now.Add(time.Minute), program)[0]; got.Waiting != 0 {
		t.Errorf("once the machines are silent, got %+v", got)
	}
}
