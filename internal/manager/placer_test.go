package manager

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/manager/evacuation"
	"github.com/placewell/placewell/internal/manager/fleet"
	"github.com/placewell/placewell/internal/manager/planner"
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

func TestAPlanThatTheLogRefusedStartsNoLimitedCopy(t *testing.T) {
	for limit, published := range map[int]bool{0: true, 1: false} {
		refusing, cancel := context.WithCancel(t.Context())
		cancel()
		release := &control.Release{Version: 1, Program: control.Program{Modules: []control.Module{{Name: "a", MaxReplicas: limit}}}}
		r := &leaderState{manager: new(manager), ctx: refusing, plans: map[control.Version]*planner.State{}}
		r.Logger, r.fleet = slog.New(slog.DiscardHandler), fleet.New(time.Hour, nil, func() {})
		r.driver = rollout.NewDriver(clock.Now(), &rollout.State{Lease: time.Hour, Serving: rollout.Running{Version: 1}}, nil)
		r.controls.Store(new(admin.Controls))
		r.evacuation.Store(new(evacuation.Plan))
		machine := control.Machine{Name: "m", Incarnation: 1, Cores: 1, ModuleMemory: 1 << 30}
		if err := r.fleet.Connect().Tell(&control.Status{Machine: machine}); err != nil {
			t.Fatal(err)
		}
		p := &placer{leaderState: r, release: release, planner: planner.New(release, nil)}
		p.loggedState = p.planner.State()
		p.step()
		if placement := p.placement.Load(); (placement != nil && len(placement.Plan.Slots) > 0) != published {
			t.Errorf("with a limit of %d, the nodes are given %+v", limit, placement)
		}
	}
}
