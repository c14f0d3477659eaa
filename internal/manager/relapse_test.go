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
