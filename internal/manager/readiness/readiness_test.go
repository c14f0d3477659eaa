package readiness

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/manager/fleet"
)

func TestVerdicts(t *testing.T) {
	type change = func(machine int, v *control.VersionStatus)
	on := func(which func(int) bool, do func(*control.VersionStatus)) change {
		return func(i int, v *control.VersionStatus) {
			if which(i) {
				do(v)
			}
		}
	}
	none, first := func(int) bool { return false }, func(i int) bool { return i == 0 }
	odd, all := func(i int) bool { return i%2 == 1 }, func(int) bool { return true }
	crash := func(v *control.VersionStatus) { v.Processes[0].Running, v.Processes[0].Problem = nil, "boom" }
	fetch := func(v *control.VersionStatus) { *v = control.VersionStatus{Version: 1} }
	refute := func(v *control.VersionStatus) { v.Processes[0].Checked, v.Processes[0].Problem = false, "wrong" }

	for name, c := range map[string]struct {
		change      change
		misfit      string
		soon, later string
	}{
		"all well":              {on(none, nil), "", "ready", "ready"},
		"one broken machine":    {on(first, crash), "", "waiting: 1 of 20 machines", "ready"},
		"one slow machine":      {on(first, fetch), "", "n0 is fetching", "ready"},
		"half are slow":         {on(odd, fetch), "", "waiting: 10 of 20", "waiting: 10 of 20"},
		"a module never starts": {on(odd, crash), "", "waiting: a module cannot start", "failed: a module cannot start"},
		"every check fails":     {on(all, refute), "", "waiting: it fails on 20", "failed: it fails on 20"},
		"nothing fits":          {on(none, nil), "too big", "waiting: too big", "failed: too big"},
	} {
		placement, nodes := twenty(c.change)
		placement.Ready, placement.Misfit = c.misfit == "", c.misfit
		judge := NewJudge(&control.Release{Version: 1, Program: control.Program{Modules: make([]control.Module, 2)}})
		for i, want := range []string{c.soon, c.later} {
			now := clock.Time(time.Duration(i) * time.Minute)
			judge.Judge(now, placement, nodes) // picks the checkers
			if got := describe(judge.Judge(now, placement, nodes)); !strings.Contains(got, want) || want == "ready" && got != want {
				t.Errorf("%s, after %d minutes: got %q, want %q", name, i, got, want)
			}
		}
	}
}

// twenty returns a fleet whose even machines run module 0, and whose odd ones module 1.
func twenty(change func(machine int, v *control.VersionStatus)) (Placement, []fleet.Node) {
	return fleetOf(20, change)
}

func fleetOf(machines int, change func(machine int, v *control.VersionStatus)) (placement Placement, nodes []fleet.Node) {
	placement = Placement{Plan: control.Plan{Slots: map[string][]control.Slot{}}, Ready: true}
	for i := range machines {
		process := control.ProcessStatus{Running: []control.ModuleStatus{{Module: i % 2}}, Connected: true, Checked: true}
		v := control.VersionStatus{Version: 1, HasBinary: true, Connected: true, Processes: []control.ProcessStatus{process}}
		change(i, &v)
		status := &control.Status{Machine: control.Machine{Name: fmt.Sprint("n", i)}, Versions: []control.VersionStatus{v}}
		nodes = append(nodes, fleet.Node{Status: status, Up: true})
		placement.Plan.Slots[status.Machine.Name] = []control.Slot{{Modules: []int{i % 2}}}
	}
	return placement, nodes
}

