package dashboard

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/manager/planner"
	"github.com/placewell/placewell/internal/testing/knownbug"
)

func TestTheRateCountsRequestsThatHadNoRoute(t *testing.T) {
	var p page
	p.TurnedAway.Recent.PerSecond = 50
	if got := p.figures()[1]; got.Value != amount(50) {
		t.Errorf("the header has %v", got)
	}
}

func TestFailuresHaveNotEndedWhileMachinesAreUnheard(t *testing.T) {
	if got := (failures{Charted: 9, Ago: time.Minute}).figure("on every machine"); got.Note != "and unknown on every machine" {
		t.Errorf("the header has %v", got)
	}
}

func TestABadVerdictIsNotCalledARegression(t *testing.T) {
	if got := newRolloutEntry(admin.Rollout{Verdict: "bad", Regression: "errors rose"}, View{}).Verdict; got != "bad" {
		t.Errorf("the verdict is %s", got)
	}
}

func TestAFleetThatSurvivesIsNotSaidToNeedMoreMachines(t *testing.T) {
	var p page
	p.Machines = slices.Repeat([]admin.Machine{{State: admin.MachineUp}}, 6)
	for needed, want := range map[int]string{6: "needs 6 machines", 9: "9 machines would give it a margin"} {
		p.ZoneLoss = &planner.ZoneLoss{Survives: true, MachinesNeeded: needed}
		if got := p.zoneLoss(); got.Value != "yes" || got.Note != want {
			t.Errorf("the header has %v, want the note %q", got, want)
		}
	}
}

func TestServersThatAnswerAreNamedWhenNoneIsHealthy(t *testing.T) {
	down := admin.Replica{State: "unreachable"}
	if got := healthy("Store servers", []admin.Replica{down, down, {State: "follower", Waiting: "no leader"}}); got.Note != "healthy, and 1 running" {
		t.Errorf("the header has %v", got)
	}
}

// A dead machine never reports the requests that it had. The header allows for that only until the machine's lease ends.
func TestFailuresAreNotCalledNoneJustAfterAMachineHasDied(t *testing.T) {
	var p page
	p.Machines = []admin.Machine{{State: admin.MachineUp}, {State: admin.MachineExpired}}
	var wrong error
	if got := (failures{Requests: 100}).figure(p.gap()); got.Tone == "good" {
		wrong = fmt.Errorf("the header has %v", got)
	}
	knownbug.Expect(t, "lost-requests-read-as-none", wrong)
}

// A handler that holds a mutex ends a few requests a second, while the clients of all the others give up.
func TestThePageIsNotGreenWhileThousandsOfRequestsWait(t *testing.T) {
	var v View
	v.Routes = []admin.Route{{Pattern: "/slow", Waiting: 2000, Recent: admin.Recent{PerSecond: 10, Outcomes: map[string]uint64{"done": 100}}}}
	var p page
	p.Traffic = newRouteTable(v, focus{})
	var wrong error
	if got := p.Traffic.Failures.figure(p.gap()); got.Tone == "good" {
		wrong = fmt.Errorf("with a backlog of 200 s, the header has %v", got)
	}
	knownbug.Expect(t, "backlog-leaves-dashboard-green", wrong)
}
