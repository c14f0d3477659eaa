package manager

import (
	"testing"

	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/manager/fleet"
	"github.com/placewell/placewell/internal/manager/rollout"
)

func TestARolloutThatWaitsForRoomLetsTheServingVersionRegroup(t *testing.T) {
	for _, c := range []struct {
		version                  control.Version
		overloaded, urgent, want bool
	}{
		{version: 1, want: true},
		{version: 1, overloaded: true, want: false},
		{version: 1, overloaded: true, urgent: true, want: true},
		{version: 2, overloaded: true, want: true},
	} {
		state := &rollout.State{Serving: rollout.Running{Version: 1}, Rollouts: make([]rollout.Rollout, 1)}
		green := &state.Rollouts[0]
		green.Version, green.Phase, green.Urgent = 2, rollout.Starting, c.urgent
		nodes := []fleet.Node{{Up: true, Status: &control.Status{Overloaded: c.overloaded}}}
		if got := heldByRollout(state, c.version, nodes); got != c.want {
			t.Errorf("%+v: it is %v", c, got)
		}
	}
}
