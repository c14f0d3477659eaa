package manager

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/placewell/placewell/internal/agent/settings"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/manager/rollout"
)

// sameIncident is how long after a rollback another, with no version, counts as a repeat of it.
// A later one is an error. Neither goes further back, since whoever gave it may not know of the first.
const sameIncident = time.Minute

// aimed is what a rollback command will do.
type aimed struct {
	// repeats, if set, is a rollback that does the same already. The rest is then empty.
	repeats control.Version
	request rollout.Request
	release control.Release
}

// rollBack carries out a rollback command. When it returns, no deploy that came before it can be cut to.
func (r *leaderState) rollBack(ctx context.Context, request rollout.Request, d admin.Deploy) (admin.Rollout, error) {
	a, err := r.aim(request, d)
	if err == nil && a.repeats == 0 {
		err = r.awaitSchemas(ctx, a.request, d.DryRun)
	}
	switch {
	case d.DryRun && a.repeats != 0:
		return admin.Rollout{}, fmt.Errorf("it would start nothing, since version %d is that rollback; it would drop any deploy that waits", a.repeats)
	case d.DryRun && err == nil:
		return r.rehearse(ctx, a.request, a.release)
	}

	r.deciding.Lock()
	defer r.deciding.Unlock()
	state := r.state()
	switch known := state.Find(d.ID); {
	case known.Rollback:
		return r.describe(known.Version)
	case known.Version != 0:
		return admin.Rollout{}, idInUse(known)
	case err != nil:
		return admin.Rollout{}, err
	}
	a, err = r.aim(request, d) // Another rollout may have come meanwhile.
	if err != nil {
		return admin.Rollout{}, err
	}
	if a.repeats == 0 {
		return r.submit(a.request, a.release)
	}
	if err := r.advance(state.Repeat(a.repeats, time.Now()), nil); err != nil {
		return admin.Rollout{}, err
	}
	return r.describe(a.repeats)
}

// aim chooses the build that a rollback restores.
func (r *leaderState) aim(request rollout.Request, d admin.Deploy) (a aimed, err error) {
	state := r.state()
	if request.Target, err = r.target(state, d.To); err != nil {
		return a, err
	}
	if undoing := state.Undoing(); undoing.Version != 0 {
		same := request.Target == state.BuildOf(undoing.Request).Origin
		if same || request.Target == undoing.Target && !d.WithSettings {
			return aimed{repeats: undoing.Version}, nil
		}
	}
	// An operator also asks for the earlier settings by going back to the same binary, or by undoing a rollback.
	// That undoes a deploy, but no rotation of a secret.
	implied := state.Undoes(request.Target) || state.BuildOf(request).Binary == state.Serving.Build.Binary
	asked := d.WithSettings || implied && !settings.Apart(r.settingsOf(state.Serving.Build.Origin))
	a, err = r.aimAt(state, request, asked)
	if err != nil {
		return a, err
	}
	if err := r.checkCallerHeader(d.ID, a.release.Program.CallerHeader); err != nil {
		return aimed{}, fmt.Errorf("the build of version %d cannot be restored: %w", request.Target, err)
	}
	return a, nil
}

// aimAt is aim for a request that has its target. Asked says that the operator wants its settings, whatever they hold.
func (r *leaderState) aimAt(state *rollout.State, request rollout.Request, asked bool) (a aimed, err error) {
	if err := r.checkLibrary(request.Target); err != nil {
		return a, fmt.Errorf("the build of version %d cannot be restored: %w", request.Target, err)
	}
	earlier, serving := r.release(request.Target), r.release(state.Serving.Build.Origin)
	build := state.BuildOf(request)
	if earlier == nil || serving == nil || build.Origin == 0 {
		return a, fmt.Errorf("the build of version %d serves now; `placewell abort` drops a rollback that is leaving it", request.Target)
	}

	if admin.IsSealed(earlier.Config) {
		return a, fmt.Errorf("the settings of version %d are %w", request.Target, admin.ErrSealed)
	}
	next, err := r.resolve(earlier.Config, state.Last+1)
	if err != nil {
		return a, fmt.Errorf("the settings of version %d cannot be restored: %w", request.Target, err)
	}
	a = aimed{request: request, release: *earlier}
	a.request.Fresh = !bytes.Equal(next, r.configOf(earlier, state.Blue.Version))

	var notes, kept []string
	if !asked && !settings.Apart(earlier.Config) {
		if a.release.Config, kept, err = r.withoutReviving(state, serving, earlier); err != nil {
			return a, err
		}
	}
	if kept != nil {
		a.request.Build = build
		a.request.Build.Origin = state.Last + 1
		notes = append(notes, admin.NotRestored+strings.Join(kept, ", "))
	}
	if changes := changesBetween(serving, &a.release); changes != "" {
		notes = append(notes, changes)
	}
	a.request.Note.Settings = fmt.Sprintf("%.*s", maxNote, strings.Join(notes, "; "))
	return a, nil
}

// target returns the origin of the build that a rollback goes to, given the version that was asked for or 0.
func (r *leaderState) target(state *rollout.State, to control.Version) (control.Version, error) {
	if to != 0 {
		return state.OriginOf(to)
	}
	undoing := state.Undoing()
	restored := cmp.Or(undoing.Target, state.BuildOf(undoing.Request).Origin)
	// A rollback that is given while a deploy waits is meant to stop that deploy.
	if undoing.Version != 0 && (state.Active().Version != 0 || time.Since(undoing.Ended) < sameIncident) {
		return restored, nil
	}
	for i, build := range slices.Backward(state.Earlier) {
		// An earlier deploy of a binary that has been rolled back since is no better.
		leftSince := func(later rollout.Build) bool {
			return later.Bad && later.Binary == build.Binary && (build.Binary != state.Serving.Build.Binary || r.twins(build, later))
		}
		switch {
		case slices.ContainsFunc(state.Earlier[i:], leftSince) || build.Origin == restored || r.twins(build, state.Serving.Build):
		case undoing.Version != 0:
			return 0, fmt.Errorf("version %d is a rollback already, to the build of version %d; `placewell rollback %d` goes further back",
				undoing.Version, restored, build.Origin)
		default:
			return build.Origin, nil
		}
	}
	if len(state.Earlier) > 0 {
		return 0, fmt.Errorf("%w but ones that were rolled back or are the same as that which serves; name a version to restore it anyway", rollout.ErrNoEarlierBuild)
	}
	return 0, rollout.ErrNoEarlierBuild
}

// twins reports whether two builds have the same binary and settings.
func (r *leaderState) twins(a, b rollout.Build) bool {
	return a.Binary == b.Binary && bytes.Equal(r.settingsOf(a.Origin), r.settingsOf(b.Origin))
}

func (r *leaderState) settingsOf(origin control.Version) []byte {
	if release := r.release(origin); release != nil {
		return release.Config
	}
	return nil
}

// changedSettings names the settings in which a request differs from what it follows. A deploy
// brings the given release.
func (r *leaderState) changedSettings(request rollout.Request, release *control.Release) string {
	if request.KeepSettings {
		return ""
	}
	state := r.state()
	_, from := state.NextSettings()
	before := r.release(from)
	none := &control.Release{}
	return fmt.Sprintf("%.*s", maxNote, changesBetween(cmp.Or(before, none), cmp.Or(release, none)))
}

func changesBetween(before, after *control.Release) string {
	return admin.ChangedSettings(before.Config, after.Config, slices.Concat(before.Program.Settings, after.Program.Settings)...)
}
