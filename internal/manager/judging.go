package manager

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/cluster/notice"
	"github.com/placewell/placewell/internal/manager/judge"
	"github.com/placewell/placewell/internal/manager/quotes"
	"github.com/placewell/placewell/internal/manager/records"
	"github.com/placewell/placewell/internal/manager/rollout"
)

// notesKey holds what the judge knew of the latest rollout.
const notesKey = records.Key[judge.Notes]("judge")

const (
	// judgeEvery is how often the judge looks until its verdict, and recheckEvery how often after it.
	judgeEvery, recheckEvery = 200 * time.Millisecond, time.Second
	// The notes are logged every noteEvery, until the old version's last reports are noteFor old.
	noteEvery, noteFor = 2 * time.Second, 10 * time.Second
)

// regressed is the condition of a version that has done worse than the one before, since its verdict.
var regressed = notice.Subject{Kind: "release_regressed"}

// judging hands the reports and the fleet to a judge.Judge, and acts on its verdicts. The
// zero value is ready.
type judging struct {
	mu    sync.Mutex
	judge judge.Judge
	// waiting says why there is no verdict on watched yet, and regression how it has done worse since.
	watched             control.Version
	waiting, regression string
	// Only the job uses these, which say when the notes were last logged, and when it last rechecked.
	noted, rechecked time.Time
}

func (j *judging) report(machine control.Machine, report control.Report, placers []*placer) {
	report.Profiles = ofRunningVersions(report.Profiles, placers)
	j.mu.Lock()
	defer j.mu.Unlock()
	j.judge.Report(clock.Now(), machine.Name, report)
}

func (j *judging) describe(placers []*placer) {
	j.mu.Lock()
	defer j.mu.Unlock()
	for _, p := range placers {
		j.judge.Describe(p.release.Version, patternsOf(p.release))
	}
}

func patternsOf(release *control.Release) (patterns []string) {
	for _, route := range release.Program.Routes {
		patterns = append(patterns, route.Pattern)
	}
	return patterns
}

// progress returns what the verdict on a rollout waits for, or "".
func (j *judging) progress(active rollout.Rollout) string {
	j.mu.Lock()
	defer j.mu.Unlock()
	if !active.Unjudged() || j.watched != active.Version {
		return ""
	}
	return j.waiting
}

// hasRegressed reports whether the version that serves is doing worse than the one before, after its verdict.
func (j *judging) hasRegressed() bool {
	j.mu.Lock()
	defer j.mu.Unlock()
	return j.regression != ""
}

