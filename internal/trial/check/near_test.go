package check

import (
	"testing"

	"github.com/placewell/placewell/internal/trial/history"
)

func TestOnlyWhatAStruckGatewayTookIsLeftOutOfATail(t *testing.T) {
	faults := []history.Fault{{Start: 10 * s, End: 20 * s, Confined: true, Machines: []history.Machine{{Gateway: "struck"}}}}
	for name, c := range map[string]struct {
		attempt history.Attempt
		of      int
		near    bool
	}{
		"before":            {history.Attempt{Gateway: "other", Sent: 9 * s, Ended: 11 * s}, Spared, false},
		"at another":        {history.Attempt{Gateway: "other", Sent: 12 * s, Ended: 19 * s}, Spared, true},
		"at it":             {history.Attempt{Gateway: "struck", Sent: 12 * s, Ended: 21 * s}, OnStruck, true},
		"a refused connect": {history.Attempt{Gateway: "struck", Sent: 12 * s, Ended: 12 * s, Lost: history.NoConnect}, Spared, true},
		"at it, once awake": {history.Attempt{Gateway: "struck", Sent: 21 * s, Ended: 22 * s}, Spared, true},
		"long after":        {history.Attempt{Gateway: "struck", Sent: 26 * s, Ended: 27 * s}, Spared, false},
	} {
		r := &history.Request{Due: c.attempt.Sent, Attempts: []history.Attempt{c.attempt}}
		if of, near := nearFaults(r, faults); of != c.of || near != c.near {
			t.Errorf("%s: got %d, %v", name, of, near)
		}
	}
}

func TestAFailureMustNameTheStruckMachinesPortAndRoute(t *testing.T) {
	timeline := &history.Timeline{Strict: true, Faults: []history.Fault{{
		End: 20 * s, Confined: true, Routes: []string{"ship"},
		Machines: []history.Machine{{IPs: []string{"10.0.0.1"}, Ports: [2]uint16{7500, 7579}}},
	}}}
	for _, c := range []struct {
		route, place string
		traced       bool
	}{{"ship", "10.0.0.1:7502", true}, {"ship", "10.0.0.1:7402", false}, {"ship", "10.0.0.2:7502", false}, {"look", "10.0.0.1:7502", false}} {
		if f := (Failure{Route: c.route, Due: s, Ended: s, Places: []string{c.place}}); f.traced(timeline) != c.traced {
			t.Errorf("%+v is not so", c)
		}
	}
}
