package rollout_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/manager/rollout"
)

func TestNextSettingsFollowTheQueue(t *testing.T) {
	// Build 2 serves, and a rollback would go to build 1. Queued rollouts are numbered from 3.
	own, keep, back := rollout.Request{}, rollout.Request{KeepSettings: true}, rollout.Request{Rollback: true}
	carry := rollout.Request{Rollback: true, Target: 1, Build: rollout.Build{Origin: 3}}
	for name, c := range map[string]struct {
		queue           []rollout.Request
		version, origin control.Version
	}{
		"nothing queued":                      {nil, 2, 2},
		"settings of its own":                 {[]rollout.Request{own, keep}, 4, 3},
		"a rollback":                          {[]rollout.Request{back, keep}, 4, 1},
		"a rollback of a queued":              {[]rollout.Request{keep, own, back}, 5, 1},
		"a rollback with settings of its own": {[]rollout.Request{carry, keep}, 4, 3},
	} {
		state := &rollout.State{Last: 2, Floor: 2, Serving: rollout.Running{Version: 2, Build: rollout.Build{Origin: 2}}, Earlier: []rollout.Build{{Origin: 1}}}
		for i, request := range c.queue {
			request.ID = fmt.Sprint(i)
			state = must.Have(state.Submit(request, time.Time{}))(t)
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
