package manager

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/cluster/admin"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/manager/judge"
	"github.com/placewell/placewell/internal/manager/planner/layout"
	"github.com/placewell/placewell/internal/manager/rollout"
)

// The limits on a deploy.
const (
	maxID      = 128
	maxNote    = 500
	maxConfig  = 1 << 20
	maxModules = layout.MaxModules
	maxTimeout = 24 * time.Hour
)

// awaitTime is the longest that one call waits for a rollout to change, or for machines.
const awaitTime = 5 * time.Second

func (r *leaderState) deploy(ctx context.Context, d admin.Deploy) (admin.Rollout, error) {
	if d.ID == "" || len(d.ID) > maxID {
		return admin.Rollout{}, fmt.Errorf("a deploy's id must have 1 to %d bytes", maxID)
	}
	if max(len(d.Message), len(d.By), len(d.Commit)) > maxNote {
		return admin.Rollout{}, fmt.Errorf("a deploy's message, author and commit may each have %d bytes", maxNote)
	}
	if d.JudgeFor > judge.LongestWatch {
		return admin.Rollout{}, fmt.Errorf("a version can be judged for at most %v", judge.LongestWatch)
	}
	request := rollout.Request{
		ID: d.ID, Rollback: d.Rollback, AllowBreaking: d.AllowBreaking, KeepSettings: d.KeepSettings && !d.Rollback, Patience: d.Patience,
		JudgeFor: max(cmp.Or(d.JudgeFor, judge.DefaultWatch), 0), Note: rollout.Note{By: d.By, Message: d.Message},
	}
	repeats, err := r.aim(&request, d.To)
	switch {
	case err != nil:
		return admin.Rollout{}, err
	case repeats != 0 && d.DryRun:
		return admin.Rollout{}, fmt.Errorf("it would start nothing, since version %d is that rollback", repeats)
	case repeats != 0:
		return r.describe(repeats)
	}
	if !d.Rollback {
		if request.Build, err = buildOf(d.Release); err != nil {
			return admin.Rollout{}, fmt.Errorf("this binary cannot be deployed: %w", err)
		}
		request.Build.Commit = d.Commit
	}
	if doubt, err := r.stores.settle(ctx, request); err != nil {
		return admin.Rollout{}, err
	} else if _, stale := r.state().Check(request); doubt != "" && (d.DryRun || stale != nil) && r.state().Find(d.ID).Version == 0 {
		return admin.Rollout{}, fmt.Errorf("it is not yet known whether this build can read the store: %s", doubt)
	}
	if d.DryRun {
		return r.rehearse(ctx, request, d.Release)
	}
	if !d.Rollback {
		if err := r.replicate(ctx, d.Release.Binary); err != nil {
			return admin.Rollout{}, err
		}
	}

	r.deciding.Lock()
	defer r.deciding.Unlock()
	state := r.state()
	if known := state.Find(d.ID); known.Version != 0 {
		if known.Rollback != d.Rollback || !d.Rollback && !r.sameBuild(known.Build, d) {
			return admin.Rollout{}, fmt.Errorf("the id %q was used for version %d, which is something else", d.ID, known.Version)
		}
		return r.describe(known.Version)
	}
	// Another rollback may have come since it was aimed.
	if repeats, err = r.aim(&request, d.To); err != nil {
		return admin.Rollout{}, err
	} else if repeats != 0 {
		return r.describe(repeats)
	}
	request.Note.Settings = r.changedSettings(request, d.Release.Config)
	next, err := state.Submit(request, time.Now())
	if err != nil {
		return admin.Rollout{}, err
	}
	var added *control.Release
	if !d.Rollback {
		added, d.Release.Version = &d.Release, next.Last
	}
	if err := r.advance(next, added); err != nil {
		return admin.Rollout{}, err
	}
	return r.describe(next.Last)
}

// sameBuild compares settings too, if the deploy brings its own, for as long as the
// build may run again.
func (r *leaderState) sameBuild(build rollout.Build, d admin.Deploy) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	kept := r.releases[build.Origin]
	return build.Binary == d.Release.Binary && (d.KeepSettings || kept == nil || bytes.Equal(kept.Config, d.Release.Config))
}

