package manager

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/cluster/notice"
	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/manager/judge"
	"github.com/placewell/placewell/internal/manager/rollout"
)

// The runtime's rollback of a bad version keeps the serving settings, as an operator's does, since one may be a rotated key. If they differ
// from the earlier ones, they may be the fault, so that rollback is judged too. Only once the earlier binary has failed with them do
// earlier values return, in as many rollbacks as it takes: first those that it rejects, then those that hold no text, and last the rest.
// A text that was replaced or removed never returns. A revoked key fails requests just as a mistyped one does, so only an operator can tell.

// undo queues the rollback of a version that was judged bad. The caller holds r.deciding.
func (r *leaderState) undo(state *rollout.State, bad rollout.Rollout) (*rollout.State, *control.Release, error) {
	return r.queueUndo(state, bad, cmp.Or(bad.Target, state.Earlier[len(state.Earlier)-1].Origin), func(serving, earlier *control.Release) ([]byte, error) {
		if serving.Binary == earlier.Binary {
			return stepBack(serving, serving, earlier, nil)
		}
		text, _, err := admin.Carry(serving, earlier)
		return text, err
	})
}

// undoAgain is given the state that drops a rollout which cannot start. If that was the runtime's rollback, and it kept
// some of the serving settings, the result also queues one that keeps fewer. The caller holds r.deciding.
func (r *leaderState) undoAgain(dropped *rollout.State, failed rollout.Rollout, rejected []string) (*rollout.State, *control.Release) {
	if !undoesWithKeptSettings(dropped, failed) || dropped.Find(failed.ID).Phase != rollout.Dropped {
		return dropped, nil
	}
	next, added, err := r.queueUndo(dropped, failed, failed.Target, func(serving, earlier *control.Release) ([]byte, error) {
		return stepBack(serving, r.release(failed.Build.Origin), earlier, rejected)
	})
	if err != nil {
		r.Logger.Warn("cannot roll back with the earlier settings", "version", dropped.Serving.Version, "cause", err)
		return dropped, nil
	}
	return next.UndoneBy(next.Last), added
}

func undoesWithKeptSettings(state *rollout.State, r rollout.Rollout) bool {
	return r.ID == undoID(state.Serving.Version, r.Version-1) && r.Build.Origin == r.Version
}

// stepBack returns the settings to try once the earlier binary has failed with those of tried.
func stepBack(serving, tried, earlier *control.Release, rejected []string) ([]byte, error) {
	safe, err := admin.WithoutWithdrawn(serving, tried.Config, earlier.Config)
	if err != nil {
		return nil, err
	}
	texts, others := admin.DifferingByText(tried.Config, safe, earlier.Program.Settings)
	if rejected != nil {
		texts, others = nil, slices.DeleteFunc(append(texts, others...), func(name string) bool { return !slices.Contains(rejected, name) })
	}
	switch {
	case len(others) > 0:
		return admin.PutBack(tried.Config, safe, others)
	case len(texts) > 0:
		return safe, nil
	}
	return earlier.Config, nil // queueUndo names the texts that this would bring back.
}

// queueUndo queues a rollback of the version that serves, which is judged as the last rollout was if it keeps any setting.
func (r *leaderState) queueUndo(
	state *rollout.State, last rollout.Rollout, target control.Version, choose func(serving, earlier *control.Release) ([]byte, error),
) (*rollout.State, *control.Release, error) {
	request, serving := undoRequest(state, state.Serving.Version, target), r.release(state.Serving.Build.Origin)
	request.Exempt = last.Exempt // The kept settings may be what makes those changes.
	if admin.IsSealed(serving.Config) {
		choose = nil
	}
	a, err := r.aimAt(state, request, choose)
	if err != nil {
		return nil, nil, err
	}
	if names := admin.Withdrawn(serving, &a.release); names != nil {
		return nil, nil, fmt.Errorf("the earlier value of %.*s may be a key that you have revoked; if it is not, run `placewell rollback %d --with-settings`",
			maxNote, strings.Join(names, ", "), target)
	}
	a.request.Note.Revived = fmt.Sprintf("%.*s", maxNote, strings.Join(admin.Revived(serving, &a.release), ", "))
	next, err := state.Submit(a.request, time.Now())
	if err != nil || a.request.Build.Origin == 0 {
		return next, nil, err
	}
	a.release.Version = next.Last
	return next.Watch(next.Last, last.JudgeFor), &a.release, nil
}

// stranded tells of a version that was judged bad, and that nothing is about to replace.
func stranded(state *rollout.State) []notice.Notice {
	follows := func(r rollout.Rollout) bool { return r.Version > state.Serving.Version && r.Phase != rollout.Dropped }
	for _, r := range state.Rollouts {
		if r.Version == state.Serving.Version && r.Verdict == string(judge.Bad) && !slices.ContainsFunc(state.Rollouts, follows) {
			return []notice.Notice{{Subject: notice.Subject{Kind: "bad_release_serves"}, Since: r.Cut, Text: fmt.Sprintf(
				"Version %d was judged bad, and the runtime cannot roll it back. `placewell history` says why. Deploy a fix, or roll back by hand.", r.Version)}}
		}
	}
	return nil
}

// revivals tells of the texts that the runtime has put back since an operator last chose what serves.
func revivals(state *rollout.State) []notice.Notice {
	var names []string
	var since time.Time
	for _, r := range slices.Backward(state.Rollouts) {
		if r.Cut.IsZero() {
			continue
		}
		if r.ID != undoID(state.Before(r.Version), r.Version-1) {
			break
		}
		if r.Note.Revived != "" {
			names, since = append(names, r.Note.Revived), r.Cut
		}
	}
	if names == nil {
		return nil
	}
	return []notice.Notice{{Subject: notice.Subject{Kind: "settings_put_back"}, Since: since, Text: fmt.Sprintf(
		"An automatic rollback has undone some of a deploy's changes to %s. If those kept anyone out, deploy them again.", strings.Join(names, ", "))}}
}

// undoRequest has no AllowBreaking, so Submit refuses a build that could not read what the bad one writes.
func undoRequest(state *rollout.State, bad, target control.Version) rollout.Request {
	return rollout.Request{
		ID: undoID(bad, state.Last), Rollback: true, Target: target,
		Note: rollout.Note{By: "placewell", Message: fmt.Sprintf("version %d was judged bad", bad)},
	}
}

// undoID names the rollback of a bad version that is queued after the version last.
func undoID(bad, last control.Version) string { return fmt.Sprint("undo-", bad, "-", last) }
