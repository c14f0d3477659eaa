package manager

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/placewell/placewell/internal/agent/settings"
	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/manager/judge"
	"github.com/placewell/placewell/internal/manager/planner/layout"
	"github.com/placewell/placewell/internal/manager/records"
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
	if err := cmp.Or(d.Margins.Check(), r.checkExempt(d.Exempt, d.Release.Program)); err != nil {
		return admin.Rollout{}, err
	}
	request := rollout.Request{
		ID: d.ID, Rollback: d.Rollback, AllowBreaking: d.AllowBreaking, KeepSettings: d.KeepSettings && !d.Rollback, Patience: d.Patience,
		JudgeFor: max(cmp.Or(d.JudgeFor, judge.DefaultWatch), 0), Exempt: d.Exempt, Urgent: d.Urgent, Note: rollout.Note{By: d.By, Message: d.Message},
	}
	request.Margins, request.Note.Credential = d.Margins, operatorOf(ctx).Name
	if d.Rollback {
		return r.rollBack(ctx, request, d)
	}
	if err := settings.CheckReferences(d.Release.Config); err != nil && !d.KeepSettings {
		return admin.Rollout{}, fmt.Errorf("settings: %w", err)
	}
	var err error
	request.Build, err = buildOf(d.Release)
	if err == nil {
		err = r.checkMembersCanRun(&d.Release.Program)
	}
	if err == nil {
		err = r.checkCallerHeader(d.ID, d.Release.Program.CallerHeader)
	}
	if err != nil {
		return admin.Rollout{}, fmt.Errorf("this binary cannot be deployed: %w", err)
	}
	request.Build.Commit, request.Erase, request.Revive, request.Expire = d.Commit, d.Erase, d.Revive, d.Expire
	if err := r.awaitSchemas(ctx, request, d.DryRun); err != nil {
		return admin.Rollout{}, err
	}
	warnings := r.state().Data.Warnings(request.Build.Tables, d.Erase)
	accepted, err := r.accept(ctx, request, d)
	accepted.Warning = strings.Join(warnings, "\n")
	return accepted, err
}

// accept queues a deploy whose build has been checked, or rehearses it.
func (r *leaderState) accept(ctx context.Context, request rollout.Request, d admin.Deploy) (admin.Rollout, error) {
	if d.DryRun {
		if err := r.checkUndoableNow(request, &d.Release); err != nil {
			return admin.Rollout{}, err
		}
		request.Note.Settings = r.changedSettings(request, &d.Release)
		return r.rehearse(ctx, request, d.Release)
	}
	if err := r.replicate(ctx, d.Release.Binary); err != nil {
		return admin.Rollout{}, err
	}

	r.deciding.Lock()
	defer r.deciding.Unlock()
	if known := r.state().Find(d.ID); known.Version != 0 {
		if err := r.checkRepeat(known, d); err != nil {
			return admin.Rollout{}, err
		}
		return r.describe(known.Version)
	}
	if _, err := r.resolve(d.Release.Config, r.state().Last+1); err != nil {
		return admin.Rollout{}, err
	}
	request.Note.Settings = r.changedSettings(request, &d.Release)
	if next := r.state().DropLate(request, d.Since, d.RepeatedRollbacks, time.Now()); next != nil {
		if err := r.advance(next, nil); err != nil {
			return admin.Rollout{}, err
		}
		return r.describe(next.Last)
	}
	if err := r.checkUndoableNow(request, &d.Release); err != nil {
		return admin.Rollout{}, err
	}
	return r.submit(request, d.Release)
}

func idInUse(known rollout.Rollout) error {
	return fmt.Errorf("the id %q was used for version %d, which is something else", known.ID, known.Version)
}

// awaitSchemas gives the catalog time to learn what the store holds. It fails if the request's fate would depend on that,
// or if the build would leave tasks behind.
func (r *leaderState) awaitSchemas(ctx context.Context, request rollout.Request, dryRun bool) error {
	r.stores.RefreshInstant()
	doubt, err := r.stores.AwaitCatalog(ctx, request)
	if err != nil {
		return err
	}
	state := r.state()
	if _, stale := state.Check(request); doubt != "" && (dryRun || stale != nil) && state.Find(request.ID).Version == 0 {
		return fmt.Errorf("it is not yet known whether this build can read the store: %s", doubt)
	}
	return r.stores.CheckTasks(ctx, request)
}

// submit queues a request, and stores its release unless an earlier build has that. The caller holds r.deciding.
func (r *leaderState) submit(request rollout.Request, release control.Release) (admin.Rollout, error) {
	next, err := r.state().Submit(request, time.Now())
	if err != nil {
		return admin.Rollout{}, err
	}
	var added *control.Release
	if next.Find(request.ID).Build.Origin == next.Last {
		added, release.Version = &release, next.Last
	}
	if err := r.advance(next, added); err != nil {
		return admin.Rollout{}, err
	}
	return r.describe(next.Last)
}

