package traffic

import (
	"fmt"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/testing/knownbug"
)

// A node's first report to a new leader also has the requests of the time without one.
func TestASteadyRateStaysSteadyAfterAChangeOfLeader(t *testing.T) {
	var m Meter
	now, program := time.Now(), &control.Program{Routes: []control.Route{{Pattern: "GET /"}}}
	for _, requests := range []uint64{150, 50, 50, 50, 50} {
		now = now.Add(time.Second)
		m.Add(now, program, control.Profile{Routes: []control.RouteTraffic{{Requests: requests}}})
	}
	var wrong error
	if rate := m.Routes(now, program)[0].Recent.PerSecond; rate > 60 {
		wrong = fmt.Errorf("50 requests a second read %.0f", rate)
	}
	knownbug.Expect(t, "rate-jumps-at-new-leader", wrong)
}
