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
		r := new(leaderState)
		r.follow(judge.Watch{Blue: 1, Green: 2})
		r.judging.regression = regression
		r.follow(judge.Watch{Blue: 2, Green: 3})
		if got := r.verdictOnTwin(state, 3); got.Result != want {
			t.Errorf("after the regression %q, the verdict is %+v", regression, got)
		}
	}
}
