package manager

import (
	"slices"
	"testing"

	"github.com/placewell/placewell/internal/manager/rollout"
)

func TestOnlyTheSettingsThatABinaryRejectsArePutBack(t *testing.T) {
	for _, rejected := range [][]string{nil, {"mode"}, {"mode", "size"}} {
		suffices := func(back []string) bool {
			return !slices.ContainsFunc(rejected, func(name string) bool { return !slices.Contains(back, name) })
		}
		if back := fewestToPutBack([]string{"key", "mode", "size"}, suffices); !slices.Equal(back, rejected) {
			t.Errorf("it rejects %v, and %v are put back", rejected, back)
		}
	}
}

func TestAPlainRollbackPassesAnEarlierDeployOfABinaryThatWasRolledBack(t *testing.T) {
	state := &rollout.State{
		Earlier: []rollout.Build{{Origin: 1, Binary: "c"}, {Origin: 2, Binary: "b"}, {Origin: 4, Binary: "b", Bad: true}, {Origin: 3, Binary: "a"}},
		Serving: rollout.Running{Version: 6, Build: rollout.Build{Origin: 6, Binary: "a"}},
	}
	if target, err := new(leaderState).target(state, 0); target != 1 {
		t.Errorf("it goes to the build of version %d: %v", target, err)
	}
}
