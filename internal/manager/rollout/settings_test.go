package rollout_test

import (
	"testing"
	"time"

	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/manager/rollout"
)

func TestNextSettingsFollowTheQueue(t *testing.T) {
	// Build 2 serves, and a rollback would go to build 1. Queued rollouts are numbered from 3.
	own, keep, back := rollout.Request{}, rollout.Request{KeepSettings: true}, rollout.Request{Rollback: true}
	for name, c := range map[string]struct {
		queue           []rollout.Request
		version, origin control.Version
	}{
		"nothing queued":            {nil, 2, 2},
		"settings of its own":       {[]rollout.Request{own, keep}, 4, 3},
		"a rollback":                {[]rollout.Request{back, keep}, 4, 1},
		"a rollback of a queued":    {[]rollout.Request{keep, own, back}, 5, 2},
		"a rollback with no target": {[]rollout.Request{back, back}, 3, 1},
	} {
		state := &rollout.State{Serving: rollout.Running{Version: 2, Build: rollout.Build{Origin: 2}}, Earlier: []rollout.Build{{Origin: 1}}}
		for i, request := range c.queue {
			request.Build.Origin = control.Version(3 + i)
			state.Rollouts = append(state.Rollouts, rollout.Rollout{Request: request, Version: request.Build.Origin, Phase: rollout.Queued})
		}
		if version, origin := state.NextSettings(); version != c.version || origin != c.origin {
			t.Errorf("%s: version %d with the settings of build %d, want %d and %d", name, version, origin, c.version, c.origin)
		}
	}
}

func TestSettingsAreKeptAcrossARestore(t *testing.T) {
	backup := &rollout.State{Last: 2, Serving: rollout.Running{Version: 2, Build: rollout.Build{Origin: 2}}}
	restored := backup.Restore(1000, time.Time{})
	if version, origin := restored.NextSettings(); version != restored.Last || origin != 2 {
		t.Errorf("version %d would have the settings of build %d", version, origin)
	}
}
