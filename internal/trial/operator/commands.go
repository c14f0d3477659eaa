package operator

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/placewell/placewell/internal/trial/history"
	"github.com/placewell/placewell/internal/trial/program"
	"github.com/placewell/placewell/internal/trial/synth"
	"github.com/placewell/placewell/internal/trial/workload"
)

// patience is how long a command may take once those before it have ended and
// every fault has healed.
const patience = 4 * time.Minute

// DeployFirst waits for that many machines, and deploys the first build.
func (o *Operator) DeployFirst(ctx context.Context, w *workload.Workload, machines int) (*Status, error) {
	ctx, cancel := context.WithTimeout(ctx, 2*patience)
	defer cancel()
	var up []string
	if _, err := o.Await(ctx, func(s *Status) bool { up, _ = s.Gateways(); return len(up) >= machines }); err != nil {
		return nil, fmt.Errorf("%d of %d machines came up: %w", len(up), machines, err)
	}
	first, _ := program.Builds(w)
	args := []string{"deploy", filepath.Join(o.Binaries, first.Label)}
	if o.Profile.From != "" {
		args = append(args, "--traffic", o.Profile.From)
	}
	if _, err := o.Run(ctx, args...); err != nil {
		return nil, err
	}
	return o.Await(ctx, func(s *Status) bool { return s.Serving != 0 })
}

// Command gives the workload's deploys and rollbacks at their times, after Watch
// has been called, and returns when they have ended or been given up on.
func (o *Operator) Command(ctx context.Context, w *workload.Workload) {
	ctx, giveUp := context.WithCancel(ctx)
	defer giveUp()
	quiet := w.Duration()
	for _, e := range w.Events {
		if quiet = max(quiet, workload.Seconds(e.AtS)); e.ForS != nil {
			quiet = max(quiet, workload.Seconds(e.AtS+*e.ForS))
		}
	}
	remaining := func() time.Duration { return max(0, time.Until(o.origin.Add(quiet))) + patience }
	watchdog := time.AfterFunc(remaining(), giveUp)
	defer watchdog.Stop()

	var wg sync.WaitGroup
	defer wg.Wait()
	if o.Profile.SaveTo != "" {
		wg.Go(func() { o.saveProfile(ctx, o.origin.Add(w.Duration()-time.Second)) })
	}
	_, builds := program.Builds(w)
	for i, e := range w.Events {
		if e.IsFault() || synth.Sleep(ctx, time.Until(o.origin.Add(workload.Seconds(e.AtS)))) != nil {
			continue
		}
		if e.Do == workload.Rollback {
			o.awaitCuts(ctx)
		}
		n, newest := o.begin(e, builds[i].Label)
		running, returned := context.WithCancel(ctx)
		wg.Go(func() {
			o.give(ctx, n, w, e, builds[i])
			returned()
			watchdog.Reset(remaining())
		})
		o.learnVersion(ctx, running, n, newest)
	}
}

func (o *Operator) saveProfile(ctx context.Context, at time.Time) {
	if synth.Sleep(ctx, time.Until(at)) != nil {
		return
	}
	if _, err := o.Run(ctx, "traffic", o.Profile.SaveTo); err != nil {
		o.Say("the traffic profile was not saved: %v", err)
	}
}

// awaitCuts waits until each command has been cut to or has ended. A workload's rollback
// takes its turn, where the runtime's would drop the deploys ahead of it.
func (o *Operator) awaitCuts(ctx context.Context) {
	settled := func(*Status) bool {
		o.mu.Lock()
		defer o.mu.Unlock()
		return !slices.ContainsFunc(o.commands, func(c history.Rollout) bool { return c.Returned == 0 && o.rollouts[c.Version].Cut.IsZero() })
	}
	_, _ = o.Await(ctx, settled) // a failure shows as a command that never ended
}

// rollback returns the command that goes back one build, or an error if there is none to go to.
// After a rollback, that needs a version.
func (o *Operator) rollback() ([]string, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	var stack []uint64
	var latest rollout
	for _, version := range slices.Sorted(maps.Keys(o.rollouts)) {
		switch r := o.rollouts[version]; {
		case r.Cut.IsZero():
		case r.Rollback:
			stack, latest = stack[:max(len(stack)-1, 0)], r
		default:
			stack, latest = append(stack, version), r
		}
	}
	switch {
	case !latest.Rollback:
		return []string{"rollback"}, nil
	case len(stack) < 2:
		return nil, errors.New("there is no earlier build to roll back to")
	}
	return []string{"rollback", fmt.Sprint(stack[len(stack)-2])}, nil
}

