package manager

import (
	"bytes"
	"context"

	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/manager/rollout"
)

// nextSettings returns the settings that will serve if no queued rollout is dropped.
func (r *leaderState) nextSettings(context.Context, struct{}) (admin.Settings, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	state := r.driver.State()
	version, origin := state.NextSettings()
	release := r.releases[origin]
	if release == nil {
		return admin.Settings{}, nil
	}
	return admin.Settings{Version: version, Pending: version != state.Serving.Version, Text: release.Config}, nil
}

// keepSettings gives the serving build's settings to the rollout whose turn has come,
// if it has none of its own. They are taken only now, because a rollout ahead of it
// may have brought other settings, or been dropped with those that this one expected.
// The caller holds r.deciding.
func (r *leaderState) keepSettings() error {
	r.mu.Lock()
	state := r.driver.State()
	next := state.Active()
	own, serving := r.releases[next.Build.Origin], r.releases[state.Serving.Build.Origin]
	r.mu.Unlock()
	if next.Phase != rollout.Queued || !next.KeepSettings {
		return nil
	}
	release := *own
	if release.Config = nil; serving != nil {
		release.Config = serving.Config
	}
	if bytes.Equal(release.Config, own.Config) {
		return nil
	}
	if err := r.commit(r.storeRelease(next.Build.Origin, &release)); err != nil {
		return err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.releases[next.Build.Origin] = &release
	return nil
}
