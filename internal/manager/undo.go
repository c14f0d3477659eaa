package manager

import (
	"cmp"
	"fmt"
	"time"

	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/manager/rollout"
)

// The runtime's rollback of a bad version keeps the serving settings, as an operator's does. If they differ from
// the earlier ones, they may be the fault, so that rollback is judged too. The earlier values return only if the
// earlier binary cannot take the later ones, or fails with them. Either way, the bad build does not go on serving.

// undo queues the rollback of a version that was judged bad. The caller holds r.deciding.
func (r *leaderState) undo(state *rollout.State, bad rollout.Rollout) (*rollout.State, *control.Release, error) {
	request := undoRequest(state, bad.Version, cmp.Or(bad.Target, state.Earlier[len(state.Earlier)-1].Origin))
	request.Exempt = bad.Exempt // The kept settings may be what makes those changes.
	a, err := r.aimAt(state, request, false)
	if err != nil {
		a, err = r.aimAt(state, request, true)
	}
	if err != nil {
		return nil, nil, err
	}
	next, err := state.Submit(a.request, time.Now())
	if err != nil || a.request.Build.Origin == 0 {
		return next, nil, err
	}
	a.release.Version = next.Last
	next = next.Watch(next.Last, bad.JudgeFor)
	return next, &a.release, nil
}

// undoWithSettings is given the state that drops a rollout which cannot start. If that was the runtime's rollback, and it kept
// the serving settings, the result also queues one with the earlier settings. The caller holds r.deciding.
func (r *leaderState) undoWithSettings(dropped *rollout.State, failed rollout.Rollout) *rollout.State {
	bad := dropped.Serving.Version
	keptSettings := failed.Build.Origin == failed.Version
	if failed.ID != undoID(bad, failed.Version-1) || !keptSettings || dropped.Find(failed.ID).Phase != rollout.Dropped {
		return dropped
	}
	a, err := r.aimAt(dropped, undoRequest(dropped, bad, failed.Target), true)
	var next *rollout.State
	if err == nil {
		next, err = dropped.Submit(a.request, time.Now())
	}
	if err != nil {
		r.Logger.Warn("cannot roll back with the earlier settings", "version", bad, "cause", err)
		return dropped
	}
	return next.UndoneBy(next.Last)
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