// buildOf checks a release, on which the planner and every gateway will rely.
func buildOf(release control.Release) (rollout.Build, error) {
	program := release.Program
	build := rollout.Build{Binary: release.Binary, Tables: program.Tables}
	var problems []error
	require := func(ok bool, format string, args ...any) {
		if !ok {
			problems = append(problems, fmt.Errorf(format, args...))
		}
	}
	exists := func(module int) bool { return module >= 0 && module < len(program.Modules) }
	require(program.Protocol == control.Protocol, "it speaks protocol %d, and the managers speak %d", program.Protocol, control.Protocol)
	require(exists(0) && !exists(maxModules), "it must have 1 to %d modules", maxModules)
	require(len(release.Config) <= maxConfig, "its configuration is over %d bytes", maxConfig)
	for _, method := range program.Methods {
		require(exists(method.Module), "the method %s has no module", method.Name)
	}
	for _, route := range program.Routes {
		require(exists(route.Module), "the route %q has no module", route.Pattern)
		require(route.Timeout > 0 && route.Timeout <= maxTimeout, "the route %q needs a timeout of up to %v", route.Pattern, maxTimeout)
		build.Timeout = max(build.Timeout, route.Timeout)
	}
	for _, table := range program.Tables {
		require(table.Writable >= 1 && table.Writable <= len(table.Forms), "the table %s has no form that it can write", table.Name)
	}
	return build, errors.Join(problems...)
}

// rehearse makes a deploy's checks as if its turn came now, with the real
// planner on the real machines, and says what it would do.
func (r *leaderState) rehearse(ctx context.Context, request rollout.Request, release control.Release) (admin.Rollout, error) {
	state := r.state()
	build, err := state.Check(request)
	if err != nil {
		return admin.Rollout{}, err
	}
	if request.Rollback {
		r.mu.Lock()
		earlier := r.releases[build.Origin]
		r.mu.Unlock()
		if earlier == nil {
			return admin.Rollout{}, rollout.ErrNoEarlierBuild
		}
		release = *earlier
	}
	release.Version = state.Last + 1
	machines, err := r.tryPlacing(ctx, &release)
	if err != nil {
		return admin.Rollout{}, err
	}
	reason := fmt.Sprintf("dry run: %d modules would start on %d machines", len(release.Program.Modules), machines)
	if active := state.Active(); active.Phase != 0 {
		reason += fmt.Sprintf(", after version %d, against which they would be checked again", active.Version)
	}
	return admin.Rollout{
		ID: request.ID, Version: release.Version, Binary: build.Binary, Rollback: request.Rollback,
		Restores: request.Target, Commit: build.Commit, Settings: r.changedSettings(request, release.Config),
		State: admin.Queued, Reason: reason, Requested: time.Now(),
	}, nil
}

// await returns a rollout once it differs from shown, or after a while.
func (r *leaderState) await(ctx context.Context, shown admin.Rollout) (admin.Rollout, error) {
	ctx, cancel := context.WithTimeout(ctx, awaitTime)
	defer cancel()
	for {
		changed := r.changed.Next()
		now, err := r.describe(shown.Version)
		if err != nil || now.State != shown.State || now.Reason != shown.Reason {
			return now, err
		}
		if !sleep.For(ctx, leastRest) || !sleep.AtMost(ctx, awaitTime, changed) {
			return now, nil
		}
	}
}

func (r *leaderState) describe(version control.Version) (admin.Rollout, error) {
	history := r.history()
	i := slices.IndexFunc(history, func(each admin.Rollout) bool { return each.Version == version })
	if i < 0 {
		return admin.Rollout{}, fmt.Errorf("there is no rollout of version %d", version)
	}
	return history[i], nil
}

func (r *leaderState) history() []admin.Rollout {
	r.mu.Lock()
	state, scheduled, waiting := r.driver.State(), r.driver.Scheduled(), r.waiting
	r.mu.Unlock()
	active := state.Active().Version
	history := make([]admin.Rollout, len(state.Rollouts))
	for i, each := range state.Rollouts {
		if each.Rollback && each.Phase == rollout.Queued {
			each.Build, _ = state.Check(each.Request) // if it cannot run, its turn will say why
		}
		history[i] = admin.Rollout{
			ID: each.ID, Version: each.Version, Binary: each.Build.Binary, Rollback: each.Rollback,
			Commit: each.Build.Commit, By: each.Note.By, Message: each.Note.Message, Settings: each.Note.Settings,
			Verdict: each.Verdict, Evidence: each.Evidence, Undone: each.Undone,
			State: each.Phase.String(), Reason: each.Reason, MaxHoldMS: each.MaxHold.Seconds() * 1000,
			Requested: each.Requested, Started: each.Started, Cut: each.Cut, Ended: each.Ended,
			Drained: each.Drained, Retired: each.Retired, Gone: each.Gone,
		}
		if each.Rollback {
			history[i].Restores = each.Build.Origin
		}
		switch shown := &history[i]; {
		case each.Version != active && each.Phase == rollout.Queued:
			shown.Reason = fmt.Sprintf("behind version %d", active)
		case each.Version != active:
		case scheduled:
			shown.State, shown.Reason = admin.Scheduled, waiting
		case each.Phase == rollout.Retiring:
			shown.State, shown.Reason = admin.Draining, waiting
		default:
			shown.Reason = waiting
		}
	}
	return history
}
