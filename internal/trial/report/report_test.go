package report

import (
	"encoding/json"
	"strings"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/trial/check"
	"github.com/placewell/placewell/internal/trial/history"
	"github.com/placewell/placewell/internal/trial/workload"
)

const file = `{"machine": {"module_memory_mib": 1}, "modules": [{"name": "m", "methods": [{"name": "f"}]}],
	"routes": [{"name": "r", "entry": "m.f"}], "traffic": {"keys": 1, "phases": [{"seconds": 30}, {"seconds": 30}]}}`

func TestFiguresComeFromTheirWindows(t *testing.T) {
	const s = time.Second
	w, err := workload.Parse([]byte(file))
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

func TestFailuresAreCountedByFaultAndCause(t *testing.T) {
	const s = time.Second
	w := must.Get(workload.Parse([]byte(file)))
	machine := func(name string) []history.Machine { return []history.Machine{{Name: name}} }
	timeline := &history.Timeline{Faults: []history.Fault{
		{Start: 10 * s, End: 20 * s, Machines: machine("m1")}, {Start: 11 * s, End: 20 * s, Machines: machine("m2")},
	}}
	c := check.NewCollector(false, 1)
	for due, cause := range map[time.Duration]string{
		s: "on m1: busy", 12 * s: "on m1: call 10.0.0.5:1: lost",
		13 * s: "on m1: call 10.0.0.6:2: lost", 14 * s: "on m1: busy", 15 * s: "on m3: busy",
	} {
		a := history.Attempt{Sent: due, Ended: due, Status: 500, Outcome: history.Failed, Body: []byte("it failed\ncause: " + cause)}
		c.Add(&history.Request{Route: w.Routes[0], Due: due, Attempts: []history.Attempt{a}})
	}
	var text strings.Builder
	New(w, c.Finish(0, nil), timeline, check.Violations{}).Print(&text)
	for _, want := range []string{
		"with no fault: 1 failed: busy (due from 1.00 to 1.00 s) due at 1.000s: r id=",
		"10.00 20.00 3 3 0 4.00", "11.00 20.00 1 0 1 4.00",
		"at 10.00 s: touched a struck machine: 2 failed: call ADDRESS: lost (due from 12.00 to 13.00 s)",
		"at 11.00 s: touched no struck machine: 1 failed: busy", "cause: on m3: busy",
	} {
		if !strings.Contains(strings.Join(strings.Fields(text.String()), " "), want) {
			t.Errorf("no %q in %s", want, &text)
		}
	}
}

func TestAStandbysExitCountsAndItsIdleSecondsDoNot(t *testing.T) {
	const s = time.Second
	w, c := must.Get(workload.Parse([]byte(file))), check.NewCollector(false, 1)
	// One slow request is over 1% of the rollout's 7 seconds, and under 1% of its 47.
	for due := time.Duration(0); due < time.Minute; due += s / 10 {
		a := history.Attempt{Sent: due, Ended: due + time.Millisecond, Status: 200, Outcome: history.Done}
		if due == 51*s {
			a.Ended = due + 8*time.Millisecond
		}
		c.Add(&history.Request{Route: w.Routes[0], Due: due, Attempts: []history.Attempt{a}})
	}
	timeline := &history.Timeline{Rollouts: []history.Rollout{{Given: 5 * s, Cut: 8 * s, Exit: 10 * s, Retired: 50 * s, Gone: 52 * s}}}
	if r := New(w, c.Finish(0, nil), timeline, check.Violations{}).Rollouts[0]; r.ToExit != 5 || r.P99 < 7 {
		t.Errorf("the figures are %+v", r)
	}
}
