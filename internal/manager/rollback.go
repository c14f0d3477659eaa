package manager

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/placewell/placewell/internal/cluster/admin"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/manager/rollout"
)

// sameIncident is how long after a rollback another, with no version, counts as a repeat of it.
// A later one is an error. Neither goes further back, since whoever gave it may not know of the first.
const sameIncident = time.Minute

// aim chooses the build that a rollback restores, given the version that was asked for or 0.
// If another rollback does that already, it returns that one's version.
func (r *leaderState) aim(request *rollout.Request, to control.Version) (repeats control.Version, err error) {
	state := r.state()
	if !request.Rollback || state.Find(request.ID).Version != 0 {
		return 0, nil
	}
	undoing := state.Undoing()
	if to != 0 {
		if request.Target, err = state.OriginOf(to); err == nil && request.Target == cmp.Or(undoing.Target, undoing.Build.Origin) {
			return undoing.Version, nil
		}
		return 0, err
	}
	if undoing.Version != 0 && (undoing.Phase < rollout.Done || time.Since(undoing.Ended) < sameIncident) {
		return undoing.Version, nil
	}
	for _, build := range slices.Backward(state.Earlier) {
		switch {
		case build.Bad || r.twins(build, state.Serving.Build):
		case undoing.Version != 0:
			return 0, fmt.Errorf("version %d is a rollback already, to the build of version %d; `placewell rollback %d` goes further back",
				undoing.Version, undoing.Build.Origin, build.Origin)
		default:
			request.Target = build.Origin
			return 0, nil
		}
	}
	if len(state.Earlier) > 0 {
		return 0, fmt.Errorf("%w but ones that were judged bad or are the same as that which serves; name a version to restore it anyway", rollout.ErrNoEarlierBuild)
	}
	return 0, rollout.ErrNoEarlierBuild
}

// twins reports whether two builds have the same binary and settings.
func (r *leaderState) twins(a, b rollout.Build) bool {
	return a.Binary == b.Binary && bytes.Equal(r.settingsOf(a.Origin), r.settingsOf(b.Origin))
}

func (r *leaderState) settingsOf(origin control.Version) []byte {
	r.mu.Lock()
	defer r.mu.Unlock()
	if release := r.releases[origin]; release != nil {
		return release.Config
	}
	return nil
}

// changedSettings names the settings in which a request differs from what it follows. A deploy
// brings the given ones.
func (r *leaderState) changedSettings(request rollout.Request, settings []byte) string {
	state := r.state()
	_, from := state.NextSettings()
	switch {
	case request.KeepSettings:
		return ""
	case request.Rollback:
		from, settings = state.Serving.Build.Origin, r.settingsOf(request.Target)
	}
	return fmt.Sprintf("%.*s", maxNote, admin.ChangedSettings(r.settingsOf(from), settings))
}
