package manager

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/cluster/notice"
	"github.com/placewell/placewell/internal/manager/judge"
	"github.com/placewell/placewell/internal/manager/rollout"
)

// undo queues the rollback of a version that was judged bad. The caller holds r.deciding.
func (r *leaderState) undo(state *rollout.State, bad rollout.Rollout) (*rollout.State, *control.Release, error) {
	request := undoRequest(state, state.Serving.Version, cmp.Or(bad.Target, state.Earlier[len(state.Earlier)-1].Origin))
	a, err := r.aimAt(state, request, false)
	if err != nil {
		return nil, nil, err
	}
	if a.request.Build.Origin == 0 {
		next, err := state.Submit(a.request, time.Now())
		return next, nil, err
	}
	// The texts that it keeps may be the fault, or may make the changes that were expected.
	a.request.Exempt, a.request.Margins = bad.Exempt, bad.Margins
	next, err := state.Submit(a.request, time.Now())
	if err != nil {
		return nil, nil, err
	}
	a.release.Version = next.Last
	return next.Watch(next.Last, bad.JudgeFor), &a.release, nil
}

// stranded tells of a version that was judged bad, and that nothing is about to replace.
func stranded(state *rollout.State) []notice.Notice {
	follows := func(r rollout.Rollout) bool {
		return r.Version > state.Serving.Version && r.Phase != rollout.Dropped && !r.Again
	}
	r := state.Judgement(state.Serving.Version)
	if r.Verdict != string(judge.Bad) || slices.ContainsFunc(state.Rollouts, follows) {
		return nil
	}
	return []notice.Notice{{Subject: notice.Subject{Kind: "bad_release_serves"}, Since: r.Cut, Text: fmt.Sprintf(
		"Version %d was judged bad, and the runtime cannot roll it back. `placewell history` says why. Deploy a fix, or roll back by hand.", r.Version)}}
}

// restartedRegression tells of a build that had regressed when it was restarted. The judge has nothing left to compare it with.
func restartedRegression(state *rollout.State) []notice.Notice {
	r := state.Judgement(state.Serving.Version)
	if r.Version == state.Serving.Version || r.Regression == "" {
		return nil
	}
	return []notice.Notice{{Subject: regressed, Since: r.Cut, Text: fmt.Sprintf(
		"version %d was doing worse than the one before when its build was restarted, and `placewell rollback` goes back: %s", r.Version, r.Regression)}}
}

// undoRequest has no AllowBreaking, so Submit refuses a build that could not read what the bad one writes.
func undoRequest(state *rollout.State, bad, target control.Version) rollout.Request {
	return rollout.Request{
		ID: fmt.Sprint("undo-", bad, "-", state.Last), Rollback: true, Target: target,
		Note: rollout.Note{By: "placewell", Message: fmt.Sprintf("version %d was judged bad", bad)},
	}
}
