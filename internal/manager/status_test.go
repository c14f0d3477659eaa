package manager

import (
	"testing"

	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/manager/fleet"
	"github.com/placewell/placewell/internal/manager/planner"
	"github.com/placewell/placewell/internal/manager/rollout"
)

func TestAProcessIsReadyOnlyOnAMachineThatWorks(t *testing.T) {
	node := func(name string, up bool, unreachable string) fleet.Node {
		return fleet.Node{Up: up, Status: &control.Status{Machine: control.Machine{Name: name}, Unreachable: unreachable}}
	}
	snapshot := fleet.Snapshot{Nodes: []fleet.Node{node("up", true, ""), node("dead", false, ""), node("walled", true, "refused")}}
	planned := []planner.ShapeSummary{{Processes: 4, Ready: 4, ReadyOn: []string{"up", "dead", "walled", "forgotten"}}}
	if got := describeShapes(planned, snapshot)[0]; got.Ready != 1 || got.Replicas != 4 {
		t.Errorf("got %+v", got)
	}
}

func TestTheReportsOfAStoppedVersionAreStillUnderstood(t *testing.T) {
	state := &rollout.State{Rollouts: []rollout.Rollout{{Version: 3, Request: rollout.Request{Build: rollout.Build{Origin: 1}}}}}
	first := new(control.Release)
	r := &leaderState{driver: rollout.NewDriver(1, state, nil), releases: map[control.Version]*control.Release{1: first}}
	if r.releaseOf(3) != first || r.releaseOf(4) != nil {
		t.Errorf("version 3 ran %v, and version 4 %v", r.releaseOf(3), r.releaseOf(4))
	}
}
