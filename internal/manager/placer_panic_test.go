package manager

import (
	"log/slog"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/manager/planner"
	"github.com/placewell/placewell/internal/testing/bubble"
)

func TestAPlannerThatPanicsGoesOnFromItsLastState(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		release := &control.Release{Version: 3, Program: control.Program{Modules: []control.Module{{Name: "a"}}}}
		p := &placer{leaderState: &leaderState{manager: new(manager)}, release: release, planner: planner.New(release, nil)}
		p.leaderState.Logger, p.lastState = slog.New(slog.DiscardHandler), p.planner.State()
		p.lastState.Modules[0].Memory = 77
		if p.survive(func() { panic("a bug") }) || p.planner.State().Modules[0].Memory != 77 || len(p.leaderState.notices.List()) != 1 {
			t.Errorf("it has the state %+v, and the notices %v", p.planner.State(), p.leaderState.notices.List())
		}
		if p.survive(func() {}) {
			t.Error("it did not pause")
		}
		if time.Sleep(panicPause); !p.survive(func() {}) {
			t.Error("it did not go on")
		}
	})
}
