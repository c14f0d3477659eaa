package traffic

import (
	"fmt"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/cluster/control"
)

func TestTimesAreWeighedAndOutlastASilence(t *testing.T) {
	const ms = time.Millisecond
	program := &control.Program{Routes: []control.Route{{Pattern: "/"}}, Modules: []control.Module{{Name: "front"}, {Name: "tax"}}}
	var m Meter
	now := time.Unix(1e9, 0)
	sample := func(requests uint64, parts ...control.TimePart) {
		m.Add(now, program, control.Profile{Times: []control.RouteTime{{Samples: 1, Requests: requests, Parts: parts}, {Route: 9}}})
	}
	expect := func(want string) {
		t.Helper()
		if got := m.Routes(now, program)[0].Time; fmt.Sprint(got.Samples, got.MeanMS, got.Parts) != want {
			t.Errorf("got %+v, want %s", got, want)
		}
	}
	if got := m.Routes(now, program)[0].Time; got != nil {
		t.Errorf("with no sample, got %+v", got)
	}
	sample(1, control.TimePart{Place: 1, Time: 500 * ms}, control.TimePart{Place: 7, Time: ms})
	now = now.Add(timePeriod)
	sample(3, control.TimePart{Place: 0, Time: 250 * ms}, control.TimePart{Place: control.InNetwork, Time: 125 * ms})
	outside := &control.GatewayTime{Samples: 2, Ledger: 250 * ms / 8, Network: 125 * ms}
	m.Add(now, program, control.Profile{Routes: []control.RouteTraffic{{Requests: 4, Outside: outside}}})
	const both = "2 296.875 [{module tax 125} {network  93.75} {module front 62.5} {ledger  15.625}]"
	expect(both)
	now = now.Add(time.Hour)
	expect(both)
	sample(1, control.TimePart{Place: control.InStore, Time: 125 * ms})
	expect("1 125 [{store  125}]")
}
