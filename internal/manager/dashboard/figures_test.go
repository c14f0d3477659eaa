package dashboard

import (
	"testing"
	"time"

	"github.com/placewell/placewell/internal/manager/admin"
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
