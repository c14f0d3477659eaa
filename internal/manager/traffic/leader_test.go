package traffic

import (
	"testing"
	"time"

	"github.com/placewell/placewell/internal/cluster/control"
)

// A node's first report to a new leader also has the requests of the time without one.
func TestASteadyRateStaysSteadyAfterAChangeOfLeader(t *testing.T) {
	var m Meter
	now, program := time.Now(), &control.Program{Routes: []control.Route{{Pattern: "GET /"}}}
	report := func(requests uint64) control.Profile {
		return control.Profile{Routes: []control.RouteTraffic{{Requests: requests}}}
	}
	m.AddEarlier(now, program, report(150))
	for range 4 {
		now = now.Add(time.Second)
		m.Add(now, program, report(50))
	}
	if route := m.Routes(now, program)[0]; route.Recent.PerSecond != 50 || route.Requests != 350 {
		t.Errorf("50 requests a second and 350 in all read %.0f and %d", route.Recent.PerSecond, route.Requests)
	}
}

func TestTheRequestsOfAPauseMakeNoRate(t *testing.T) {
	var m Meter
	now := time.Now()
	report := func(elapsed time.Duration) {
		now = now.Add(elapsed)
		m.AddTurnedAway(now, 50*uint64(elapsed/time.Second), !m.Covers(now, elapsed))
	}
	for _, pause := range []time.Duration{time.Second, 8 * time.Second, time.Minute} {
		report(pause)
		for range 9 {
			report(time.Second)
		}
		if rate := m.TurnedAway(now).Recent.PerSecond; rate < 50 || rate > 56 {
			t.Errorf("after a pause of %v, 50 requests a second read %.0f", pause, rate)
		}
	}
}
