package manager

import (
	"testing"

	"github.com/placewell/placewell/internal/manager/rollout"
)

func TestAPlainRollbackPassesAnEarlierDeployOfABinaryThatWasRolledBack(t *testing.T) {
	state := &rollout.State{
		Earlier: []rollout.Build{{Origin: 1, Binary: "c"}, {Origin: 2, Binary: "b"}, {Origin: 4, Binary: "b", Bad: true}, {Origin: 3, Binary: "a"}},
		Serving: rollout.Running{Version: 6, Build: rollout.Build{Origin: 6, Binary: "a"}},
	}
	if target, err := new(leaderState).target(state, 0); target != 1 {
		t.Errorf("it goes to the build of version %d: %v", target, err)
	}
}
