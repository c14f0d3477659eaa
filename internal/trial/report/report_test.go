package report

import (
	"encoding/json"
	"strings"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/trial/check"
	"github.com/placewell/placewell/internal/trial/history"
	"github.com/placewell/placewell/internal/trial/workload"
)

func TestFiguresComeFromTheirWindows(t *testing.T) {
	const s = time.Second
	w, err := workload.Parse([]byte(`{"machine": {"module_memory_mib": 1}, "modules": [{"name": "m", "methods": [{"name": "f"}]}],
		"routes": [{"name": "r", "entry": "m.f"}], "traffic": {"keys": 1, "phases": [{"seconds": 30}, {"seconds": 30}]}}`))
	if err != nil {
		t.Fatal(err)
	}
	timeline := &history.Timeline{
		CPU:      map[string]time.Duration{"machine": 5 * s, "store": 990 * time.Millisecond},
		Rollouts: []history.Rollout{{Do: workload.Rollout, Given: 30 * s, Cut: 42 * s, Exit: 45 * s, Returned: 46 * s}},
	}
	c := check.NewCollector(false, 1)
	for i := range 600 {
		due := time.Duration(i) * s / 10
		latency := map[bool]time.Duration{false: time.Millisecond, true: 8 * time.Millisecond}[due < 10*s || due >= 30*s && due < 45*s]
		a := history.Attempt{Sent: due, Ended: due + latency, Status: 200, Outcome: history.Done}
		if due == 40*s {
			a.Status = 500
		}
		c.Add(&history.Request{Route: w.Routes[0], Due: due, Attempts: []history.Attempt{a}})
	}
	for _, x := range []struct {
		at                       time.Duration
		leader                   string
		starts, requests, remote uint64
	}{{0, "a", 5, 0, 0}, {29 * s, "a", 7, 100, 900}, {40 * s, "a", 8, 200, 1800}, {50 * s, "a", 8, 300, 2000}, {60 * s, "b", 3, 100, 400}} {
		timeline.Samples = append(timeline.Samples, history.Sample{
			At: x.at, Leader: x.leader, ModuleStarts: x.starts,
			Routes: map[string]history.RouteCounts{"r": {Requests: x.requests, RemoteCalls: x.remote}},
		})
	}
	text, err := json.Marshal(New(w, c.Finish(0, nil), timeline, check.Violations{}))
	if err != nil {
		t.Fatal(err)
	}
	for _, want := range []string{
		`"requests":600,"not_done":1,"violations":0`, `"p50_ms":1.002,"p99_ms":7.982,"p999_ms":null,"remote_calls":3,`,
		`"cpu_us_per_request":10000`, `"module_starts":[2,4]`,
		`"to_cut_s":12,"to_exit_s":15,"max_hold_ms":0,"not_done":1,"p99_ms":7.982,"worst_second_p99_ms":null,"before_p99_ms":1.002`,
	} {
		if !strings.Contains(string(text), want) {
			t.Errorf("no %s in %.900s", want, text)
		}
	}
}