// begin records a command, and returns its index and the newest version before it.
func (o *Operator) begin(e workload.Event, build string) (n int, newest uint64) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.commands = append(o.commands, history.Rollout{Do: e.Do, Schema: e.Schema, How: e.How, Build: build, Given: time.Since(o.origin)})
	return len(o.commands) - 1, slices.Max(append(slices.Collect(maps.Keys(o.rollouts)), 0))
}

func (o *Operator) give(ctx context.Context, n int, w *workload.Workload, e workload.Event, build program.Build) {
	var err error
	args, what := []string{"deploy", filepath.Join(o.Binaries, build.Label)}, "deploy "+build.Label+", schema "+e.Schema
	if e.Do == workload.BadRelease {
		what = "deploy " + build.Label + ": " + e.DescribeRelease()
	}
	if slices.ContainsFunc(w.Modules, func(m *workload.Module) bool { return m.Contained }) {
		args = append(args, "--expect-change", "answer:build", "--expect-change", "answer:digest") // Both name the build.
	}
	if e.Do == workload.Rollback {
		what = "rollback"
		args, err = o.rollback()
	}
	if e.Do == workload.Rollout && e.Schema == workload.Breaking {
		args = append(args, "--allow-breaking")
	}
	if e.Do == workload.Rollout && e.Urgent {
		args = append(args, "--urgent")
	}
	o.Say("%s", what)
	if err == nil {
		_, err = o.Run(ctx, args...)
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	c := &o.commands[n]
	if c.Returned = time.Since(o.origin); err != nil {
		c.Err = err.Error()
		o.Say("%s: %v", what, err)
	}
	if ctx.Err() != nil {
		c.Returned = history.Never
	}
}

// learnVersion waits until the cluster has taken command n or the command has
// returned. So commands reach the cluster in order, and each new version is
// known to be that of the last one given.
func (o *Operator) learnVersion(ctx, running context.Context, n int, newest uint64) {
	returned := false
	_, _ = o.Await(ctx, func(s *Status) bool { // a failure shows as a command that never ended
		commanded := func(r rollout) bool {
			return r.Version > newest && !slices.ContainsFunc(s.Rollouts, func(bad rollout) bool { return bad.undoneByRuntime() == r.Version })
		}
		if i := slices.IndexFunc(s.Rollouts, commanded); i >= 0 {
			o.mu.Lock()
			defer o.mu.Unlock()
			o.commands[n].Version = s.Rollouts[i].Version
			return true
		}
		// Only a status asked for after the command's end shows that it was rejected.
		rejected := returned
		returned = running.Err() != nil
		return rejected
	})
}

// Record adds what the operator did and saw to a timeline.
func (o *Operator) Record(t *history.Timeline) {
	o.mu.Lock()
	defer o.mu.Unlock()
	t.Samples = o.samples
	for _, c := range o.commands {
		c = o.withTimes(c)
		version := o.rollouts[c.Version].undoneByRuntime()
		if version == 0 {
			t.Rollouts = append(t.Rollouts, c)
			continue
		}
		back := o.withTimes(history.Rollout{
			Do: history.AutoRollback, Schema: workload.Same, Version: version,
			Given: o.rollouts[version].Requested.Sub(o.origin), Returned: c.Returned,
		})
		c.Undone = back.Cut
		t.Rollouts = append(t.Rollouts, c, back)
	}
}

func (o *Operator) withTimes(c history.Rollout) history.Rollout {
	r := o.rollouts[c.Version]
	if c.Phases = r.Phases; len(r.Phases) > 0 {
		c.Started = r.Started.Sub(o.origin)
	}
	if r.State == "draining" || r.State == "done" {
		c.Cut, c.MaxHoldMS = r.Cut.Sub(o.origin), r.MaxHoldMS
	}
	if r.State == "done" {
		c.Exit, c.Retired, c.Gone = r.exit(o.origin)
	}
	return c
}

// undoneByRuntime returns the rollback that its verdict caused, or 0.
func (r rollout) undoneByRuntime() uint64 {
	if r.Verdict != "bad" {
		return 0
	}
	return r.Undone
}

// exit returns the times of a history.Rollout, for one that is done.
func (r rollout) exit(origin time.Time) (exit, retired, gone time.Duration) {
	switch stoodBy := !r.Drained.Equal(r.Retired); {
	case !stoodBy && r.Gone.IsZero():
		return r.Ended.Sub(origin), 0, 0
	case !stoodBy:
		return r.Gone.Sub(origin), 0, 0
	case r.Retired.IsZero():
		return r.Drained.Sub(origin), 0, 0
	case r.Gone.IsZero():
		return r.Drained.Sub(origin), r.Retired.Sub(origin), history.Never
	}
	return r.Drained.Sub(origin), r.Retired.Sub(origin), r.Gone.Sub(origin)
}