// checkRepeat returns nil if d asks for what known was given, so that known's outcome is d's.
// A deploy that names its settings repeats only a rollout that is known to have those.
func (r *leaderState) checkRepeat(known rollout.Rollout, d admin.Deploy) error {
	kept := r.release(known.Build.Origin)
	switch {
	case known.Rollback || known.Build.Binary != d.Release.Binary:
		return idInUse(known)
	case d.KeepSettings, kept == nil && known.Phase == rollout.Dropped:
		return nil
	case kept == nil:
		return fmt.Errorf("the id %q was used for version %d, which no longer serves; give another id to deploy again", known.ID, known.Version)
	case settingsPending(known):
		return fmt.Errorf("the id %q was used for version %d, which will take the settings that serve when its turn comes; "+
			"give another id to deploy these", known.ID, known.Version)
	case !bytes.Equal(kept.Config, d.Release.Config):
		return idInUse(known)
	}
	return nil
}

// settingsPending reports whether keepSettings may yet replace a rollout's settings.
func settingsPending(r rollout.Rollout) bool { return r.KeepSettings && r.Phase == rollout.Queued }

// buildOf checks a release, on which the planner and every gateway will rely.
func buildOf(release control.Release) (rollout.Build, error) {
	program := release.Program
	build := rollout.Build{Binary: release.Binary, Tables: program.Tables}
	problems := []error{program.CheckLibrary()}
	require := func(ok bool, format string, args ...any) {
		if !ok {
			problems = append(problems, fmt.Errorf(format, args...))
		}
	}
	exists := func(module int) bool { return module >= 0 && module < len(program.Modules) }
	require(program.Protocol == control.Protocol, "it speaks protocol %d, and the managers speak %d", program.Protocol, control.Protocol)
	require(exists(0) && !exists(maxModules), "it must have 1 to %d modules", maxModules)
	require(max(len(program.Methods), len(program.Routes), len(program.Tables)) <= records.MaxElements,
		"it may have at most %d methods, and as many routes and tables", records.MaxElements)
	require(len(release.Config) <= maxConfig, "its configuration is over %d bytes", maxConfig)
	for _, method := range program.Methods {
		require(exists(method.Module), "the method %s has no module", method.Name)
		build.Timeout = max(build.Timeout, min(method.Timeout, maxTimeout))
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
	release.Version = state.Last + 1
	machines, err := r.tryPlacing(ctx, &release)
	if err != nil {
		return admin.Rollout{}, err
	}
	reason := fmt.Sprintf("dry run: %d modules would start on %d machines", len(release.Program.Modules), machines)
	reason += ", if they hold no more memory than in the serving version, which only the deploy can measure"
	if active := state.Active(); active.Phase != 0 {
		reason += fmt.Sprintf("; they would follow version %d, and be checked again", active.Version)
	}
	return admin.Rollout{
		ID: request.ID, Version: release.Version, Binary: build.Binary, Rollback: request.Rollback,
		Restores: request.Target, Commit: build.Commit, Settings: request.Note.Settings,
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
		if each.Phase == rollout.Queued {
			each.Build = state.BuildOf(each.Request)
		}
		history[i] = admin.Rollout{
			ID: each.ID, Version: each.Version, Binary: each.Build.Binary, Rollback: each.Rollback, Restart: each.Restarts(),
			Commit: each.Build.Commit, By: each.Note.By, Credential: each.Note.Credential, Message: each.Note.Message, Settings: each.Note.Settings,
			SettingsPending: settingsPending(each), Verdict: each.Verdict, Evidence: each.Evidence, Undone: each.Undone,
			State: each.Phase.String(), Reason: each.Reason, MaxHoldMS: each.MaxHold.Seconds() * 1000,
			Requested: each.Requested, Started: each.Started, Cut: each.Cut, Ended: each.Ended,
			Drained: each.Drained, Retired: each.Retired, Gone: each.Gone, Regression: each.Regression, Tried: each.Tried, Phases: r.phasesOf(each.Version),
		}
		if each.Rollback {
			history[i].Restores = cmp.Or(each.Target, each.Build.Origin)
		}
		switch shown := &history[i]; {
		case each.Version != active && each.Phase == rollout.Queued:
			shown.Reason = behind(history[slices.IndexFunc(history, func(h admin.Rollout) bool { return h.Version == active })])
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

// behind says what a queued rollout waits for.
func behind(active admin.Rollout) string {
	reason := fmt.Sprintf("waiting for version %d, which is %s", active.Version, active.State)
	if active.Reason == "" {
		return reason
	}
	return reason + ": " + active.Reason
}