func TestAVersionWaitsForRoom(t *testing.T) {
	const room = "waiting: waiting for room"
	for name, c := range map[string]struct {
		// The first so many machines are each of these.
		overloaded, slowed, behind, broken int
		urgent                             bool
		cpu                                float64
		// These are the verdicts after 1 and 10 minutes.
		soon, later string
	}{
		"the fleet is overloaded":     {overloaded: 3, soon: room, later: room},
		"and opens fail meanwhile":    {overloaded: 20, broken: 20, soon: room, later: room},
		"but it is urgent":            {overloaded: 20, urgent: true, soon: "ready", later: "ready"},
		"two machines are overloaded": {overloaded: 2, soon: "ready", later: "ready"},
		"one is behind for requests":  {slowed: 1, behind: 1, cpu: 0.7, soon: "(waiting for room beside requests)", later: "ready"},
		"but the others have room":    {slowed: 1, behind: 1, cpu: 0.6, soon: "ready", later: "ready"},
	} {
		placement, nodes := twenty(func(i int, v *control.VersionStatus) {
			v.HasBinary = i >= c.behind
			if i < c.broken {
				v.Processes[0].Problem = "timed out"
			}
		})
		for i, n := range nodes {
			n.Overloaded, n.Slowed, nodes[i].CPU = i < c.overloaded, i < c.slowed, c.cpu
		}
		judge := NewJudge(&control.Release{Version: 1, Program: control.Program{Modules: make([]control.Module, 2)}})
		judge.Urgent = c.urgent
		at := func(d time.Duration) string {
			judge.Judge(clock.Time(d), placement, nodes) // picks the checkers
			return describe(judge.Judge(clock.Time(d), placement, nodes))
		}
		at(0)
		for i, got := range []string{at(time.Minute), at(10 * time.Minute)} {
			if want := []string{c.soon, c.later}[i]; !strings.Contains(got, want) || want == "ready" && got != want {
				t.Errorf("%s: got %q, want %q", name, got, want)
			}
		}
	}
}

func TestTheLastFewOfALargeFleetHoldNoCut(t *testing.T) {
	for behind, want := range map[int]time.Duration{8: 2 * time.Second, 12: 2 * time.Second, 30: slowedTime} {
		placement, nodes := fleetOf(600, func(i int, v *control.VersionStatus) { v.HasBinary = i >= behind })
		for i := range nodes {
			nodes[i].Slowed, nodes[i].CPU = true, 0.85
		}
		judge := NewJudge(&control.Release{Version: 1, Program: control.Program{Modules: make([]control.Module, 2)}})
		var waited time.Duration
		for !judge.Judge(clock.Time(waited), placement, nodes).Ready {
			waited += time.Second
		}
		if waited < want || waited > want+time.Second { // The checks take one more turn.
			t.Errorf("%d machines held the cut for %v, want %v", behind, waited, want)
		}
	}
}

func TestMachinesThatAHypervisorStarvesHoldNoCut(t *testing.T) {
	const never = 5 * time.Minute
	for name, c := range map[string]struct {
		behind  int
		steal   float64
		problem string
		want    time.Duration
	}{
		"a tenth":                   {60, 0.6, "", stragglerTime},
		"a fifth":                   {120, 0.6, "", stragglerTime},
		"more":                      {130, 0.6, "", never},
		"a fifth that is only slow": {120, 0.1, "", never},
		"a fifth that fails":        {120, 0.6, "boom", never},
	} {
		placement, nodes := fleetOf(600, func(i int, v *control.VersionStatus) {
			if i < c.behind {
				v.HasBinary, v.Problem = false, c.problem
			}
		})
		release := &control.Release{Version: 1, Program: control.Program{Modules: make([]control.Module, 2)}}
		machines := working(release, placement, nodes)
		for i := range machines {
			if m := &machines[i]; i < c.behind {
				m.slowed, m.cpu, m.steal = true, 0.9, c.steal
			} else {
				m.cpu = 0.62
			}
		}
		judge := NewJudge(release)
		var waited time.Duration
		for waited < never && !judge.judge(clock.Time(waited), placement, machines, nodes).Ready {
			waited += time.Second
		}
		if waited < c.want || waited > c.want+time.Second {
			t.Errorf("%s held the cut for %v, want %v", name, waited, c.want)
		}
	}
}

func TestARollbackWithNoRouteLeftWaitsForASlowOpen(t *testing.T) {
	placement, nodes := twenty(func(_ int, v *control.VersionStatus) { v.Processes[0].Running[0].Down = "it has not returned" })
	judge := NewJudge(&control.Release{Version: 1, Program: control.Program{Modules: make([]control.Module, 2)}})
	for minutes, want := range []string{"waiting: it could serve no route", "waiting: it could serve no route", "failed: it could serve no route"} {
		if got := describe(judge.Judge(clock.Time(time.Duration(minutes)*time.Minute), placement, nodes)); !strings.HasPrefix(got, want) {
			t.Errorf("after %d minutes: got %q, want %q", minutes, got, want)
		}
	}
}

func describe(v Verdict) string {
	switch {
	case v.Ready:
		return "ready"
	case v.Failed != "":
		return "failed: " + v.Failed
	}
	return "waiting: " + v.Waiting
}