// notesFor returns what must be logged with a change of state, so that no leader sees a cut without its notes.
func (j *judging) notesFor(before, next *rollout.State) []records.Write {
	if before.Serving.Version == next.Serving.Version || !next.Active().Unjudged() {
		return nil
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	return []records.Write{notesKey.Set(j.judge.NotesAtCut(clock.Now(), comparedWith(next, next.Active()), next.Serving.Version))}
}

// comparedWith returns the version against which green is judged.
func comparedWith(state *rollout.State, green rollout.Rollout) control.Version {
	blue := state.Before(green.Version)
	if !green.Rollback && !green.FollowsRestore() {
		return blue
	}
	// It tries a bad release's texts on the binary before that release, or goes on with a watch that a restore has ended.
	if left := state.Judgement(blue); left.Version != 0 {
		return comparedWith(state, left)
	}
	return 0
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

// watchedRollout returns the deploy that the judge should follow, or the zero value. That is one which is
// starting, or else the one that serves, until the version before has gone and a standby would have too.
// One that has regressed is followed until it recovers, so that its notice does not end while it is true.
func (r *leaderState) watchedRollout(state *rollout.State) rollout.Rollout {
	if active := state.Active(); active.Phase == rollout.Starting && active.JudgeFor > 0 || active.Unjudged() {
		return active
	}
	for _, each := range state.Rollouts {
		lately := state.Standby || time.Since(each.Cut) < rollout.DefaultStandby || r.judging.hasRegressed()
		if each.Version == state.Serving.Version && each.Verdict != "" && lately {
			return each
		}
	}
	return rollout.Rollout{}
}

func (r *leaderState) judgeOnce() error {
	state, placers := r.running()
	j, green := &r.judging, r.watchedRollout(state)
	var release *control.Release
	j.describe(placers)
	for _, p := range placers {
		if p.release.Version == green.Version {
			release = p.release
		}
	}
	if release == nil {
		r.follow(judge.Watch{Blue: state.Serving.Version})
		return nil
	}
	if green.Unjudged() && green.FollowsRestore() && state.Serving.Build.Bad {
		return r.conclude(green.Version, judge.Verdict{Result: judge.Bad, Text: state.Judgement(state.Before(green.Version)).Evidence})
	}
	if green.Unjudged() && r.twins(state.Serving.Build, state.Earlier[len(state.Earlier)-1]) {
		return r.conclude(green.Version, r.verdictOnTwin(state, green.Version))
	}
	watch := judge.Watch{Blue: comparedWith(state, green), Green: green.Version, Length: green.JudgeFor, Exempt: green.Exempt}
	watch.Routes, watch.Margins = patternsOf(release), green.Margins
	r.follow(watch)
	if green.Verdict != "" && time.Since(j.rechecked) < recheckEvery {
		return nil
	}
	snapshot := r.fleet.Snapshot()
	if snapshot.Partial {
		return nil
	}
	seen := observeFleet(snapshot.Nodes, watch.Blue, release)
	seen.Outage = r.stores.Health().Problem() != ""
	wasRegressed := j.hasRegressed()
	verdict, notes := j.look(green, seen)
	switch {
	case green.Verdict != "":
		r.tellRegression(watch, verdict.Text)
		// A new leader has yet to see any evidence, so only one that saw the regression can log its end.
		if wasRegressed != j.hasRegressed() {
			return r.logRegression(green.Version, verdict.Text)
		}
	case verdict.Result != "":
		return r.conclude(green.Version, verdict)
	case len(notes.Usual.Routes) > 0:
		return r.commit(notesKey.Set(notes))
	}
	return nil
}

// verdictOnTwin judges a version that is the same as the one before. Comparing the two could clear neither,
// so it gets no better than the latest verdict on its build, which may be from before a rollback to it.
func (r *leaderState) verdictOnTwin(state *rollout.State, version control.Version) judge.Verdict {
	const same = "its binary and settings are those of the version before"
	if state.Judgement(state.Before(version)).Regression != "" {
		return judge.Verdict{Result: judge.Doubtful, Text: same + ", which had regressed"}
	}
	for _, earlier := range slices.Backward(state.Rollouts) {
		if earlier.Verdict == "" || !r.twins(earlier.Build, state.Serving.Build) {
			continue
		}
		result := judge.Result(earlier.Verdict)
		if result == judge.Bad {
			result = judge.Doubtful
		}
		return judge.Verdict{Result: result, Text: fmt.Sprintf("%s, and were %s in version %d", same, earlier.Verdict, earlier.Version)}
	}
	return judge.Verdict{Result: judge.Untested, Text: same + ", which has no verdict"}
}

func (r *leaderState) follow(watch judge.Watch) {
	j := &r.judging
	j.mu.Lock()
	defer j.mu.Unlock()
	j.judge.Follow(watch)
	if j.watched != watch.Green {
		j.watched, j.waiting, j.regression, j.noted = watch.Green, "", "", time.Time{}
		r.notices.Clear(regressed)
	}
}

// look returns the verdict so far, whose text after a verdict is the regression, and the notes if they are due.
func (j *judging) look(green rollout.Rollout, seen judge.Fleet) (verdict judge.Verdict, notes judge.Notes) {
	j.mu.Lock()
	defer j.mu.Unlock()
	now := clock.Now()
	if !green.Cut.IsZero() {
		// The cut is logged a moment ahead. The bound is for a cut by another leader's clock.
		j.judge.Cut(now.Add(min(max(time.Until(green.Cut), 0), time.Second)))
	}
	j.judge.Observe(now, seen)
	switch {
	case green.Verdict != "":
		j.regression, j.rechecked = j.judge.Recheck(now), time.Now()
		return judge.Verdict{Text: j.regression}, notes
	case green.Unjudged():
		verdict = j.judge.Decide(now)
	}
	justCut := j.waiting == "" && green.Unjudged()
	j.waiting = verdict.Text
	if justCut || time.Since(j.noted) >= noteEvery && (green.Cut.IsZero() || time.Since(green.Cut) < noteFor) {
		notes, j.noted = j.judge.Notes(now), time.Now()
	}
	return verdict, notes
}

func (r *leaderState) tellRegression(watch judge.Watch, regression string) {
	if regression == "" {
		r.notices.Clear(regressed)
		return
	}
	r.notices.Raise(regressed, fmt.Sprintf("version %d is doing worse than version %d did, and `placewell rollback` goes back: %s", watch.Green, watch.Blue, regression))
}

// logRegression keeps the evidence in the history, where it outlasts the version and the leader.
func (r *leaderState) logRegression(version control.Version, evidence string) error {
	r.deciding.Lock()
	defer r.deciding.Unlock()
	return r.advance(r.state().Regressed(version, evidence), nil)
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
	var added *control.Release
	if verdict.Result == judge.Bad {
		if undone, carried, err := r.undo(next, state.Active()); err == nil {
			next, added = undone, carried
		} else {
			next = state.Judged(string(judge.Bad), fmt.Sprintf("%s; it cannot be rolled back: %v", verdict.Text, err), true)
		}
	}
	r.Logger.Info("verdict", "version", version, "result", verdict.Result, "evidence", quotes.Omit(verdict.Text))
	return r.advance(next, added)
}
