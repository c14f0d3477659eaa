package manager

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/manager/fleet"
	"github.com/placewell/placewell/internal/manager/judge"
	"github.com/placewell/placewell/internal/manager/records"
	"github.com/placewell/placewell/internal/manager/rollout"
)

// notesKey holds what the judge knew of the latest rollout.
const notesKey = records.Key[judge.Notes]("judge")

const (
	judgeEvery = 100 * time.Millisecond
	// noteEvery is how stale the logged notes may become after a cut. Before it they may be three times so.
	noteEvery = time.Second
)

// judging hands the reports and the fleet to a judge.Judge, and acts on its verdicts. The
// zero value is ready.
type judging struct {
	mu    sync.Mutex
	judge judge.Judge
	// waiting says why there is no verdict yet.
	waiting string
	// noted is when the notes were last logged, and notedOf for which version. Only the job uses them.
	noted   time.Time
	notedOf control.Version
}

func (j *judging) report(program *control.Program, profile control.Profile, cpu time.Duration) {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.judge.Report(clock.Now(), program, profile, cpu)
}

// progress returns what the verdict on a rollout waits for, or "".
func (j *judging) progress(active rollout.Rollout) string {
	j.mu.Lock()
	defer j.mu.Unlock()
	if !active.Unjudged() || j.judge.Watching() != active.Version {
		return ""
	}
	return j.waiting
}

func (r *leaderState) runJudge() {
	notes, err := notesKey.Get(r.group.State())
	if err != nil {
		r.Logger.Warn("judging without the last leader's notes", "cause", err)
	}
	r.judging.mu.Lock()
	r.judging.judge.Inherited = notes
	r.judging.mu.Unlock()
	for sleep.For(r.ctx, judgeEvery) {
		if err := r.judgeOnce(); err != nil && r.ctx.Err() == nil {
			r.Logger.Warn("judging a version", "cause", err)
		}
	}
}

func (r *leaderState) judgeOnce() error {
	state, placers := r.running()
	j, green := &r.judging, state.Active()
	if starting := green.Phase == rollout.Starting && green.JudgeFor > 0; !starting && !green.Unjudged() || len(placers) == 0 {
		j.mu.Lock()
		defer j.mu.Unlock()
		j.judge.Rest(state.Serving.Version)
		return nil
	}
	if green.Unjudged() && r.twins(state.Serving.Build, state.Earlier[len(state.Earlier)-1]) {
		return r.conclude(green.Version, judge.Verdict{Result: judge.Good, Text: "its binary and settings are those of the version before"})
	}
	snapshot := r.fleet.Snapshot()
	if snapshot.Partial {
		return nil
	}
	now, blue := clock.Now(), state.Before(green.Version)
	seen := observeFleet(snapshot.Nodes, blue, placers[len(placers)-1].release)
	seen.Missing = seen.Missing && green.Unjudged() // until the cut, modules are still starting
	seen.Outage = r.stores.health(r.stores.latest()).Problem() != ""

	var verdict judge.Verdict
	var notes judge.Notes
	j.mu.Lock()
	j.judge.Observe(now, seen)
	every := 3 * noteEvery
	if green.Unjudged() {
		if j.judge.Watching() != green.Version {
			// The cut is logged a moment ahead. The bound is for a cut by another leader's clock.
			j.judge.Begin(now.Add(min(max(time.Until(green.Cut), 0), time.Second)), blue, green.Version, green.JudgeFor)
			j.noted = time.Time{}
		}
		verdict, every = j.judge.Decide(now), noteEvery
		j.waiting = verdict.Text
	}
	if time.Since(j.noted) >= every || j.notedOf != green.Version {
		notes, j.noted, j.notedOf = j.judge.Notes(now, blue, green.Version), time.Now(), green.Version
	}
	j.mu.Unlock()

	switch {
	case verdict.Result != "":
		return r.conclude(green.Version, verdict)
	case len(notes.Baseline.Routes) > 0 || len(notes.Runs) > 0:
		return r.commit(notesKey.Set(notes))
	}
	return nil
}

// conclude logs a verdict. If it is bad, the rollback is in the same entry, so that no leader sees one without the other.
func (r *leaderState) conclude(version control.Version, verdict judge.Verdict) error {
	r.deciding.Lock()
	defer r.deciding.Unlock()
	state := r.state()
	if active := state.Active(); active.Version != version || !active.Unjudged() {
		return nil
	}
	next := state.Judged(string(verdict.Result), verdict.Text, verdict.Result == judge.Bad)
	if verdict.Result == judge.Bad {
		// Without AllowBreaking, Submit refuses a build that could not read what this one writes.
		back := rollout.Request{
			ID: fmt.Sprint("undo-", version, "-", state.Last), Rollback: true, Target: state.Earlier[len(state.Earlier)-1].Origin,
			Note: rollout.Note{By: "placewell", Message: fmt.Sprintf("version %d was judged bad", version)},
		}
		back.Note.Settings = r.changedSettings(back, nil)
		if undone, err := next.Submit(back, time.Now()); err == nil {
			next = undone
		} else {
			next = state.Judged(string(judge.Bad), fmt.Sprintf("%s; it cannot be rolled back: %v", verdict.Text, err), true)
		}
	}
	r.Logger.Info("verdict", "version", version, "result", verdict.Result, "evidence", verdict.Text)
	return r.advance(next, nil)
}

// observeFleet describes the machines as they concern the newest release.
func observeFleet(nodes []fleet.Node, older control.Version, newest *control.Release) judge.Fleet {
	seen, suspected := judge.Fleet{Version: newest.Version}, map[string]bool{}
	for _, n := range nodes {
		for _, name := range n.Silent {
			suspected[name] = suspected[name] || n.Up
		}
	}
	runs := make([]bool, len(newest.Program.Modules))
	for _, n := range nodes {
		m := judge.Machine{Name: n.Machine.Name, Up: n.Up, Suspected: suspected[n.Machine.Name]}
		for _, p := range n.Find(older).Processes {
			m.OlderExits += p.Exits
		}
		for _, p := range n.Find(newest.Version).Processes {
			if m.Exits, m.Kills = m.Exits+p.Exits, m.Kills+p.Crashes-p.Exits; p.Problem != "" {
				m.Problem = p.Problem
			}
			for _, running := range p.Running {
				if m.Up && !m.Suspected && running.Module >= 0 && running.Module < len(runs) {
					runs[running.Module] = true
				}
			}
		}
		seen.Machines = append(seen.Machines, m)
	}
	seen.Missing = slices.Contains(runs, false)
	return seen
}
