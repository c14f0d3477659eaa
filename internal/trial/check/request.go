package check

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/placewell/placewell/internal/trial/counter"
	"github.com/placewell/placewell/internal/trial/history"
	"github.com/placewell/placewell/internal/trial/synth"
	"github.com/placewell/placewell/internal/trial/workload"
)

// statuses holds the status that goes with each outcome but done.
var statuses = map[string]int{history.Refused: 503, history.Failed: 500, history.Unknown: 504, history.Running: 409}

// finding is what one request shows by itself.
type finding struct {
	*history.Request
	violations Violations // nil if there are none
	fate       Fate
	// start and end bound whatever the request ran.
	start, end time.Duration
	// aborted is set if the request's transaction wrote nothing.
	aborted bool
	// These are the two wrong prices that some builds give. Only checkBuilds knows which may.
	unpriced, underpriced bool
	// counts holds its state operations, with results if fate.Build is set.
	counts []workload.Count
}

func (f *finding) accuse(check, what string) {
	if f.violations == nil {
		f.violations = Violations{}
	}
	f.violations.add(check, "%s key=%d id=%s: %s: %v", f.Route.Name, f.Key, f.ID, what, f.Attempts[max(0, len(f.Attempts)-6):])
}

func examine(r *history.Request) finding {
	f := finding{Request: r, start: history.Never, end: history.Never, fate: Fate{Refused: true}}
	var answered *history.Attempt
	for i := range r.Attempts {
		a := &r.Attempts[i]
		f.checkForm(a)
		if !a.RanNothing() {
			f.start, f.fate.Refused = min(f.start, a.Sent), false
		}
		if settled(a) {
			f.end = min(f.end, a.Ended)
		}
		f.aborted = f.aborted || a.Outcome == history.Aborted
		if a.Answered() {
			answered = a
		}
	}
	if len(r.Attempts) > 1 {
		f.checkAgreement()
	}
	var answer workload.Answer
	if answered != nil && (json.Unmarshal(answered.Body, &answer) != nil || answer.Build == "") {
		f.accuse(NeverWrong, "the body is not an answer")
		answer = workload.Answer{}
	}
	want := r.Route.Expect(answer.Build, r.Key, r.ID)
	f.fate.Runs, f.counts = want.Runs, want.Counts
	f.unpriced, f.underpriced = answer.Price == 0, answer.Price == want.Price-synth.Underpricing
	switch {
	case answer.Build == "":
	case answer.Digest != want.Digest:
		f.accuse(OneVersion, "the digest should be "+want.Digest)
	case answer.Price != want.Price && !f.unpriced && !f.underpriced:
		f.accuse(NeverWrong, fmt.Sprint("the price should be ", want.Price))
	case !sameOperations(answer.Counts, want.Counts):
		f.accuse(NeverWrong, "the counts do not list the request's state operations")
	default:
		f.fate.Build, f.counts = answer.Build, want.Counts
		for i := range f.counts {
			f.counts[i].Count = answer.Counts[i].Count
		}
		f.checkOwnRecords()
	}
	return f
}

// settled reports whether the attempt says that the request ran and can write no more.
func settled(a *history.Attempt) bool {
	return a.Outcome == history.Done || a.Outcome == history.Failed || a.Outcome == history.Aborted
}

func (f *finding) checkForm(a *history.Attempt) {
	switch {
	case a.Status == 0:
	case a.Outcome == history.Aborted && f.Route.Atomic && (a.Status == 409 || a.Status == 500):
	case a.Outcome != history.Done && statuses[a.Outcome] != a.Status:
		f.accuse(NeverWrong, "this request cannot have that outcome and status")
	case a.Outcome == history.Done && (a.Version == 0) == (a.Original == 0):
		f.accuse(NeverWrong, "done needs either a version or an original version")
	case a.Outcome == history.Refused && a.Version != 0:
		f.accuse(NoEffect, "a refusal names a version that ran it")
	case a.Original != 0 && len(f.Attempts) == 1:
		f.accuse(NeverWrong, "the only attempt got a replay")
	}
}

// checkAgreement compares each settled or unknown attempt with all the others.
func (f *finding) checkAgreement() {
	for i := range f.Attempts {
		a := &f.Attempts[i]
		if !settled(a) && a.Outcome != history.Unknown {
			continue
		}
		for j := range f.Attempts {
			b := &f.Attempts[j]
			ran, later := settled(b) && b.Version != 0, b.Sent > a.Ended
			switch {
			case i == j || b.Status == 0 || b.Outcome == history.Refused:
				continue
			case ran && (later || settled(a) && a.Version != 0):
				f.accuse(AtMostOnce, "a second attempt ran it")
			case settled(a) && (settled(b) || later) && a.Outcome != b.Outcome:
				f.accuse(NoFlip, a.Outcome+" became "+b.Outcome)
			case a.Outcome == history.Done && b.Outcome == history.Done && !sameResponse(a, b):
				f.accuse(NoFlip, "a replay differs from the answer")
			default:
				continue
			}
			return
		}
	}
}

func sameResponse(a, b *history.Attempt) bool {
	return a.Status == b.Status && bytes.Equal(a.Body, b.Body) && a.Version+a.Original == b.Version+b.Original
}

// sameOperations sorts both lists.
func sameOperations(got, want []workload.Count) bool {
	order := func(a, b workload.Count) int {
		return cmp.Or(cmp.Compare(a.Table, b.Table), cmp.Compare(a.Key, b.Key), cmp.Compare(a.Op, b.Op))
	}
	slices.SortFunc(got, order)
	slices.SortFunc(want, order)
	return slices.EqualFunc(got, want, func(a, b workload.Count) bool { return order(a, b) == 0 })
}

// checkOwnRecords checks the records by ID, which no other request touches. The
// counts are sorted, so those of one record are together.
func (f *finding) checkOwnRecords() {
	var ops []counter.Op
	for i, c := range f.counts {
		if c.Key != f.ID {
			continue
		}
		ops = append(ops, f.op(c))
		if next := i + 1; next == len(f.counts) || f.counts[next].Key != c.Key || f.counts[next].Table != c.Table {
			if err := counter.Check(ops); err != nil {
				f.accuse(AtMostOnce, "its own record in "+c.Table+": "+err.Error())
			}
			ops = ops[:0]
		}
	}
}

func (f *finding) op(c workload.Count) counter.Op {
	op := counter.Op{Start: f.start, End: f.end, Count: c.Count}
	switch {
	case c.Op == "read":
		op.Kind = counter.Read
	case c.Op == "recent":
		op.Kind, op.Start = counter.Recent, f.start-c.MaxAge
	case c.Op == "most":
		op.Kind = counter.Most
	case f.aborted:
		op.Kind = counter.Void
	case f.fate.Build == "":
		op.Kind = counter.Maybe
	case c.Op == "give":
		op.Kind = counter.Give
	}
	return op
}
