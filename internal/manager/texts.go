package manager

import (
	"fmt"
	"strings"

	"github.com/placewell/placewell/internal/agent/settings"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/manager/rollout"
)

// In a file whose secrets are not apart, any text may be a key that is revoked once a deploy has replaced or removed it.
// So a rollback brings back no such text unasked, and serves only a file that somebody deployed. A deploy that would leave
// it no file to serve is refused, while the operator is there to set the secrets apart.

// withoutReviving returns the settings for a rollback to a release whose secrets are not apart, and names those whose texts do not go back.
func (r *leaderState) withoutReviving(state *rollout.State, serving, earlier *control.Release) (config []byte, kept []string, _ error) {
	now := r.resolved(state, serving)
	if admin.IsSealed(now.Config) {
		return nil, nil, fmt.Errorf("the serving settings are %w", admin.ErrSealed)
	}
	switch withdrawn := admin.Withdrawn(now, earlier); {
	case withdrawn == nil:
		return earlier.Config, nil, nil
	case staysInRollback(serving, earlier):
		return serving.Config, withdrawn, nil
	default:
		return nil, nil, admin.MayRevive(withdrawn, earlier.Version)
	}
}

// staysInRollback reports whether the earlier binary can be given the later settings. Those then give it the very settings that it had,
// so they rely on no default and no name that it lacks.
func staysInRollback(later, earlier *control.Release) bool {
	return later.Binary != earlier.Binary && !settings.Apart(later.Config) && admin.OnlyReplacesTexts(later, earlier)
}

// checkUndoable refuses a deploy that is to be judged, if the runtime could not go back from it to the serving build. A deploy
// that only withdraws texts is a rotation, which leaves nothing to go back to. Nor is a build that was judged bad worth going back to.
func (r *leaderState) checkUndoable(state *rollout.State, request rollout.Request, next *control.Release) error {
	serving := r.release(state.Serving.Build.Origin)
	if request.JudgeFor == 0 || request.KeepSettings || serving == nil || state.Serving.Build.Bad || settings.Apart(serving.Config) {
		return nil
	}
	filled := r.resolved(state, next)
	if admin.IsSealed(filled.Config) {
		return nil // It is refused for the secret that it lacks.
	}
	withdrawn := admin.Withdrawn(filled, serving)
	if withdrawn == nil || staysInRollback(next, serving) || next.Binary == serving.Binary && admin.OnlyWithdrawsTexts(filled, serving) {
		return nil
	}
	return fmt.Errorf("this deploy could not be rolled back if it were bad: besides other changes, it replaces or removes the text of %.500s, "+
		"which may be a key that you will revoke; first deploy the serving binary and settings with the first line secrets = \"apart\" "+
		"and any keys moved to `placewell secret set`, or pass --judge-for 0 to do without that rollback", strings.Join(withdrawn, ", "))
}

// resolved returns a release with its settings as the next version would read them.
func (r *leaderState) resolved(state *rollout.State, release *control.Release) *control.Release {
	filled := *release
	filled.Config = r.configOf(release, state.Last+1)
	return &filled
}

// checkUndoableNow is checkUndoable for a deploy that has just come. One that waits behind another is checked in its turn.
func (r *leaderState) checkUndoableNow(request rollout.Request, next *control.Release) error {
	state := r.state()
	if last, _ := state.NextSettings(); last != state.Serving.Version {
		return nil
	}
	return r.checkUndoable(state, request, next)
}

// checkUndoableInTurn is checkUndoable for the deploy that is starting. It compares the files once.
func (c *rolloutRunner) checkUndoableInTurn(state *rollout.State) error {
	active := state.Active()
	next := c.release(active.Build.Origin)
	if active.Rollback || next == nil || active.Version == c.undoable {
		return nil
	}
	err := c.checkUndoable(state, active.Request, next)
	if err == nil {
		c.undoable = active.Version
	}
	return err
}
