package manager

import (
	"testing"
	"time"

	"github.com/placewell/placewell/internal/manager/judge"
	"github.com/placewell/placewell/internal/manager/rollout"
)

func TestARestartDoesNotClearABuildThatHasRegressed(t *testing.T) {
	state := &rollout.State{Rollouts: []rollout.Rollout{{Version: 2, Cut: time.Now(), Verdict: string(judge.Good)}}}
	for regression, want := range map[string]judge.Result{"": judge.Good, "/pay fails": judge.Doubtful} {
		if got := new(leaderState).verdictOnTwin(state.Regressed(2, regression), 3); got.Result != want {
			t.Errorf("after the regression %q, the verdict is %+v", regression, got)
		}
	}
}

func TestARegressionOutlastsARestartForASecret(t *testing.T) {
	state := &rollout.State{Serving: rollout.Running{Version: 3}, Rollouts: []rollout.Rollout{
		{Version: 2, Cut: time.Now(), Verdict: string(judge.Good), Regression: "/pay fails"},
		{Version: 3, Cut: time.Now(), Request: rollout.Request{Again: true}},
	}}
	if notices := restartedRegression(state); len(notices) != 1 || notices[0].Subject != regressed {
		t.Errorf("the notices are %v", notices)
	}
	if got := new(leaderState).verdictOnTwin(state, 4); got.Result != judge.Doubtful {
		t.Errorf("a deploy of the same build gets the verdict %+v", got)
	}
}
