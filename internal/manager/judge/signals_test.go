package judge_test

import (
	"strings"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/manager/judge"
)

func TestSignalsAreJudgedBesideAColdCache(t *testing.T) {
	verdicts(t, sizes[1:2], func(w *world) {
		w.during(0, 3, func(e *effect) { e.delay += 0.5 }, other)
		build(func(e *effect) { e.signals = 0 })(w)
	}, undone(20, "signal:bookings"))
}

func TestASignalMayComeAsLateAsTheSlowestAnswer(t *testing.T) {
	verdicts(t, sizes[1:2], func(w *world) {
		w.routes[slow].latency = 8
		w.during(0, 8, func(e *effect) { e.signals = 0 })
	}, is(judge.Good))
}

func TestAFewRequestsThatAllFailAreNotUntested(t *testing.T) {
	var j judge.Judge
	j.Follow(judge.Watch{Blue: blue, Green: green, Length: judge.DefaultWatch, Routes: []string{"/pay"}})
	cut := clock.Time(time.Hour)
	j.Cut(cut)
	var verdict judge.Verdict
	for at := cut.Add(time.Second); verdict.Result == ""; at = at.Add(time.Second) {
		report := control.Report{Elapsed: time.Second}
		if at == cut.Add(time.Second) {
			var cohort control.Cohort
			cohort.Ended.Count[control.Failed] = 2
			report.Profiles = []control.Profile{{Version: green, Accounts: []control.Account{{Pattern: "/pay", Cohorts: []control.Cohort{cohort}}}}}
		}
		j.Report(at, "only", report)
		j.Observe(at, judge.Fleet{Machines: []judge.Machine{{Name: "only", Up: true}}})
		verdict = j.Decide(at)
	}
	if verdict.Result != judge.Doubtful || !strings.Contains(verdict.Text, "2 went wrong") {
		t.Errorf("the verdict is %+v", verdict)
	}
}

func TestTheNotesAtACutNeedNoWatch(t *testing.T) {
	t.Parallel()
	var j judge.Judge
	at := clock.Time(time.Hour)
	j.Follow(judge.Watch{Blue: 1, Green: 2})
	j.Cut(at)
	for range 10 {
		at = at.Add(time.Second)
		var cohort control.Cohort
		cohort.Ended.Answer(time.Millisecond)
		accounts := []control.Account{{Pattern: "/pay", Cohorts: []control.Cohort{cohort}}}
		j.Report(at, "only", control.Report{Elapsed: time.Second, Profiles: []control.Profile{{Version: 2, Accounts: accounts}}})
	}
	if notes := j.NotesAtCut(at, 2, 3); notes.Blue != 2 || len(notes.Usual.Routes) == 0 {
		t.Errorf("the notes are %+v", notes)
	}
	if notes := j.Notes(at); notes.Blue != 1 || len(notes.Usual.Routes) != 0 {
		t.Errorf("the watch has changed, to %+v", notes)
	}
}
